// The test that tells a wrong annotation from noise and from scar.
#pragma once

#include <span>
#include <vector>

#include "fit/neighbours.hpp"
#include "model/residual.hpp"

namespace adhex::fit {

/// Noise may cause this many of its own deviations.
inline constexpr double most_by_noise = 5;

/// For each point: how far its residual lies from its neighbours' median, over the most that noise
/// or tissue could cause. Above 1 it is a wrong annotation. Unless the points are `whole`, some
/// have been set aside, and neighbours that agree don't show that the tissue is even.
/// Times of repolarisation must count from the run's start.
std::vector<double> oddness(std::span<const model::Residual> points,
                            std::span<const Neighbours> neighbours, bool whole,
                            bool of_repolarisation);

}  // namespace adhex::fit
