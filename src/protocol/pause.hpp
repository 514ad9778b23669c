// A gradient whose cotangent is not known until its maps are: the loss is a program of the user's.
//
// The job is submitted with any cotangent, and pauses between its two passes. Its caller fetches
// the maps, and submits the job with the true cotangent in its place. The forward pass reads no
// cotangent, so that job goes on from where the first one is, and has the bits that it has alone.
#pragma once

#include <cstdint>

#include "protocol/job.hpp"

namespace adhex {

enum class Pause : std::uint8_t { none, wanted, over };

using Inputs = decltype(Job::inputs);

/// Only a gradient of one beat without frames, whose losses are all cotangents.
bool can_pause(const Job& job);

/// The inputs of such a job that may be replaced.
Inputs cotangents_of(const Job& job);

}  // namespace adhex
