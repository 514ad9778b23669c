#include "setup/sites/fence.hpp"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <set>

#include "fit/site_slant.hpp"
#include "model/sources.hpp"
#include "setup/cutters/distances.hpp"
#include "setup/cutters/fitted_points.hpp"
#include "setup/doubts/islands.hpp"
#include "setup/doubts/sketch.hpp"
#include "setup/sites/slanting_fence.hpp"

namespace adhex::setup {
namespace {

/// In the source's reaches. Tissue within each of these counts as joined if a way within `detour`
/// times as much leads there.
constexpr std::array looked_at{1.25, 1.6, 2.0, 2.5, 3.2, 4.0};
constexpr double detour = 1.5;
/// Likewise, the way along an edge may go this far in.
constexpr double depth_at_edges = 2;
/// In cells from the centre, which bounds the time that a wide sphere on a fine grid takes.
constexpr int widest_look = 96;
/// A front may take so many times as long in one direction as in the faster ones.
constexpr double slowest_direction = 2;

/// The pieces into which a box's walls cut the tissue.
class Pieces {
 public:
  Pieces(const Grid& grid, const Box& box, const std::optional<Field>& mask)
      : cells_(cells_of(grid, box.intersect(grid.box()), mask)), elements_(grid, active_runs()) {}

  /// The cells of those that the source does not pace as it is, and that have no point.
  std::vector<Index> unwatched(const model::Stimulus& source,
                               const std::vector<TimedPoint>& points) const {
    if (elements_.count() < 2) return {};
    const Grid& grid = cells_.grid();
    std::set<std::optional<std::size_t>> watched{std::nullopt};
    for (const TimedPoint& point : points)
      watched.insert(island_of_corner(elements_, nearest_cell(grid, point.position)));
    cells_.for_each(source.bounds(grid, cells_.owned()), [&](Index cell, std::size_t /*i*/) {
      if (source.covers(grid.position(cell))) watched.insert(island_of_corner(elements_, cell));
    });
    std::vector<Index> found;
    cells_.for_each(cells_.owned(), [&](Index cell, std::size_t /*i*/) {
      if (!watched.contains(island_of_corner(elements_, cell))) found.push_back(cell);
    });
    return found;
  }

 private:
  std::vector<CellRun> active_runs() const {
    std::vector<CellRun> runs;
    cells_.for_each(cells_.owned(), [&](Index cell, std::size_t /*i*/) {
      if (cells_.element_active(cell)) append_cell(runs, cell);
    });
    return runs;
  }

  Cells cells_;
  Islands elements_;
};

int cells_along(int axis, double length, const Grid& grid) {
  return static_cast<int>(std::min<double>(std::ceil(length / grid.spacing[axis]), widest_look));
}

/// Those that a front could have reached straight from the source. A later point is no sign that
/// the source paces its piece, and the loss misses a few cells there that start no front.
std::vector<TimedPoint> early_points(const model::Stimulus& source,
                                     std::vector<TimedPoint> points) {
  if (points.empty()) return points;
  const auto away = [&](const TimedPoint& one) { return distance(one.position, source.center); };
  const double reach = model::reach_of(source);
  const double around = away(std::ranges::min(points, {}, away)) + detour * reach;
  double first = INFINITY;
  for (const TimedPoint& point : points) {
    if (away(point) <= around) first = std::min(first, point.time);
  }
  Values slownesses;
  for (const TimedPoint& point : points) {
    if (away(point) > around && point.time > first)
      slownesses.push_back((point.time - first) / away(point));
  }
  if (slownesses.empty()) return points;
  const double slowness = slowest_direction * quantile(slownesses, 0.25);
  std::erase_if(points, [&](const TimedPoint& point) {
    return point.time - first > slowness * std::max(away(point), reach);
  });
  return points;
}

/// Narrows it until the centre can't come within `reach` of a place, which is no nearer than that.
/// With the `slack`, one bound keeps it off a whole wall, though the centre lies between cells.
void keep_off(const Point& place, const Point& center, double reach, double slack, Fence& fence) {
  if (distance(place, fence.nearest_to(place)) >= reach - slack) return;
  const auto way = [&](int axis) { return place[axis] - center[axis]; };
  const auto stop = [&](int axis, double share) {
    double& bound = way(axis) > 0 ? fence.hi[axis] : fence.lo[axis];
    const double last = center[axis] + std::max(share, 0.0) * way(axis);
    if (way(axis) != 0) bound = way(axis) > 0 ? std::min(bound, last) : std::max(bound, last);
  };
  const int longest =
      std::ranges::max({0, 1, 2}, {}, [&](int axis) { return std::abs(way(axis)); });
  if (std::abs(way(longest)) >= reach - slack)
    return stop(longest, 1 - reach / std::abs(way(longest)));
  for (int axis = 0; axis < 3; ++axis) stop(axis, 1 - reach / distance(place, center));
}

}  // namespace

Fence fence_of(const model::Stimulus& source, const std::vector<TimedPoint>& points,
               const Grid& grid, const std::optional<Field>& mask) {
  Fence fence;
  if (!mask || model::enters(source)) return fence;
  const model::Smooth& smooth = source.smooth.value();
  const double reach = model::reach_of(source);
  const std::vector<TimedPoint> early = early_points(source, points);
  for (int axis = 0; axis < 3; ++axis) {
    if (!std::isfinite(smooth.lo[axis])) continue;
    const auto is_parted = [&](int first, int end, int edge) {
      Box band = grid.box();
      band.lo[axis] = first;
      band.hi[axis] = end;
      return std::ranges::any_of(
          Pieces(grid, band, mask).unwatched(source, early),
          [&](Index cell) { return 2 * std::abs(cell[axis] - edge) < end - first; });
    };
    const int depth = cells_along(axis, depth_at_edges * reach, grid);
    const int size = grid.shape[axis];
    if (is_parted(0, depth, 0)) fence.lo[axis] = smooth.lo[axis];
    if (is_parted(size - depth, size, size - 1)) fence.hi[axis] = smooth.hi[axis];
  }
  const Index middle = nearest_cell(grid, source.center);
  const auto away = [&](Index cell) { return distance(grid.position(cell), source.center); };
  double clearance = reach;  // A site that is given nearer may stay as near, all along the wall.
  const Fence of_edges = fence;
  std::vector<Point> walls;
  for (const double reaches : looked_at) {
    Index around;
    for (int axis = 0; axis < 3; ++axis)
      around[axis] = cells_along(axis, detour * reaches * reach, grid);
    std::vector<Index> others =
        Pieces(grid, {middle - around, middle + around + Index{1, 1, 1}}, mask)
            .unwatched(source, early);
    std::erase_if(others, [&](Index cell) { return away(cell) > reaches * reach; });
    std::ranges::stable_sort(others, {}, away);
    for (const Index cell : others) {
      clearance = std::min(clearance, away(cell));
      keep_off(grid.position(cell), source.center, clearance, smooth.edge / 4, fence);
      fence.may_grow = false;
      walls.push_back(grid.position(cell));
    }
  }
  for (const double reaches : std::views::reverse(looked_at)) {
    const Clearance wanted{source.center, clearance, smooth.edge / 4};
    if (auto along = slanting_fence(of_edges, walls, wanted, reaches * reach)) return *along;
  }
  return fence;
}

bool is_within(const Fence& fence, const Point& place) {
  if (fence.nearest_to(place) != place) return false;
  if (!fence.slant) return true;
  const double sum = fit::slanted(*fence.slant, place, fence.slanting_axis);
  return sum >= fence.slant->bounds[0] && sum <= fence.slant->bounds[1];
}

}  // namespace adhex::setup
