#include "base/pipeline.hpp"

#include <algorithm>

#include "base/error.hpp"

namespace adhex {

Pipeline::Pipeline(std::span<const Stage> stages)
    : stages_(stages),
      progress_(stages.size()),
      places_(stages.size()),
      end_(static_cast<int>(stages.size())) {
  for (const Stage& stage : stages) {
    ADHEX_CHECK(stage.steps > 0);
    all_steps_ += stage.steps;
  }
}

bool Pipeline::is_behind_leader(int stage, int by) const {
  const std::optional<int> leader = stages_[stage].leader;
  return !leader || next_step(*leader) >= std::min(next_step(stage) + by, stages_[stage].steps);
}

/// None begins behind a stage that has been put down, so no more of a row of followers are under
/// way than threads have worked on it at one time.
bool Pipeline::is_ready(int stage) const {
  const Stage& plan = stages_[stage];
  if (places_[stage] == Place::put_down) return is_behind_leader(stage, plan.head_start);
  if (places_[stage] != Place::untouched) return false;
  if (plan.leader && places_[*plan.leader] != Place::running && !is_over(*plan.leader))
    return false;
  const auto is_past = [&](std::optional<int> other) { return !other || is_over(*other); };
  return std::ranges::all_of(plan.after, is_past) && is_behind_leader(stage, plan.head_start);
}

/// A leader that misses what is awaited of it sees that after its next step.
Pipeline::Survey Pipeline::survey() {
  int ready = 0;
  for (int stage = first_; stage < end_; ++stage) {
    const Stage& plan = stages_[stage];
    if (is_ready(stage)) {
      ++ready;
    } else if (plan.leader && places_[*plan.leader] == Place::running &&
               places_[stage] != Place::running && !is_over(stage)) {
      progress_[*plan.leader].awaited.store(next_step(stage) + plan.head_start,
                                            std::memory_order_relaxed);
    }
  }
  return {ready, running_, 1 - static_cast<double>(steps_over_) / all_steps_};
}

int Pipeline::take() {
  std::optional<int> best;
  for (int stage = first_; stage < end_; ++stage) {
    if ((!best || places_[stage] > places_[*best]) && is_ready(stage)) best = stage;
  }
  places_[best.value()] = Place::running;
  ++running_;
  return *best;
}

bool Pipeline::end_step(int stage) {
  Progress& own = progress_[stage];
  const int steps = next_step(stage) + 1;
  own.steps.store(steps, std::memory_order_release);
  const int awaited = own.awaited.load(std::memory_order_relaxed);
  if (awaited == 0 || steps < awaited) return false;
  own.awaited.store(0, std::memory_order_relaxed);
  return true;
}

void Pipeline::put_down(int stage, const std::exception_ptr& failure) {
  --running_;
  places_[stage] = has_ended(stage) ? Place::over : Place::put_down;
  if (is_over(stage)) steps_over_ += stages_[stage].steps;
  if (failure && stage < end_) {
    failure_ = failure;
    end_ = stage;
  }
  while (first_ < end_ && is_over(first_)) ++first_;
}

}  // namespace adhex
