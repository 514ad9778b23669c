// Where a tiny change of a time is no tiny change of the result.
//
// An activation time is interpolated within its step, so the loss has a kink where a crossing moves
// to another step, and the gradient jumps there. A crossing that moves past the last step leaves
// the map. So a beat that slept may be far from its dense run, if a crossing lies nearer to a
// step's end than the two runs' times agree.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

#include "base/fields.hpp"

namespace adhex::model {

/// The crossings that the loss pulls on, and that may lie in another step in the dense run.
struct Kinks {
  std::uint64_t count = 0;
  double largest_pull = 0;
  ADHEX_FIELDS(count, largest_pull)

  void add(const Kinks& other) {
    count += other.count;
    largest_pull = std::max(largest_pull, other.largest_pull);
  }
};

/// Those within `reach` ms of a step's end. `pull` begins with d loss / d times.
Kinks find_kinks(std::span<const double> times, std::span<const double> pull, double dt,
                 double reach);

}  // namespace adhex::model
