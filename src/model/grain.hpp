// While tiles sleep, the voltage is rounded after every fourth step to multiples of a power of two,
// its grain. The bits that this drops are far below the band's own error, and would be most of the
// bytes of ghosts and saves. The rounding is part of the step, so owners, ghosts and the reference
// agree whatever the blocks and the rounds. Derivatives pass through it unchanged.
#pragma once

#include "model/problem.hpp"

namespace adhex::model {

/// Twice the way from the initial voltage to the threshold.
double voltage_range(const Problem& problem);

/// Adding this to a voltage and taking it off again rounds it to the grain. That is 2^-58 of the
/// voltage's range, or less if the model's band has a very low floor, times BandWidth::grain, which
/// is the `factor`. It is 0 if no tile may sleep.
double voltage_shift(const Problem& problem, double factor = 1);

/// Only recorded times give the adjoint a scale that is known to be safe.
inline bool may_round_adjoint(const Problem& problem, const Beat& beat) {
  return problem.sleeps &&
         (beat.observation == Observation::map || beat.observation == Observation::electrodes);
}

constexpr bool rounds_voltage_after(int step) { return step % 4 == 3; }

}  // namespace adhex::model
