// Finds the leader, and keeps this node among its members. Among many nodes it asks its relays for
// the leader, and waits for its turn to join: see protocol/crowd.hpp.
#pragma once

#include <functional>

#include "control/local_services.hpp"
#include "control/node_settings.hpp"
#include "control/timing.hpp"
#include "membership/heartbeat_tree.hpp"
#include "protocol/records.hpp"

namespace adhex::membership {

class Joiner {
 public:
  struct Events {
    Callback new_leader;
    /// The records have forked or been set back, so all that leaders have said so far is void.
    Callback left_line;
  };
  Joiner(Host& host, const control::NodeSettings& settings, const Records& records,
         const HeartbeatTree& tree, const control::LocalServices& services, Events events);

  /// The leader of the highest term that this node has heard of in its line.
  const control::LeaderId& leader() const { return leader_; }
  std::uint64_t incarnation() const { return incarnation_; }
  control::Offer offer() const;
  /// Tells the leader that this process will soon end.
  void take_notice(Duration length) { notice_ = length; }

  bool is_member(const NodeName& node) const { return tree_.state().find(node) != nullptr; }
  bool takes_part(const NodeName& node) const {
    return is_member(node) && tree_.state().find(node)->answers();
  }
  /// It has asked again and again to be admitted.
  bool is_shut_out() const { return joins_ > 2 && !admitted(); }

  /// Forgets the leader if the records have left its line.
  void check_line();
  /// Whether a leader of `line` may be followed. For a later line, the present one is forgotten.
  bool moves_to(const Line& line);
  /// Call it only if moves_to() has allowed that leader's line.
  void hear_of(const control::LeaderId& leader);
  /// This node leads no more. As the root of its tree it would never miss a parent, so it seeks.
  void resign() { resigned_ = leader_.name == host_.name(); }
  void receive(const NodeName& from, const control::Seek& seek);
  void receive(const NodeName& from, const control::Challenge& challenge);
  /// Whether the present leader counts this process as a member that is neither down nor lapsed.
  bool admitted() const;
  /// Whether the leader has yet to record that this node's pieces have their second copies.
  bool owes_copies() const;
  /// Those that are known or listed, whichever are more.
  std::size_t nodes() const;

 private:
  void leave_line();
  void tick();
  bool offer_changed() const;
  bool waits_in_line() const;
  void join_again();
  void put_off_wide_search();
  void seek();

  Host& host_;
  const control::NodeSettings& settings_;
  const Records& records_;
  const HeartbeatTree& tree_;
  const control::LocalServices& services_;
  Events events_;
  std::uint64_t incarnation_;
  control::LeaderId leader_;
  Duration leader_heard_{};
  bool resigned_ = false;
  std::optional<Duration> notice_;
  control::Offer offered_;
  Duration offered_at_{};
  /// A job changes the room on all its nodes' disks at once, so in a crowd they tell of it in
  /// turns.
  Duration next_look_at_room_{};
  Duration pause_ = 5ms;
  std::vector<NodeName> relays_;
  Duration next_wide_search_{};        ///< When it may next ask nodes at random.
  Duration content_at_ = host_.now();  ///< When it last had no need to seek.
  Duration next_join_{};
  Duration in_line_until_{};
  control::Backoff joining_{500ms, 2s};
  int joins_ = 0;  ///< Since it was last admitted.
  Lifetime lifetime_;
};

}  // namespace adhex::membership
