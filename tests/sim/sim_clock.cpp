#include "sim/sim_clock.hpp"

#include <algorithm>

#include "protocol/work_meter.hpp"

namespace adhex::sim {

void Clock::at(Duration time, Callback event) {
  if (free_slots_.empty()) {
    free_slots_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const std::size_t slot = free_slots_.back();
  free_slots_.pop_back();
  slots_[slot] = std::move(event);
  heap_.push_back({std::max(time, now_), added_++, slot});
  std::push_heap(heap_.begin(), heap_.end(), std::greater<>());
}

void Clock::run_next() {
  std::pop_heap(heap_.begin(), heap_.end(), std::greater<>());
  const Entry entry = heap_.back();
  heap_.pop_back();
  const Callback event = std::exchange(slots_[entry.slot], nullptr);
  free_slots_.push_back(entry.slot);
  now_ = entry.time;
  ++events_;
  note(now_.count());
  actor = {};
  const Slice turn;
  event();
  longest_turn_ = std::max(longest_turn_, turn.work());
}

void Clock::run_for(Duration span) {
  run_until([] { return false; }, span);
}

bool Clock::run_until(const std::function<bool()>& done, Duration limit) {
  const Duration end = now_ + limit;
  while (!done()) {
    if (heap_.empty() || heap_.front().time > end) {
      now_ = end;
      return false;
    }
    run_next();
  }
  return true;
}

}  // namespace adhex::sim
