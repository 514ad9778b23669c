// Whether a stencil model's reverse pass needs its wide adjoint, of two doubles.
//
// A wide adjoint takes several times as long as a plain one, and is needed only where the terms of
// a gradient's sum over the steps cancel. So a wave's reverse pass is plain at first, and also
// finds the size of each cell's terms. That is the sum over the steps of the magnitude of the
// step's derivative by the parameter, times the largest magnitude that the cell's adjoint has had
// so far. The largest counts because its rounding errors stay after it has passed. A gradient that
// is small beside its terms is computed again, wide.
#pragma once

#include "model/problem.hpp"

namespace adhex::model {

/// Whether the test below has been shown to hold for such a problem's gradients.
bool may_have_plain_adjoint(const Problem& problem);

/// Whether a plain adjoint's rounding leaves a parameter's gradient within the promised bound. Both
/// sizes are the largest of any cell, and the terms' is summed over the beats.
bool plain_adjoint_suffices(const Problem& problem, double terms, double gradient);

/// False if the run is so long that even an ordinary gradient would be computed again, or if two
/// receivers are so close that their seeds may cancel before any term shows them.
bool plain_adjoint_may_suffice(const Problem& problem);

/// The terms are sampled at one of so many steps.
inline constexpr int steps_of_a_term = 7;

/// Whether they are at this one. They also are where a stimulus changes abruptly, since what it
/// adds may be gone by the next sample. For the same reason, a receiver's adjoint is noted at every
/// step.
bool samples_terms(const Beat& beat, int step);

}  // namespace adhex::model
