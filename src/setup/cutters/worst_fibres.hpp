// A fit may turn its fibres any way, so its step must be stable for the worst of them.
#pragma once

#include "model/equation.hpp"
#include "setup/formats.hpp"

namespace adhex::setup {

/// Turns each fibre so that the cell conducts best along the finest axis, and worst along the
/// coarsest. No other fibres give any element a larger eigenvalue or trace.
void turn_to_worst(const model::Problem& problem, Fields& fields);

/// With nodal quadrature in three dimensions, fibres near a diagonal may be worse than those.
model::StepLimit limit_of_oblique_fibres(const model::Problem& problem, const Fields& fields);

}  // namespace adhex::setup
