// Keeps each piece on the machines where it belongs. Surveys ask those which of this node's pieces
// they hold, and what they lack is then offered to them, a little at a time. What is found lacking
// after a change of the layout stays in the shortfall() until it has been made up for.
//
// A surplus copy is marked as leaving before the others are asked to check theirs, and a node never
// confirms a copy that is leaving. So two nodes can't each drop a piece on the other's word, even
// if their views differ. A third copy gives up its room to other pieces' first two in the same way.
#pragma once

#include <array>
#include <set>

#include "store/replicator.hpp"
#include "store/shortfall.hpp"
#include "store/survey.hpp"

namespace adhex::store {

class Repair {
 public:
  /// `changed` hears whenever the shortfall() may have.
  Repair(Host& host, LocalCopies& local, Peers& peers, Replicator& replicator, const Ring& ring,
         Callback changed);

  /// Call it with every view.
  void follow_ring();
  /// Makes the third copy of a precious piece that was just put, unless it is soon garbage.
  void top_up(const PieceId& id);
  /// A job waits for the piece's second copy, so that goes first.
  void hurry(const PieceId& id);
  /// Gives up copies that two other machines confirm, until a precious piece of this size fits.
  void make_room(std::uint64_t bytes);
  /// The same for a checkpoint, which is offered only once. Returns whether to wait for that room.
  bool makes_room_for_save(std::uint64_t bytes);
  /// Whether a third copy of this size would take room that was lately asked for.
  bool keeps_room_from(std::uint64_t bytes) const;
  /// Another node has made the piece's third copy, or given it up.
  void hear_of_third(const PieceId& id, bool has_third);
  /// Serves an offer that has `in_all`.
  void stand_in(const Offer& offer, const std::function<void(Offer::Reply)>& respond);
  /// The piece is no longer held here.
  void forget(const PieceId& id);

  /// A copy was found damaged, unreadable or missing.
  void note_damage() { lapses_.unsafe = ++lapses_.count; }
  std::uint64_t lapses() const { return lapses_.count; }

  Shortfall shortfall() const;
  /// Whether all that it holds has had two copies at some time since the node started.
  bool has_seen_second_copies() const { return has_seen_second_copies_; }
  bool draining() const;
  /// See protocol/shrinking.hpp. Call it before the first view.
  void set_made_with_one_machine() { made_with_one_machine_ = true; }
  /// Whether a drain leaves one machine, which has checked its copy. This one is kept all the same.
  bool is_handed_on(const PieceId& id) const {
    return leaves_one_machine_ && handed_on_.contains(id);
  }
  /// From now on it gives up no copy, even while it drains.
  void take_notice() { has_notice_ = true; }
  bool has_notice() const { return has_notice_; }
  /// Whether nodes that stay have all the copies of its pieces. Ask only while no write is open.
  bool has_handed_over();

 private:
  /// The most pressing first. The last two are paced, to leave the links to running jobs.
  enum class Need : std::uint8_t {
    awaited,  ///< A rescue that a job waits for.
    rescue,   ///< No other machine is known to have this piece, and it is precious.
    checkpoint_copy,
    second_copy,  ///< Of those where it belongs. This node's is not one of them.
    room,         ///< For another piece.
    third_copy,
    tidying,
  };
  enum class Role : std::uint8_t { away, up, draining };
  struct Queue {
    std::set<PieceId> ids;
    PieceId last;  ///< That was taken. It goes on from there, so none waits for ever.
  };
  /// Hears whether the task has moved or read the piece.
  using Done = std::function<void(bool worked)>;

  bool is_current() const;
  bool keeps_all() const;
  bool stands_in_for_a_full_disk(const PieceId& id, const std::vector<const Member*>& holders);
  bool hurries(Need need) const;
  bool waits(Need need) const;
  void survey_within(Duration delay);
  void judge(const Survey& survey, const PieceId& id, const Survey::Tally& tally);
  void end_batch();
  /// Of a copy that two other machines have just confirmed.
  void drop(const PieceId& id);
  void note_lack(const PieceId& id, Need need);
  bool is_queued(const PieceId& id) const;
  void enqueue(const PieceId& id, Need need);
  std::optional<std::pair<PieceId, Need>> take_next();
  void start_tasks();
  void start(const PieceId& id, Need need);
  void offer(const PieceId& id, Need need, const Done& done);
  void delegate(const Offer& offer, Replicator::Result result, std::size_t holder,
                const Replicator::Done& done);

  // In repair_room.cpp.
  void await_room(const PieceId& id);
  void probe_for_room();
  void use_new_room();
  void rescue_again(const PieceId& id);
  void give_up(const PieceId& id, const Done& done);
  void tell_of_third(const PieceId& id, const std::vector<Member>& holders, bool has_third);

  Host& host_;
  LocalCopies& local_;
  Peers& peers_;
  Replicator& replicator_;
  const Ring& ring_;
  std::optional<Ring> without_full_disks_;  ///< Of the same view, once it is needed.
  Callback changed_;
  Survey checkpoints_;
  Survey precious_;
  Lap for_room_{local_};
  std::size_t giving_up_ = 0;
  std::uint64_t room_kept_ = 0;
  Duration room_kept_until_{};
  std::optional<Duration> saves_wait_since_;  ///< With no copy given up.
  Queue without_room_;                        ///< For their third copies.
  bool probing_ = false;
  bool made_with_one_machine_ = false;
  bool leaves_one_machine_ = false;
  std::set<PieceId> handed_on_;  ///< Under the present layout.
  bool has_notice_ = false;
  bool has_recounted_ = false;  ///< Since the notice, and after the last write.
  std::optional<std::size_t> spared_;
  std::uint64_t layout_ = 0;
  Role role_ = Role::away;
  Lapses lapses_;
  bool single_machine_ = false;
  ClusterLife life_;
  std::uint64_t changes_ = 0;  ///< Of the layout.
  std::optional<Duration> settled_at_;
  std::optional<Duration> survey_due_;
  bool retry_missed_ = false;  ///< A survey fell due while the last was open.
  bool has_seen_second_copies_ = false;
  std::set<PieceId> lack_second_;
  std::set<PieceId> lack_third_;
  std::array<Queue, static_cast<std::size_t>(Need::tidying) + 1> queues_;
  std::map<PieceId, std::optional<Need>> under_way_;  ///< With what has been asked for since.
  std::uint64_t bytes_under_way_ = 0;
  std::uint64_t bytes_rescuing_ = 0;  ///< Of those.
  std::uint64_t bytes_resting_ = 0;
  Lifetime lifetime_;
};

}  // namespace adhex::store
