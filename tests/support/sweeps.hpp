// How much of a sweep over seeds a build runs. A sanitizer makes each seed several times slower,
// and finds its faults on the paths that most seeds take. So its builds run the first fifth, and
// every other build runs them all. See journal/quicker-checks.md.
#pragma once

#include <cstdint>

namespace adhex {

#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
/// Only a whole sweep can be asked to have met its rare events.
inline constexpr bool sweeps_are_whole = false;
#else
inline constexpr bool sweeps_are_whole = true;
#endif

/// How many of so many seeds to run.
constexpr std::uint64_t swept(std::uint64_t seeds) {
  return sweeps_are_whole ? seeds : (seeds + 4) / 5;
}

}  // namespace adhex
