// Whether every piece has its copies again after a change of the members. Only the nodes can tell,
// so each reports its store's shortfall, and the leader believes a report only if it was made under
// the layout that holds now.
#pragma once

#include "control/timing.hpp"
#include "membership/joiner.hpp"
#include "membership/member_table.hpp"

namespace adhex::membership {

/// On every node.
class CopyReporter {
 public:
  using PassOn = std::function<void(const control::CopyReport&)>;
  CopyReporter(Host& host, const Joiner& joiner, const HeartbeatTree& tree,
               const control::LocalServices& services, PassOn pass_on);

  /// The shortfall or the leader may have changed.
  void wake();

 private:
  void report(Duration repeat_after);
  int nodes() const;

  Host& host_;
  const Joiner& joiner_;
  const HeartbeatTree& tree_;
  const control::LocalServices& services_;
  PassOn pass_on_;
  control::Trigger trigger_;
  control::CopyReport sent_;
  std::uint64_t sent_in_term_ = 0;
  Lifetime lifetime_;
};

/// On the leader.
class CopyWatch {
 public:
  explicit CopyWatch(const MemberTable& members) : members_(members) {}

  void receive(const control::CopyReport& report);
  /// Call it with every change of the members.
  void members_changed() { summary_.reset(); }

  /// Why no further disk should be taken away just now, if that is so.
  std::optional<std::string> warning() const;
  /// The warning of third copies that can't be made until the operator acts.
  std::optional<std::string> lack_of_room() const;
  /// See store::Shortfall.
  std::string stuck_file(const NodeName& name) const;

 private:
  struct Summary {
    std::vector<NodeName> counting;
    std::uint64_t pieces = 0;
    std::uint64_t without_room = 0;
  };
  const Summary& summary() const;

  const MemberTable& members_;
  std::map<NodeName, control::CopyReport> reports_;
  mutable std::optional<Summary> summary_;
};

}  // namespace adhex::membership
