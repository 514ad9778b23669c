// Hands on the backups that a node has set aside (see etcd/folder.hpp) before it leaves, and takes
// those of others. Only a drain copies them, so that what the operator has deleted stays deleted.
#pragma once

#include <map>
#include <set>

#include "store/peers.hpp"

namespace adhex::store {

inline const std::string backups_folder = "records/set-aside";

class Backups {
 public:
  using Keepers = std::function<std::vector<NodeName>()>;
  Backups(Host& host, Peers& peers, const Ring& ring, Keepers keepers)
      : host_(host), peers_(peers), ring_(ring), keepers_(std::move(keepers)) {}

  /// Call it with every view.
  void follow_ring(bool draining);
  /// Whether each is on two machines that stay, or on the only one.
  bool are_handed_on() const;
  void serve(const NodeName& from, const HoldBackup& part, const Peers::Respond& respond);

 private:
  /// The keepers come first, since they can restore a backup, and `status` names their backups.
  std::vector<Member> heirs() const;
  std::size_t copies_lacking(const std::string& name) const;
  void look();
  void hand_on_next();
  void send(const NodeName& to, const std::string& name, const Bytes& file, std::size_t offset);
  void take(const NodeName& from, const HoldBackup& part, const Peers::Respond& respond);

  Host& host_;
  Peers& peers_;
  const Ring& ring_;
  Keepers keepers_;
  /// For each backup, the nodes that have confirmed it.
  using Holders = std::map<std::string, std::set<NodeName>>;
  /// From the start of a drain to its end.
  struct Drain {
    std::optional<Holders> holders;  ///< Nothing until the folder has been listed.
    std::set<std::pair<std::string, NodeName>> tried;  ///< Since the last look.
    Lifetime lifetime;
  };
  std::optional<Drain> drain_;
  struct Arrival {
    std::string name;
    std::vector<Bytes> parts;
    std::uint64_t size = 0;
  };
  std::map<NodeName, Arrival> arriving_;
  Lifetime lifetime_;
};

}  // namespace adhex::store
