// In a problem that may sleep, the voltage is rounded after every fourth step to multiples of a
// power of two, its grain. The bits that this drops move a result no more than another order of the
// additions would, and would be most of the bytes of ghosts and saves. The rounding is part of the
// step, so owners, ghosts and the reference agree whatever the blocks and the rounds. A dense run
// rounds alike, so a band can keep its very bits. Derivatives pass through it unchanged.
#pragma once

#include "model/problem.hpp"
#include "model/voltage_grain.hpp"

namespace adhex::model {

/// Twice the way from the initial voltage to the threshold.
double voltage_range(const Problem& problem);

/// Whether the voltages that a beat's signals see may be so small that a grain would show. Such a
/// problem rounds nothing, and computes all cells.
bool has_faint_signals(const Problem& problem);

/// The grain is 2^-58 of the voltage's range, or less if the model's band has a very low floor,
/// times BandWidth::grain, which is the `factor`. Only a model that rests at 0 has a cut, since any
/// other's own last bit does the same. With signals no tile freezes, so the plateau's is no
/// coarser.
VoltageGrain voltage_grain(const Problem& problem, double factor = 1);

/// That grain at one step. It has no cut while a stimulus is still to come, which may fire cells in
/// the front's far tail.
VoltageGrain grain_at(VoltageGrain grain, const Beat& beat, int step);

/// Only recorded times give the adjoint a scale that is known to be safe.
inline bool may_round_adjoint(const Problem& problem, const Beat& beat) {
  return problem.sleeps && !problem.signals &&
         (beat.observation == Observation::map || beat.observation == Observation::electrodes);
}

constexpr bool rounds_voltage_after(int step) { return step % 4 == 3; }

}  // namespace adhex::model
