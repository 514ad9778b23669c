// Which saves a job has ordered, which items each depends on, and which may be recorded.
//
// A save may be recorded only when every item in its manifest is on two machines for every block.
// The manifest names every checkpoint that the rest of the schedule uses, and all else is deleted.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "base/fingerprint.hpp"
#include "saves/checkpoint_plan.hpp"
#include "saves/piece_sums.hpp"
#include "sweep/ops.hpp"

namespace adhex::saves {

/// All its items, with those of the beats that it has left over.
std::vector<ItemId> needs_of(const Progress& progress);
/// `progress` without all that the passes of its unfinished beats have saved.
Progress before_beat(Progress progress);
/// `progress` without all that its evaluation has computed, so with a fit's last iteration alone.
Progress before_evaluation(Progress progress);

class SaveTracker {
 public:
  /// Both must outlive it.
  SaveTracker(const Assignment& assignment, const CheckpointPlan& plan);

  /// Orders the saving of those of `registers` that are new. From then on they replace all that
  /// was kept. With `point`, that is recorded as a place to go on from. Without, they are the
  /// result, and memory is about to forget them. So the old ones are written again too, which only
  /// reads back the copies that are sound.
  sweep::Keep keep(const sweep::Names& registers, std::optional<Progress> point);
  /// What is kept no longer fits the job's state, so no step is recorded until the next keep().
  void skip_keep() { has_skipped_keep_ = true; }
  /// Whether the last keep() is on two machines, and recorded if it was to be.
  bool kept() const;
  bool skips_keeps() const { return has_skipped_keep_; }
  /// The number of the last keep() with a point, until that is recorded.
  std::optional<std::uint32_t> next_point() const {
    return commit_ ? std::optional(commit_->save) : std::nullopt;
  }
  /// Of the kept registers.
  Manifest manifest() const { return manifest_of(kept_); }

  /// Those, and the frames.
  Manifest result_manifest() const { return manifest_of(with_frames(kept_, next_)); }
  /// The frames that earlier epochs have written.
  sweep::Names inherited_frames() const;

  /// Orders the saving of registers within a beat, for a client to read. No record names them, and
  /// none frees them before the beat has ended. A later keep() reuses them.
  sweep::Keep show(const sweep::Names& registers);
  /// They are about to be computed again.
  void forget_shown() { shown_.clear(); }
  /// Pieces have been lost, so the next keep() and the next beat write all their registers again.
  void doubt_copies() { doubts_kept_ = doubts_carried_ = true; }
  bool shown() const { return is_complete(shown_); }
  Manifest shown_manifest() const { return manifest_of(shown_); }

  /// If the beat that is open, or is next, goes on from a saved step: what is left of it.
  const CheckpointPlan::Rest* rest() const { return rest_; }
  bool is_in_resumed_beat() const { return beat_ && rest_ != nullptr; }
  /// The same of a later beat of the evaluation.
  const CheckpointPlan::Rest* rest_of(int beat) const;
  const CheckpointPlan::Schedule& schedule() const {
    return rest_ != nullptr ? rest_->schedule : plan_.whole();
  }
  int first_tick() const { return schedule().from.tick; }

  /// Opens the saves of the beats from `point` to `end`. Returns their op, for the first team.
  sweep::Forward begin_beat(const Progress& point, int end, const sweep::Names& carried,
                            bool reverse);
  /// Says that the open beat, which runs alone, writes its frames.
  void film();
  /// With `last`, the evaluation ends too.
  void end_beat(bool last);
  /// Ends the beat, so that it can begin again in another way.
  void repeat_beat();
  /// Ends the beat, and with it the evaluation, whatever is left of that.
  void give_up_evaluation();
  /// The number of the save at tick 0, while a beat is open.
  std::optional<std::uint32_t> first_save() const;
  /// Of the open beat.
  bool reverses() const { return beat_.value().cursor.has_value(); }
  /// Whether the evaluation has finished beats before the open one that no record has.
  bool has_unsaved_beats() const;
  /// Whether the epoch is running out of numbers for its saves.
  bool exhausted() const { return next_ > (1U << 31); }

