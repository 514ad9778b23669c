#include "recovery/epoch_log.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "saves/checkpoint_plan.hpp"

namespace adhex::recovery {
namespace {

template <class Op>
bool has(const Stage& stage) {
  return std::ranges::any_of(stage.ops.front(),
                             [](const sweep::Op& op) { return std::holds_alternative<Op>(op); });
}

Position saved_position(const Assignment& assignment) {
  const Position saved = assignment.progress ? assignment.progress->position : Position();
  Position start = saved;
  start.phase = Phase::forward;
  return saved.phase == Phase::loading ? start : saved;
}

}  // namespace

EpochLog::EpochLog(const Assignment& assignment, Duration now)
    : assignment_(assignment),
      began_(now),
      recovering_(!assignment.interruptions.empty()),
      last_save_(now) {
  mark(now, "assigned");
}

EpochLog::~EpochLog() {
  if (recovering_) {
    spdlog::info("job {} was not back when epoch {} ended. Seconds since the fault:{}",
                 assignment_.id, assignment_.epoch, phases_);
  }
  if (saves_ == 0) return;
  spdlog::info(
      "job {} saved {} steps in epoch {}, {:.1f} s apart and at most {:.1f}. Each took {:.2f} s to "
      "write and {:.2f} s to record",
      assignment_.id, saves_, assignment_.epoch, seconds(last_save_ - began_) / saves_,
      seconds(longest_gap_), writing_ / saves_, recording_ / saves_);
}

void EpochLog::mark(Duration now, std::string_view phase) {
  if (!recovering_) return;
  phases_ += fmt::format("{} {} {:.2f}", phases_.empty() ? "" : ",", phase,
                         assignment_.interruptions.back().seconds_ago + seconds(now - began_));
}

void EpochLog::stage_ended(Duration now, const Stage& stage) {
  if (moving_) return;
  if (has<sweep::Load>(stage)) mark(now, "loaded");
  if (has<sweep::Prepare>(stage)) mark(now, "prepared");
  if (has<sweep::Forward>(stage)) mark(now, "maps restored");
}

void EpochLog::follow(Duration now, const Position& position) {
  if (!recovering_ || !saves::comes_before(saved_position(assignment_), position)) return;
  if (!std::exchange(moving_, true)) mark(now, "moving");
  // A new leader may have heard nothing of the last epoch.
  const Position was = std::max(assignment_.interruptions.back().standing.position,
                                saved_position(assignment_), saves::comes_before);
  if (!saves::comes_before(was, position)) return;
  mark(now, "back");
  recovering_ = false;
  spdlog::info("job {} is back at step {} in epoch {}, from step {}. Seconds since the fault:{}",
               assignment_.id, was.step, assignment_.epoch, saved_position(assignment_).step,
               phases_);
}

void EpochLog::saved(Duration now, double writing, double recording) {
  ++saves_;
  longest_gap_ = std::max(longest_gap_, now - std::exchange(last_save_, now));
  writing_ += writing;
  recording_ += recording;
}

}  // namespace adhex::recovery
