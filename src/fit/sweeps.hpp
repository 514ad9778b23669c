// The lists of ops that solve the systems of smoother.hpp.
#pragma once

#include <vector>

#include "fit/field_op.hpp"

namespace adhex::fit {

/// Chebyshev's iteration, for a system whose eigenvalues over its pivots lie between `least` and 2.
/// The error falls to about 2 exp(-2 `accuracy`); past 200 sweeps, not in the smoothest modes.
std::vector<Sweep> chebyshev_sweeps(double least, double accuracy);

/// Solves the system in hand roughly, from u = 0. `mass_share` is a typical cell's M over the
/// largest pivot.
void add_solution(double mass_share, std::vector<FieldOp>& ops);

/// Forgets the smoother's registers.
Drop drop_smoother();

}  // namespace adhex::fit
