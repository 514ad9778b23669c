// What a plug-in says of itself, tried on its own arithmetic at seeded points. The kernels rely on
// each claim, and a false one would give wrong values or gradients with no other sign.
#pragma once

#include "model/step_trial.hpp"

namespace adhex::model {

/// Throws a bad-input Failure if a slope, `linear`, the radius or fastest_gate() is shown wrong.
void check_claims(const Equation& equation);

/// The same for the values that a job gives the parameters, and for `homogeneous` too.
void check_claims(const Problem& problem, std::vector<StepTrial::Range> ranges);

/// A gate that is run backwards returns only to within its rounding, so one that was at the edge of
/// its range may land beyond it. Whether the slopes are finite there, or no gate is rewindable.
bool bears_rewinding(const Equation& equation, std::vector<StepTrial::Range> ranges);

}  // namespace adhex::model
