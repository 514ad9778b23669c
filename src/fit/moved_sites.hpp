// A fit moves each site to where the recording starts. If that is far from the given one, either
// the site or the map's orientation is wrong, and no residual is left to say which.
#pragma once

#include <span>
#include <string>

#include "model/problem.hpp"

namespace adhex::fit {

/// Sentences for the verdict, or nothing. `sources` are the fitted numbers.
std::string moved_sites(const model::Problem& problem, std::span<const double> sources);

/// A remark on each that the fit has dropped.
std::vector<std::string> dropped_sites(const model::Problem& problem,
                                       std::span<const double> sources);

}  // namespace adhex::fit
