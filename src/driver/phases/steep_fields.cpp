// The probes tell whether a patch would show, but the trust is read for a cell. A fit blurs every
// edge that it finds, so a cell on a slope of its field may lie on the wrong side of the true edge.
// Between sparse points it spreads a change widely, and can put it anywhere up to the next point.
// The figures are in journal/bugs/truth-13.md and truth-12.md.
#include <algorithm>

#include "driver/phases/checks.hpp"
#include "driver/phases/edges.hpp"
#include "fit/bearings.hpp"
#include "model/numbers/math.hpp"

namespace adhex::driver {
namespace {

using fit::Combine;
using fit::Map;
using fit::Pair;

/// A field is steep where it changes by this factor within one of the telling_distances().
constexpr double steep_factor = 1.2;
/// mm: the limits of the first of those, and that of the others.
constexpr double least_distance = 0.5;
constexpr double most_distance = 1;
constexpr double widest_distance = 8;
/// It keeps every level over the 0 that a Look finds beyond the tissue.
constexpr double lift = 100;

const std::string level_name = "steep.level";
const std::string seen_name = "steep.seen";
const std::string within_name = "steep.within";
const std::string axis_name = "steep.axis";
const std::string steep_name = "steep.cells";

/// A lead counts as one, whatever its electrodes.
double distance_between_points(const Fitted& fitted, fit::Phase phase, double cells) {
  double points = 0;
  for (const Recording& of : fitted.recordings()) {
    if (of.shows(phase)) points = std::max(points, of.points);
  }
  const Grid& grid = fitted.problem.grid;
  double share = cells / std::max(points, 1.0);
  for (int axis = 0; axis < 3; ++axis) share *= grid.thin(axis) ? 1 : grid.spacing[axis];
  return model::exp(model::log(share) / std::max(fit::long_axes(grid), 1));
}

/// Denser points place an edge more exactly, and sparse ones to within half of their distance. One
/// wide look would pass over a narrow patch.
Values telling_distances(double between_points) {
  Values distances{std::clamp(between_points, least_distance, most_distance)};
  for (double wide = std::min(between_points / 2, widest_distance); wide > most_distance; wide /= 2)
    distances.push_back(wide);
  return distances;
}

/// Adds the square of the level's larger change to either side along an axis.
void add_change_along(const Grid& grid, int axis, double distance, Ops& ops) {
  const int cells = cells_in(distance, grid.spacing[axis]);
  const double factor = distance / (cells * grid.spacing[axis]);
  ops.emplace_back(Combine{axis_name});
  for (const int side : {-1, 1}) {
    ops.insert(ops.end(), {sweep::Look{level_name, seen_name, axis, side * cells},
                           fit::Copy{seen_name, within_name}, Map{Map::positive, within_name},
                           Combine{seen_name, {{factor, seen_name}, {-factor, level_name}}},
                           Pair{seen_name, Pair::product, seen_name, within_name},
                           Map{Map::square, seen_name}, Combine{seen_name, {{-1, seen_name}}},
                           Pair{axis_name, Pair::least, axis_name, seen_name}});
  }
  ops.emplace_back(Combine{steep_name, {{1, steep_name}, {-1, axis_name}}});
}

void add_steep_cells(const Grid& grid, const fit::Unknown& unknown, double distance, Ops& ops) {
  const double most = model::log(steep_factor);
  add_change_from_guess(unknown, level_name, ops);
  ops.insert(ops.end(),
             {Combine{level_name, {{1, level_name}}, lift}, Combine{steep_name, {}, -most * most}});
  for (int axis = 0; axis < 3; ++axis) {
    if (!grid.thin(axis)) add_change_along(grid, axis, distance, ops);
  }
  ops.emplace_back(fit::Drop{{level_name, seen_name, within_name, axis_name}});
}

}  // namespace

Routine doubt_steep_fields(const Fitted& fitted) {
  if (!fitted.is_heart() || fitted.settings.regions > 0) co_return;
  Ops ops{Combine{steep_name}};
  for (const std::string& trust : fit::trust_names(fitted.settings)) {
    ops.insert(ops.end(), {Combine{seen_name, {{1, trust}}, -0.5}, Map{Map::positive, seen_name},
                           Combine{steep_name, {{1, steep_name}, {1, seen_name}}}});
  }
  ops.insert(ops.end(), {fit::SumRegions{steep_name}, fit::Drop{{steep_name, seen_name}}});
  Values sums;
  co_await fitted.fit.add_up(std::exchange(ops, {}), sums);
  for (const fit::Phase phase : fit::all_phases) {
    Values distances = telling_distances(distance_between_points(fitted, phase, sums[1]));
    if (sums[0] == 0) distances.resize(1);  // Nothing is placed, as from an ECG.
    for (const fit::Unknown& unknown : fitted.trust().unknowns_of(phase)) {
      if (unknown.is_fibre() || !unknown.is_logarithmic()) continue;
      for (const double distance : distances) {
        add_steep_cells(fitted.problem.grid, unknown, distance, ops);
        add_unplacing(fitted.settings, {unknown}, steep_name, ops);
      }
    }
  }
  co_await fitted.fit.settle(std::move(ops));
}

}  // namespace adhex::driver
