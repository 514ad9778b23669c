// Flips bits in the vectors that blocks hold between their ops.
#pragma once

#include <set>

#include "promises/jobs.hpp"

namespace adhex::testing {

/// Runs the job so many times, each with one flipped bit at some moment, and expects its
/// undisturbed digest every time, with no save given up. The kinds of register take turns; a kind
/// is a name up to its first '.'. Returns those in which flips were caught. The other flips were in
/// values never used again.
std::set<std::string> flip_registers(const CutJob& job, int runs, int teams = 1);

}  // namespace adhex::testing
