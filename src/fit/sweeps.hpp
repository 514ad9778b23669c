// The lists of ops that solve the systems of smoother.hpp.
#pragma once

#include <vector>

#include "fit/field_op.hpp"

namespace adhex::fit {

/// Blurs the smoother's u, much as a Gaussian whose deviation is `width` mm would. That leaves a
/// constant as it is, and is its own transpose. `neighbourhood` is the grid's.
void add_blur(double width, double neighbourhood, std::vector<FieldOp>& ops);

/// Solves the system in hand roughly, from u = 0. `mass_share` is a typical cell's M over the
/// largest pivot.
void add_solution(double mass_share, std::vector<FieldOp>& ops);

/// Forgets the smoother's registers.
Drop drop_smoother();

}  // namespace adhex::fit
