// How a leader reaches one archive: through any node that answers. An errand that fails goes to
// another node, so no one machine's mount, keys or notice can stop the archive.
//
// Nor is one machine's view of a folder taken for the archive's. Below the mount point of a file
// system that is not mounted, a node may find a folder of the same name on its own disk:
//
// - One node, the lister, does what moves no pieces. Only it can say that an object is missing or
//   damaged. It is the leader, until that fails where another node succeeds.
// - A folder counts once a witness, a node of a second machine, has seen in it what the lister has.
// - An errand may name a landmark, an object of that folder. A node that does not see it fails.
#pragma once

#include <set>

#include "archive/witness.hpp"

namespace adhex::archive {

class Couriers {
 public:
  Couriers(Host& host, const membership::MemberTable& members, Dispatch& dispatch)
      : host_(host), members_(members), dispatch_(dispatch), lister_(host.name()) {}

  /// Those that can be given errands, sorted. It may be empty.
  std::vector<NodeName> nodes() const;

  /// By the node for which each errand was meant.
  using Results = std::map<NodeName, ErrandResult>;
  /// Has the error that says most about the archive, if any errand failed for good.
  using Done = std::function<void(Results, std::optional<ArchiveError>)>;
  /// Sends each node its encoded Work. `done` runs later. Destroying what this returns gives the
  /// errands up.
  [[nodiscard]] std::shared_ptr<void> send_all(const Place& place, std::map<NodeName, Bytes> works,
                                               Done done);
  /// Likewise, for the lister.
  [[nodiscard]] std::shared_ptr<void> send(const Place& place, const Request& request, Done done);

  /// Whether another machine could see another folder at this location.
  bool needs_witness(const std::string& location) const;
  /// The claim is the lister's. If it fails, a node that sees another folder becomes the lister.
  /// Destroying what this returns gives it up.
  [[nodiscard]] std::shared_ptr<void> seek_witness(WitnessSearch::Claim claim,
                                                   WitnessSearch::Done done);

  const NodeName& lister() const { return lister_; }
  void set_lister(NodeName node) { lister_ = std::move(node); }

  /// As in an Errand. With none, the folder is not known yet: only the lister reaches a key's first
  /// folder, and errands for the folders below it wait a little, and then fail.
  const std::optional<std::string>& landmark() const { return landmark_; }
  void set_landmark(std::optional<std::string> name) { landmark_ = std::move(name); }

  /// For the user, if a node keeps failing where others succeed.
  std::optional<std::string> trouble() const;

  /// An errand that has found the archive unusable, with no node known to do better.
  struct Outage {
    ArchiveError error;
    Duration began{};
    Duration noticed{};
  };
  /// The first since any errand went well, once a stand-in has had a moment. It may still be
  /// trying.
  std::optional<Outage> outage() const;
  /// Such an outage, if the errand hung. Its stand-in may take as long again to fail.
  std::optional<Outage> hang() const;
  /// When a node last moved pieces.
  Duration last_carried() const { return last_carried_; }

 private:
  class Round;
  /// A node's errands that others have had to do, since it last did one.
  struct Lapses {
    int count = 0;
    Duration last{};
    std::string reason;
  };
  bool is_shunned(const NodeName& node) const;

  Host& host_;
  const membership::MemberTable& members_;
  Dispatch& dispatch_;
  NodeName lister_;
  std::optional<std::string> landmark_ = "";
  std::map<NodeName, Lapses> lapses_;
  std::optional<Outage> outage_;
  Duration last_carried_{};
};

}  // namespace adhex::archive
