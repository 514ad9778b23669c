// A fit moves each site to where the recording starts. If that is far from the given one, either
// the site or the map's orientation is wrong, and no residual is left to say which.
#pragma once

#include <span>
#include <string>

#include "fit/settings.hpp"
#include "model/problem.hpp"

namespace adhex::fit {

/// Sentences for the verdict, or nothing. `sources` are the fitted numbers.
std::string moved_sites(const model::Problem& problem, std::span<const double> sources);

/// Whether a site that the job gives inside the grid has ended outside it, as an entering front.
bool has_site_left_grid(const model::Problem& problem, std::span<const double> sources);

/// A site that the search has left on a bound inside the grid, which keeps it from tissue beyond a
/// gap. It may belong further on, and the tissue round it then makes up for that.
struct FencedSite {
  int beat = 0;
  model::Stimulus surroundings;  ///< A sphere.
  std::string remark;
};
std::vector<FencedSite> fenced_sites(const model::Problem& problem,
                                     std::span<const SourceRange> ranges,
                                     std::span<const double> sources);

/// A remark on each that the fit has dropped.
std::vector<std::string> dropped_sites(const model::Problem& problem,
                                       std::span<const double> sources);

}  // namespace adhex::fit
