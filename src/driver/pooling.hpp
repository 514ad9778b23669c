// An evaluation's beats as one line of a fit's history. They count alike, as they do in the loss.
#pragma once

#include <span>

#include "saves/job_state.hpp"

namespace adhex::driver {

fit::Evaluated pooled(std::span<const saves::BeatState> beats);

}  // namespace adhex::driver
