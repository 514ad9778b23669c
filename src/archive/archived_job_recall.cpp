// A job that has lost its state or its inputs on the nodes looks in its archive.
#include <spdlog/spdlog.h>

#include "archive/archived_job.hpp"
#include "saves/save_tracker.hpp"

namespace adhex::archive {

using placement::LiveJob;

namespace {

/// Each holds the job up, so nodes that keep losing one state must not draw it there for ever.
constexpr int most_recalls_of_a_state = 3;

Rank saved_rank(const LiveJob& live) {
  return live.progress ? rank_of(*live.progress, live.job) : Rank{Rank::Stage::progress};
}

}  // namespace

/// A running job may be far beyond its save, if it has given that up for room.
bool ArchivedJob::is_behind(const LiveJob& live) const {
  const Rank archived = std::max(reached_, inherited_);
  if (live.outcome() || archived.stage != Rank::Stage::progress) return false;
  const Position& at = live.standing.position;
  if (live.run.active && live.standing.lack == Lack::none &&
      std::pair<int, int>(archived.evaluations, archived.beat) <= std::pair(at.evaluation, at.beat))
    return false;
  return saved_rank(live) < archived;
}

void ArchivedJob::seek_lost(const LiveJob& live) {
  const Duration now = around_.host.now();
  const bool waits = misses_a_piece(live) && !is_recalling_ && !parks_;
  if (waits && now < next_search_) return;
  next_search_ = now + wait_for_holders;
  if (!waits) return;
  is_recalling_ = true;
  around_.services.find_lost(
      recovery::inputs_of(live.job), lifetime_.bind([this](store::Fetched::Status status) {
        status == store::Fetched::Status::found ? seek_lost_iteration() : unpack_inputs();
      }));
}

void ArchivedJob::unpack_inputs() {
  const auto done = [this](const std::optional<ArchiveError>& error) {
    if (error) warn("the job has lost an input, and its archive can't give it: " + error->reason);
    seek_lost_iteration();
  };
  const auto listed = [this, done](const Catalogue& found) {
    const std::optional<Stamp> inputs = found.inputs();
    if (!inputs) return done({});
    unpacking_ = shelf_.read_entry(*inputs, false, done);
  };
  shelf_.list(listed, done);
}

void ArchivedJob::seek_lost_iteration() {
  const LiveJob* live = find_live();
  is_recalling_ = live != nullptr && live->job.kind == JobKind::fit && live->progress &&
                  std::max(reached_, inherited_).stage == Rank::Stage::progress;
  if (!is_recalling_) return;
  const auto conclude = [this, searched = last_save_of(*live)](store::Fetched::Status status) {
    is_recalling_ = false;
    LiveJob* still_live = find_live();
    if (status != store::Fetched::Status::found && still_live != nullptr &&
        !still_live->outcome() && !parks_ && last_save_of(*still_live) == searched)
      recall(*still_live, true);
  };
  const Manifest needed = saves::before_evaluation(live->progress.value()).manifest;
  around_.services.find_lost(recovery::pieces_of(needed, live->job), lifetime_.bind(conclude));
}

void ArchivedJob::recall(LiveJob& live, bool is_lost) {
  int& tries = recalls_[std::max(reached_, inherited_)];
  if (!is_lost && tries >= most_recalls_of_a_state) return;
  ++tries;
  is_recalling_ = live.archiving.holds_job = true;
  shelf_.takes = live.run.unmarked.empty() ? Shelf::Takes::saves : Shelf::Takes::iterations;
  shelf_.beyond = is_lost ? Rank{Rank::Stage::progress} : saved_rank(live);
  const auto done = [this, is_lost, save = last_save_of(live),
                     distrusts = distrusts_](Restorer::Restored restored) {
    if (distrusts != distrusts_) restored.state.reset();
    take_recalled(restored,
                  is_lost && find_live() != nullptr && last_save_of(*find_live()) == save);
  };
  recaller_.emplace(shelf_, id_, done, live.run.last_used());
}

/// The pieces that it has stored have taken the next epochs' numbers, so the present one must end.
void ArchivedJob::take_recalled(const Restorer::Restored& restored, bool is_lost) {
  is_recalling_ = false;
  LiveJob* live = find_live();
  if (live == nullptr) return;
  for (const std::string& warning : restored.warnings) warn(warning);
  if (restored.error)
    warn("the job has lost its state, and its archive can't be read: " + restored.error->reason);
  if (!restored.error && !restored.state) {
    reached_ = inherited_ = {};
    around_.job_table.note_archived(id_, reached_text_ = "", false);
  }
  if (restored.last_epoch > 0) {
    if (live->run.active) around_.epochs.interrupt(*live, "its archive has come further", {});
    live->run.restored = restored.last_epoch;
  }
  if (restored.state && (is_lost || rank_of(*restored.state, live->job) > saved_rank(*live))) {
    reached_ = inherited_ = rank_of(*restored.state, live->job);
    reached_text_ = describe(*restored.state, live->job);
    spdlog::info("job {} takes {} from its archive", id_, reached_text_);
    around_.job_table.note_archived(id_, reached_text_, true);
    if (!around_.job_table.save(*live, restored.save_for(*live, around_.host.now()), false)) return;
  }
  live->archiving.holds_job = parks_;
  around_.changed();
}

}  // namespace adhex::archive
