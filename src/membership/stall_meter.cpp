#include "membership/stall_meter.hpp"

#include <algorithm>

namespace adhex::membership {
namespace {

using namespace std::chrono_literals;

/// A timer shows only the part of a stall that comes after it was due. So it is quicker after one.
constexpr Duration usual_period = 500ms;
constexpr Duration alert_period = 20ms;
constexpr Duration shortest_stall = 100ms;
constexpr Duration shortest_window = 8s;
/// Beyond that window.
constexpr std::size_t stalls_kept = 32;
/// A stall is forgotten once the node has run for this long since.
constexpr Duration longest_memory = 30s;
/// A stall counts for more than this only as far as two others are as long.
constexpr Duration most_counted_alone = shortest_window / 5;

/// Whether stalls of these lengths, the longest first, took two thirds of the time.
bool prevail(const std::vector<Duration>& lengths, Duration running) {
  if (lengths.size() < 4) return false;
  Duration standing{};
  for (const Duration length : lengths)
    standing += std::min(length, std::max(lengths[2], most_counted_alone));
  return standing > 2 * std::max(running, shortest_window / 3);
}

}  // namespace

StallMeter::StallMeter(Host& host) : host_(host) { wait(); }

void StallMeter::wait() {
  const auto is_recent = [this](const Stall& stall) {
    return host_.now() - stall.end <= shortest_window;
  };
  while (stalls_.size() > stalls_kept && !is_recent(stalls_.front())) stalls_.pop_front();
  const bool alert = !stalls_.empty() && is_recent(stalls_.back());
  const Duration period = alert ? alert_period : usual_period;
  host_.after(period, lifetime_.bind([this, due = host_.now() + period] {
    const Duration now = host_.now();
    if (now - due >= shortest_stall) stalls_.push_back({now, now - due});
    wait();
  }));
}

/// The time since each stall began is a window, so no pattern of stalls is too slow to show.
bool StallMeter::stalls() const {
  std::vector<Duration> lengths;
  Duration standing{};
  for (auto stall = stalls_.rbegin(); stall != stalls_.rend(); ++stall) {
    const Duration running = host_.now() - stall->end - standing;
    if (running > longest_memory) break;
    lengths.insert(std::ranges::lower_bound(lengths, stall->length, std::greater()), stall->length);
    if (prevail(lengths, running)) return true;
    standing += stall->length;
  }
  return false;
}

}  // namespace adhex::membership
