#include "fit/strays.hpp"

#include <algorithm>
#include <cmath>
#include <set>

#include "fit/neighbours.hpp"

namespace adhex::fit {
namespace {

/// So many that a stray's neighbours have their own too.
constexpr std::size_t company_of_each = 4 * neighbour_count;

}  // namespace

Box Vicinity::within(const Box& tile, const Grid& grid) const {
  Box hull{tile.hi, tile.lo};
  for (const Point& place : places) {
    Box near;
    for (int axis = 0; axis < 3; ++axis) {
      const auto cell_at = [&](double position, int margin) {
        const double cell = std::floor((position - grid.origin[axis]) / grid.spacing[axis]);
        return static_cast<int>(std::clamp<double>(cell + margin, tile.lo[axis], tile.hi[axis]));
      };
      near.lo[axis] = cell_at(place[axis] - radius, -1);
      near.hi[axis] = cell_at(place[axis] + radius, 2);
    }
    for (int axis = 0; axis < 3 && !near.empty(); ++axis) {
      hull.lo[axis] = std::min(hull.lo[axis], near.lo[axis]);
      hull.hi[axis] = std::max(hull.hi[axis], near.hi[axis]);
    }
  }
  return hull.empty() ? Box() : hull;
}

void Vicinity::keep_nearest(std::vector<model::Residual>& points) const {
  std::set<std::uint64_t> kept;
  for (const Point& place : places) {
    std::vector<std::pair<double, std::uint64_t>> near;
    for (const model::Residual& point : points) {
      const double square = squared_gap(place, point.position);
      if (square <= radius * radius) near.emplace_back(square, point.point);
    }
    const auto end = near.begin() + std::min<std::ptrdiff_t>(std::ssize(near), company_of_each);
    std::ranges::nth_element(near, end);
    std::for_each(near.begin(), end, [&](const auto& one) { kept.insert(one.second); });
  }
  std::erase_if(points, [&](const model::Residual& point) { return !kept.contains(point.point); });
}

std::vector<model::Residual> in_company(std::vector<model::Residual> strays,
                                        std::vector<model::Residual> company) {
  std::ranges::sort(company, {}, [](const model::Residual& point) { return point.fields(); });
  std::set<std::uint64_t> known;
  for (const model::Residual& stray : strays) known.insert(stray.point);
  for (const model::Residual& point : company) {
    if (known.insert(point.point).second) strays.push_back(point);
  }
  return strays;
}

}  // namespace adhex::fit
