// An evaluation's beats as one line of a fit's history. They count alike, as they do in the loss.
#pragma once

#include <span>

#include "driver/job_state.hpp"

namespace adhex::driver {

fit::Evaluated pooled(std::span<const BeatState> beats);

}  // namespace adhex::driver
