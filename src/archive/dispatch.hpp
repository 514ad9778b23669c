// The leader's side of an errand: it sends it to one node, and asks until that has answered.
#pragma once

#include <map>
#include <memory>

#include "archive/errands.hpp"
#include "membership/member_table.hpp"

namespace adhex::archive {

class Dispatch {
 public:
  Dispatch(Host& host, const membership::MemberTable& members) : host_(host), members_(members) {}

  /// Gets nothing if the node has fallen silent.
  using Done = std::function<void(std::optional<ErrandResult>)>;
  /// `done` runs later. Destroying what this returns gives the errand up.
  [[nodiscard]] std::shared_ptr<void> send(const NodeName& node, Errand errand, Done done);

  void receive(const NodeName& from, const control::ArchiveReply& reply);

 private:
  struct Awaited {
    NodeName node;
    Errand errand;
    Done done;
    int unanswered = 0;     ///< Polls. Time for which the leader was paused does not count.
    Duration arrived_by{};  ///< When the last copy of the errand will have, even over a slow link.
  };
  std::shared_ptr<Awaited> find(std::uint64_t id) const;
  void send_errand(std::uint64_t id, Awaited& awaited);
  void poll_later(std::uint64_t id);
  void poll(std::uint64_t id);

  Host& host_;
  const membership::MemberTable& members_;
  std::map<std::uint64_t, std::weak_ptr<Awaited>> awaited_;
  Lifetime lifetime_;
};

}  // namespace adhex::archive
