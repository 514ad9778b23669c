// How fast a block's stiffest element diffuses, which limits the time step.
#pragma once

#include "model/equation.hpp"

namespace adhex::model {

/// The largest eigenvalue of any element's D[a][b] / (h_a h_b), from above and within rounding.
/// With nodal quadrature the trace takes its place, or up to 4/3 of that with oblique fibres.
double largest_eigenvalue(const Problem& problem, const Cells& cells, const Fields& padded);

}  // namespace adhex::model
