// Keeps a fit's sources in a part of the tissue, which may be a thin layer such as the endocardium.
//
// The optimiser moves a free point, and the source lies at the mean of the region near that point.
// That is smooth, so the loss keeps an exact gradient. The mean follows the point along a layer and
// within a volume, does not follow it across a layer, and stops at an edge.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "grid/cells.hpp"

namespace adhex::fit {

struct SiteRegion {
  /// Of the sources that it keeps: the place of each one's first number. See model/sources.hpp.
  std::vector<std::uint32_t> sources;
  double width = 0;  ///< mm: the deviation of the Gaussian that says what is near.
  std::vector<Point> points;
  Values cells;  ///< How many each point stands for.
  ADHEX_FIELDS(sources, width, points, cells)

  Point mean_near(const Point& free) const;
};

/// From the optimiser's numbers to the sources'.
Values kept_in(std::span<const SiteRegion> regions, Values free);
/// From the slopes by the sources' numbers to those by the optimiser's.
Values free_slopes_in(std::span<const SiteRegion> regions, const Values& free, Values slopes);

}  // namespace adhex::fit