  void hear(const Report& report);
  /// The latest save that can be recorded, if it is later than the last.
  std::optional<Progress> next_record();
  /// The last record, less all that depends on the missing `item`.
  Progress fallback(const std::string& item);

  /// Makes room for what is to be kept or shown, and perhaps `for_frames`. It gives a record that
  /// frees something, if there is one, which may have the number of the last. The saved step stays,
  /// but a recovery would have to compute its checkpoints again.
  std::optional<Progress> drop_checkpoints(bool for_frames);
  /// For a save of the open beat that has found no room. Its later saves then do without all
  /// checkpoints that no record has. This gives a record that frees about half of the others, if
  /// there are many.
  std::optional<Progress> thin_out();
  /// Gives SavePlan::sparse_until.
  std::uint32_t sparse_until() const;
  /// If so, none of the open beat's saves can be recorded.
  bool has_skipped_keep() const { return beat_ && has_skipped_keep_; }

  /// The last record, or the job's start, under a new number. The epoch must end with it.
  Progress last_again();
  /// Whether the item can't be recomputed from a fit's last iteration.
  bool is_precious(const std::string& item) const;
  void recorded(const Progress& progress);

  /// Of all that goes into its records.
  Fingerprint seal() const;

  const std::optional<Progress>& last() const { return last_; }
  /// The number of this epoch's last recorded save, or 0.
  std::uint32_t last_number() const;

 private:
  using Items = std::map<std::string, ItemId>;
  struct Beat {
    Progress point;
    int end;
    std::uint32_t first_save;
    /// The blocks' own, as far as the last save. A forward pass that is not reversed has none.
    std::optional<schedule::Cursor> cursor;
    schedule::Action action{schedule::Action::Kind::load, 0};  ///< The cursor's last.
    std::set<ItemId> dropped;  ///< Checkpoints that were freed to make room.
    bool is_sparse = false;
  };

  ItemId item(std::uint32_t save, const std::string& name) const;
  bool is_complete(const Items& items) const;
  ItemSums sums_of(const ItemId& id) const;
  Manifest manifest_of(const Items& items) const;
  void take_up(const CheckpointPlan::Rest* rest);
  std::vector<SavedBeats> left_over() const;
  bool is_recorded(const ItemId& id) const;
  void check_follows_last(const Progress& next) const;
  std::vector<schedule::Checkpoint> checkpoints_at(int tick);
  /// Whether that is before the last record, unless the beat has been begun again since.
  bool goes_back(const Position& to) const;
  /// `items`, and the frames that have been written by the save of this number.
  Items with_frames(Items items, std::uint32_t save) const;
  std::optional<std::uint32_t> first_waiting(bool of_frames) const;
  Progress renumbered(Progress progress, std::uint32_t save) const;
  std::optional<Progress> freeing(const Items& spared, std::uint32_t first_to_stay);
  std::uint32_t first_needed_by_beat() const;
  bool frees_any(const Progress& next) const;
  Progress without_checkpoints(Progress progress, const Items& spared = {}) const;
  Items items_at_start() const;
  Items items_at(int tick);

  const Assignment& assignment_;
  const CheckpointPlan& plan_;
  int rounds_;
  const CheckpointPlan::Rest* rest_ = nullptr;
  int unbegun_ =
      0;  ///< The first beat that has not begun, of the evaluation that the epoch starts in.
  std::optional<Progress> last_;
  std::vector<std::uint32_t> complete_;
  PieceSums sums_;
  std::uint32_t next_ = 1;
  std::uint32_t repeated_from_ = 0;  ///< The first number after the last repeat_beat().

  Items kept_;
  Items shown_;
  bool has_skipped_keep_ = false;
  bool doubts_kept_ = false;
  bool doubts_carried_ = false;
  std::uint32_t rewrite_ = 0;  ///< The last keep() that wrote its earlier items again.
  std::optional<Progress> commit_;
  std::optional<Beat> beat_;
  Items carried_;
  Items frames_;  ///< Of the finished beats, and all that the open one will have.
  std::optional<ItemId> all_samples_;
  Items inherited_;  ///< The checkpoints and chunks that the beat goes on from.
};

}  // namespace adhex::saves
