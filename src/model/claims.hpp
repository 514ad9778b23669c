// What a plug-in says of itself, tried on its own arithmetic at seeded points. The kernels rely on
// each claim, and a false one would give wrong values or gradients with no other sign.
#pragma once

#include "model/step_trial.hpp"

namespace adhex::model {

/// Throws a bad-input Failure if a slope, `linear` or the radius is shown wrong.
void check_claims(const Equation& equation);

/// The same for the values that a job gives the parameters, and for `homogeneous` too.
void check_claims(const Problem& problem, std::vector<StepTrial::Range> ranges);

}  // namespace adhex::model
