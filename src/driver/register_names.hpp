// The registers that a job's evaluations read and write.
#pragma once

#include "sweep/ops.hpp"

namespace adhex::driver {

/// The outputs of the first so many beats, or of all.
sweep::Names outputs_of_beats(const model::Problem& problem, std::size_t beats = SIZE_MAX);
sweep::Names differentiated(const model::Problem& problem);
/// Those, and the sources if there are any: the registers that have a gradient.
sweep::Names variables(const model::Problem& problem);

/// Those, and each beat's initial states that have a gradient.
sweep::Names variables_and_states(const model::Problem& problem);
/// The gradients by a beat's initial states. No other beat adds to them.
sweep::Names gradients_of_beat(const model::Problem& problem, int beat);

/// The register with d loss / d readout.
inline std::string pull_name(int beat) { return sweep::Item{sweep::Item::Kind::pull, beat}.name(); }
/// Those of `verify`: its own run's pull, a tangent run's readouts, and an output of the dense run.
inline std::string kept_pull_name(int beat) { return "kept." + pull_name(beat); }
inline std::string change_name(int beat) { return "change_" + std::to_string(beat); }
inline std::string dense_name(const std::string& output) { return "dense_" + output; }

}  // namespace adhex::driver
