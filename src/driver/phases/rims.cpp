// The grid's edges are walls, before which a front speeds up. If the recorded tissue goes on beyond
// one, as in a camera's window, the fit makes up for that with a slow rim. Nothing tells that from
// a true slow rim, so it fails the verdict and has no trust.
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

#include "driver/phases/checks.hpp"
#include "fit/judgement.hpp"
#include "model/parameter_names.hpp"

namespace adhex::driver {
namespace {

using fit::Combine;
using fit::Map;
using fit::Pair;

// The figures behind these are in journal/bugs/lab-10.md.

constexpr double rim_width = 0.5;  // mm
constexpr double further_in = 3;   // mm
/// Of the median ratio between the two. Uneven tissue often has one edge that is a little slow.
constexpr double least_rim_ratio = 0.9;
constexpr double least_lone_ratio = 0.84;
/// Of an edge, which a rim needs to be recorded and to be slow. A long edge needs no more than
/// `enough_length`: one scar that touches it is shallower than `further_in` for less.
constexpr double least_recorded_share = 0.25;
constexpr double least_slow_share = 1.0 / 3;
constexpr double enough_length = 10;  // mm
/// Tissue that fills so much of its grid has the grid's shape.
constexpr double least_filled_share = 0.9;

const std::string rim_name = "rim.cells";
const std::string speed_name = "rim.speed";
const std::string inner_name = "rim.inner";
const std::string mark_name = "rim.mark";

struct Edge {
  int axis;
  int side;  ///< -1 or 1
  double spacing;
  double length = 0;  ///< mm

