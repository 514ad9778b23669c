// Where points are screened a tile at a time, a stray is one whose own tile has too few near it.
// It is handed over, and is screened in the company of its nearest points from any tile or block.
#pragma once

#include <span>
#include <vector>

#include "grid/grid.hpp"
#include "model/residual.hpp"

namespace adhex::fit {

/// Where company is sought.
struct Vicinity {
  std::vector<Point> places;
  double radius = 0;  ///< mm
  ADHEX_FIELDS(places, radius)

  /// A part of `tile` that has all of its points in the vicinity.
  Box within(const Box& tile, const Grid& grid) const;
  /// Keeps only the few that are nearest to each place, and within the radius.
  void keep_nearest(std::vector<model::Residual>& points) const;
};

/// The strays, and then each other point of the company once. No bit depends on the latter's order.
std::vector<model::Residual> in_company(std::vector<model::Residual> strays,
                                        std::vector<model::Residual> company);

}  // namespace adhex::fit
