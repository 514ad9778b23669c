#include "control/backlog.hpp"

#include "control/timing.hpp"
#include "protocol/work_meter.hpp"

namespace adhex::control {

void Backlog::add(Callback step, const std::string& lane) {
  lanes_[lane].push_back(std::move(step));
  if (!due_) run_after({});
}

void Backlog::run_after(Duration delay) {
  due_ = true;
  host_.after(delay, lifetime_.bind([this] { run(); }));
}

void Backlog::run() {
  const Slice slice;
  while (!empty() && !slice.is_over()) {
    count_work(2us);
    take()();
  }
  due_ = false;
  if (slice.is_over()) run_after(slice.rest());
}

Callback Backlog::take() {
  ADHEX_CHECK(!lanes_.empty());
  auto lane = lanes_.upper_bound(last_lane_);
  if (lane == lanes_.end()) lane = lanes_.begin();
  last_lane_ = lane->first;
  Callback step = std::move(lane->second.front());
  lane->second.pop_front();
  if (lane->second.empty()) lanes_.erase(lane);
  return step;
}

}  // namespace adhex::control
