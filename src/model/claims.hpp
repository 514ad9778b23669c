// What a plug-in says of itself, tried on its own arithmetic at seeded points. The kernels rely on
// each claim, and a false one would give wrong values or gradients with no other sign.
#pragma once

#include "model/equation.hpp"

namespace adhex::model {

/// Throws a bad-input Failure if a slope, `linear`, the radius or fastest_gate() is shown wrong.
void check_claims(const Equation& equation);

}  // namespace adhex::model
