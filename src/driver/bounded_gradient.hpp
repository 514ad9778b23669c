// Holds a gradient that took shortcuts to its bound: one whose beats slept, or whose adjoint was
// plain.
#pragma once

#include "driver/runner.hpp"

namespace adhex::driver {

/// An evaluation whose gradient is handed out, so that it must be within its bound of the dense
/// run's. If sleeping may have moved it further, all beats run again with more care.
Routine evaluate_within_bound(Runner& runner);

}  // namespace adhex::driver
