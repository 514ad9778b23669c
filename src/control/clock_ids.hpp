// Job ids from the clock. Records that restart from disks may be old copies, whose original went on
// to give more ids, and nothing on the disks can show that. But a copy can't turn back the time. So
// each restart notes the time as an id, and the next job's id is above that. A start on empty disks
// counts as a restart, unless it is surely the cluster's first.
//
// The unit is so fine that neither jobs nor the random part of a jump ever outrun the clock.
// See journal/ids-from-the-clock.md.
#pragma once

#include <chrono>

#include "protocol/job.hpp"

namespace adhex::control {

/// All ids from the clock have 15 digits, so they sort as text, and are exact as doubles. The ids
/// below this one were counted from 1, or come from the jumps of releases up to 0.5.0.
inline constexpr JobId first_clock_id = 100'000'000'000'000;

/// Counts the microseconds since 2026. A clock that shows no year up to 2050 is broken, and counts
/// none.
inline JobId clock_id(std::chrono::system_clock::time_point now) {
  using namespace std::chrono;
  constexpr sys_days first = 2026y / January / 1;
  constexpr sys_days end = 2051y / January / 1;
  return first_clock_id + (now >= first && now < end ? (now - first) / 1us : 0);
}

}  // namespace adhex::control