  int cells_in(double width) const {
    return std::max(static_cast<int>(std::lround(width / spacing)), 1);
  }
  /// Writes 1 in the cells that are so many or more from it, and 0 in the others.
  void add_beyond(int cells, const std::string& into, sweep::Ops& ops) const {
    ops.insert(ops.end(), {Combine{into, {}, 1}, sweep::Look{into, into, axis, side * cells}});
  }
  /// The other way round.
  void add_within(int cells, const std::string& into, sweep::Ops& ops) const {
    add_beyond(cells, into, ops);
    ops.emplace_back(Combine{into, {{-1, into}}, 1});
  }
};

/// The sign of the change that quickens a front, or 0 if none is known to.
int quickening(const fit::Unknown& unknown) {
  return model::is_conductivity(unknown.name) ? 1 : unknown.lift();
}

/// Keeps the cells of the rim in which `mark_name` is positive, and counts them.
void add_narrowing(sweep::Ops& ops) {
  ops.insert(ops.end(),
             {Map{Map::positive, mark_name}, Pair{rim_name, Pair::product, rim_name, mark_name},
              fit::SumRegions{rim_name}});
}

/// Counts the rim's cells that have tissue further in, those of them whose trust is over a half,
/// those of these that are slow, and those that are so even for a lone edge. Then it counts the
/// same whatever their trust.
sweep::Ops comparison(const Edge& edge, const fit::Settings& settings,
                      const fit::Unknown& unknown) {
  sweep::Ops ops{Combine{speed_name, {}, 1}};
  ops.emplace_back(Pair{speed_name, quickening(unknown) > 0 ? Pair::product : Pair::quotient,
                        speed_name, unknown.targets.front()});
  ops.emplace_back(
      sweep::Look{speed_name, inner_name, edge.axis, -edge.side * edge.cells_in(further_in)});
  for (const double least_trust : {0.5, -1.0}) {
    edge.add_within(edge.cells_in(rim_width), rim_name, ops);
    ops.emplace_back(Combine{mark_name, {{1, inner_name}}});
    add_narrowing(ops);
    ops.emplace_back(
        Combine{mark_name, {{1, fit::trust_name_of(settings, unknown)}}, -least_trust});
    add_narrowing(ops);
    for (const double ratio : {least_rim_ratio, least_lone_ratio}) {
      ops.emplace_back(Combine{mark_name, {{ratio, inner_name}, {-1, speed_name}}});
      add_narrowing(ops);
    }
  }
  ops.emplace_back(fit::Drop{{rim_name, speed_name, inner_name, mark_name}});
  return ops;
}

/// By how many of the two ratios it is a rim: most of its recorded cells are slow, and enough of
/// all. `sums` are those of comparison().
int slowness_of(const Edge& edge, std::span<const double> sums) {
  const auto recorded = sums.first(sums.size() / 2);
  const auto all = sums.last(sums.size() / 2);
  const auto is_enough = [&](double cells, double share) {
    return cells >= all[0] * std::min(share, enough_length / edge.length);
  };
  const auto is_rim = [&](std::size_t slow) {
    return 2 * recorded[slow] > recorded[2] && is_enough(all[slow], least_slow_share);
  };
  if (!is_enough(recorded[2], least_recorded_share)) return 0;
  return (is_rim(4) ? 1 : 0) + (is_rim(6) ? 1 : 0);
}

/// For each axis, counts the cells with which the tissue begins, and all cells.
sweep::Ops counting_of_walls(const Grid& grid) {
  sweep::Ops ops;
  for (int axis = 0; axis < 3; ++axis) {
    if (grid.thin(axis) || grid.periodic[axis]) {
      ops.emplace_back(Combine{rim_name, {}, 1.0 / grid.shape[axis]});
    } else {
      Edge{axis, -1, grid.spacing[axis]}.add_within(1, rim_name, ops);
    }
    ops.emplace_back(fit::SumRegions{rim_name});
  }
  ops.emplace_back(fit::Drop{{rim_name}});
  return ops;
}

/// Those of a sheet, a strip or a slab, whatever its mask. A whole heart has none: it is about as
/// thick along two axes, or all three. `walls` are the sums of counting_of_walls().
std::vector<Edge> edges_of(const Grid& grid, const Values& walls) {
  const double cells = walls[1];
  Point extent;  // The mean length of the tissue's stretches along each axis.
  for (std::size_t axis = 0; axis < 3; ++axis)
    extent[axis] = (cells / walls[2 * axis] - 1) * grid.spacing[axis];
  const auto is_long = [&](double length) {
    return length > 0 && length >= (2 - 1e-9) * std::ranges::min(extent);
  };
  const bool is_box = cells >= least_filled_share * static_cast<double>(grid.box().size());
  const bool is_flat = std::ranges::min(extent) == 0 || std::ranges::count_if(extent, is_long) == 2;
  std::vector<Edge> edges;
  for (int axis = 0; axis < 3; ++axis) {
    if (!(is_box || is_flat) || !is_long(extent[axis]) || grid.periodic[axis]) continue;
    const double length = std::max(extent[(axis + 1) % 3], extent[(axis + 2) % 3]);
    for (const int side : {-1, 1}) edges.push_back({axis, side, grid.spacing[axis], length});
  }
  return edges;
}

}  // namespace

Routine check_walls(const Fitted& fitted) {
  if (!fitted.is_heart()) co_return;
  Values walls;
  co_await fitted.fit.add_up(counting_of_walls(fitted.problem.grid), walls);
  fitted.fit.become(saves::DoubtingWalls{!edges_of(fitted.problem.grid, walls).empty()});
}

Routine check_rims(const Fitted& fitted) {
  const fit::Settings& settings = fitted.settings;
  if (!fitted.is_heart()) co_return;
  Values walls;
  co_await fitted.fit.add_up(counting_of_walls(fitted.problem.grid), walls);
  Ops withdrawal;
  std::vector<std::string> slow;
  int slowness = 0;
  const std::vector<Edge> edges = edges_of(fitted.problem.grid, walls);
  for (const Edge& edge : edges) {
    int own = 0;
    for (const fit::Unknown& unknown : settings.unknowns) {
      if (quickening(unknown) == 0 || settings.regions > 0) continue;  // Regions may differ.
      Values sums;
      co_await fitted.fit.add_up(comparison(edge, settings, unknown), sums);
      own = std::max(own, slowness_of(edge, sums));
    }
    if (own == 0) continue;
    slowness += own;
    slow.push_back(fmt::format("{} {}", edge.side < 0 ? "low" : "high", "xyz"[edge.axis]));
    edge.add_beyond(edge.cells_in(rim_width) + edge.cells_in(further_in), mark_name, withdrawal);
    fitted.add_trust_only_in(mark_name, withdrawal);
  }
  if (slowness < 2) co_return;
  co_await fitted.fit.settle(std::move(withdrawal));
  const fit::Stiffness stiffness =
      stiffness_of(settings, fitted.ending.history, fitted.ending.radius);
  fitted.ending.verdict.fail(
      Concern::rim,
      fmt::format("The tissue is slow along its edge at {}, so that rim has no trust. {}",
                  fmt::join(slow, " and "), cure_of_rim(stiffness)));
}

}  // namespace adhex::driver
