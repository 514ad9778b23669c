// Finds out whether nodes are marked down only because the leader's own links are bad.
//
// The other keepers call the members that are down. One that gets an answer calls all, and tells
// the leader how many it reaches. The leader then counts in the same way. It gives way only to a
// keeper that reaches strictly more at several looks in a row, so two keepers never take turns.
#pragma once

#include <map>
#include <set>

#include "membership/heartbeat_tree.hpp"
#include "protocol/records.hpp"

namespace adhex::membership {

class ReachCheck {
 public:
  /// `give_way` is called on the leader, with the keeper that reaches more.
  ReachCheck(Host& host, const Records& records, const HeartbeatTree& tree, Duration silence,
             std::function<void(const NodeName&)> give_way);

  void receive(const NodeName& from, const control::RollCall& call);
  void receive(const NodeName& from, const control::Reach& reach);

 private:
  using Names = std::set<NodeName>;
  /// Of a keeper over this leader.
  struct Lead {
    Duration seen{};
    std::uint32_t members = 0;  ///< Summed over the looks in a row.
  };
  void compare(const NodeName& keeper, std::uint32_t its, std::uint32_t own);
  void tick(Duration least_silence);
  bool is_worth_calling_all(const Names& of_the_down);
  /// `done` gets those that have answered within the limit of silence.
  void call(bool only_down, std::function<void(const Names&)> done);
  bool leads() const { return tree_.state().leader().name == host_.name(); }

  Host& host_;
  const Records& records_;
  const HeartbeatTree& tree_;
  std::function<void(const NodeName&)> give_way_;
  std::uint64_t rounds_ = 0;
  std::map<std::uint64_t, Names> answers_;  ///< Of the rounds that are open.
  Names down_but_reached_;                  ///< At the last look.
  std::map<NodeName, Lead> leads_;
  Lifetime lifetime_;
};

}  // namespace adhex::membership
