// Lets a test count the rounds that blocks compute, without taking any node's word for them.
#pragma once

#include <functional>

#include "halo/message.hpp"
#include "model/guarded.hpp"
#include "sweep/ops.hpp"

namespace adhex::sweep {

struct ComputedRound {
  std::uint64_t job;
  std::uint32_t epoch;
  const Forward& beat;
  int evaluation;
  int team;
  const Cells& cells;
  halo::Pass pass;
  int round;
  int tick;  ///< The block's, before the round.
  /// The block's arrays as they are now, for a test to flip a bit in.
  std::function<std::vector<model::Guarded>()> arrays;
};

/// Called after each round, on its thread. Only tests set it, and only while no block runs.
inline std::function<void(const ComputedRound&)>& round_observer() {
  static std::function<void(const ComputedRound&)> observer;
  return observer;
}

/// The same for a block's registers, whenever they have been sealed. A test may flip their bits.
inline std::function<void(const Fields&)>& registers_observer() {
  static std::function<void(const Fields&)> observer;
  return observer;
}

}  // namespace adhex::sweep
