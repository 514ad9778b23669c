// Where a tiny change of a time is no tiny change of the result.
//
// An activation time is interpolated within its step, so the loss has a kink where a crossing moves
// to another step, and the gradient jumps there. A crossing that moves past the last step leaves
// the map. So a beat that slept may be far from its dense run, if a crossing lies nearer to a
// step's end than the two runs' times agree.
//
// A time's slopes also divide by what the voltage rose in its step. Near a smooth peak that is so
// little that the voltage's last bits count.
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
  /// Of all crossings that the loss pulls on: the largest rise, and the largest square of one times
  /// its pull. A rise is the ms that a unit of voltage took.
  double slowest = 0;
  double slowest_pulled = 0;
  ADHEX_FIELDS(count, largest_pull, slowest, slowest_pulled)

  void add(const Kinks& other) {
    count += other.count;
    largest_pull = std::max(largest_pull, other.largest_pull);
    slowest = std::max(slowest, other.slowest);
    slowest_pulled = std::max(slowest_pulled, other.slowest_pulled);
  }
};

/// Those within `reach` ms of a step's end. `pull` begins with d loss / d times.
Kinks find_kinks(std::span<const double> times, std::span<const double> rises,
                 std::span<const double> pull, double dt, double reach);

}  // namespace adhex::model
