// An evaluation's beats as one line of a fit's history. They count alike, as they do in the loss.
#pragma once

#include <span>

#include "fit/beat_state.hpp"
#include "fit/optimiser.hpp"

namespace adhex::fit {

Evaluated pooled(std::span<const BeatState> beats);

/// The same, with the beats' fronts and then their sites', and the pull of their traces' noise.
Evaluated evaluated(const model::Problem& problem, std::span<const BeatState> beats);

Front front_of(const model::Problem& problem, int beat, const BeatOutcome& outcome);

}  // namespace adhex::fit
