#include "fit/site_region.hpp"

#include <algorithm>
#include <numeric>

#include "fit/fibre.hpp"
#include "model/numbers/math.hpp"

namespace adhex::fit {
namespace {

Point way_between(const Point& from, const Point& to) {
  return {to[0] - from[0], to[1] - from[1], to[2] - from[2]};
}

/// Each point's share in the mean.
Values shares_near(const SiteRegion& region, const Point& free) {
  Values shares;
  for (const Point& point : region.points)
    shares.push_back(dot(way_between(free, point), way_between(free, point)));
  const double nearest = std::ranges::min(shares);
  const double spread = 2 * region.width * region.width;
  for (std::size_t i = 0; i < shares.size(); ++i)
    shares[i] = region.cells[i] * model::exp((nearest - shares[i]) / spread);
  const double total = std::accumulate(shares.begin(), shares.end(), 0.0);
  for (double& share : shares) share /= total;
  return shares;
}

Point point_at(const Values& numbers, std::size_t first) {
  return {numbers[first], numbers[first + 1], numbers[first + 2]};
}

}  // namespace

// Along a thin axis, all ways are 0, so the place there keeps its bits.
Point SiteRegion::mean_near(const Point& free) const {
  const Values shares = shares_near(*this, free);
  Point mean = points.front();
  for (std::size_t i = 0; i < points.size(); ++i) {
    const Point way = way_between(points.front(), points[i]);
    for (int axis = 0; axis < 3; ++axis) mean[axis] += shares[i] * way[axis];
  }
  return mean;
}

Values kept_in(std::span<const SiteRegion> regions, Values free) {
  for (const SiteRegion& region : regions) {
    for (const std::size_t first : region.sources)
      std::ranges::copy(region.mean_near(point_at(free, first)), &free[first]);
  }
  return free;
}

// The mean's derivative is the near points' covariance over the square of the width.
Values free_slopes_in(std::span<const SiteRegion> regions, const Values& free, Values slopes) {
  for (const SiteRegion& region : regions) {
    for (const std::size_t first : region.sources) {
      const Values shares = shares_near(region, point_at(free, first));
      const Point mean = region.mean_near(point_at(free, first));
      const Point slope = point_at(slopes, first);
      Point pulled{};
      for (std::size_t i = 0; i < shares.size(); ++i) {
        const Point way = way_between(mean, region.points[i]);
        const double along = shares[i] * dot(way, slope) / (region.width * region.width);
        for (int axis = 0; axis < 3; ++axis) pulled[axis] += along * way[axis];
      }
      std::ranges::copy(pulled, &slopes[first]);
    }
  }
  return slopes;
}

}  // namespace adhex::fit
