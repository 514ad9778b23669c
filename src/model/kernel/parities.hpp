// Where a kernel leaves the XOR of all values that it has overwritten and stored: see
// base/parity.hpp. Threads that share a block each have their own.
#pragma once

#include <span>

#include "base/parity.hpp"
#include "model/kernel/line.hpp"

namespace adhex::model {

/// A parity that is still spread over the lanes of a vector.
struct alignas(line_bytes) SpreadParity {
  Parity lanes[line_width]{};
};

struct Parities {
  SpreadParity vector;  ///< The state, or in reverse the adjoint.
  SpreadParity tangent;
  SpreadParity accumulators;
  SpreadParity tape;  ///< What was recorded, or in reverse what was read.
};

inline Parity total(const SpreadParity& spread) {
  Parity parity = 0;
  for (const Parity lane : spread.lanes) parity ^= lane;
  return parity;
}

inline Parity total(std::span<const Parities> threads, SpreadParity Parities::*which) {
  Parity parity = 0;
  for (const Parities& own : threads) parity ^= total(own.*which);
  return parity;
}

}  // namespace adhex::model
