// Flips bits in the vectors that blocks hold between their ops.
#pragma once

#include <set>

#include "promises/jobs.hpp"

namespace adhex::testing {

/// Runs the job so many times, each with one flipped bit in some register at some moment, and
/// expects its undisturbed digest every time. Returns the registers in which flips were caught, by
/// their names up to the first '.'. The other flips were in registers that were never used again.
std::set<std::string> flip_registers(const CutJob& job, int runs, int teams = 1);

}  // namespace adhex::testing
