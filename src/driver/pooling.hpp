// An evaluation's beats as one line of a fit's history. They count alike, as they do in the loss.
#pragma once

#include <span>

#include "saves/job_state.hpp"

namespace adhex::driver {

fit::Evaluated pooled(std::span<const saves::BeatState> beats);

/// The same, with the beats' fronts and then their sites', and the pull of their traces' noise.
fit::Evaluated evaluated(const model::Problem& problem, std::span<const saves::BeatState> beats);

fit::Front front_of(const model::Problem& problem, int beat, const BeatOutcome& outcome);

}  // namespace adhex::driver
