// The grid's edges are walls, before which a front speeds up. If the recorded tissue goes on beyond
// one, as in a camera's window, the fit makes up for that with a slow rim. Nothing tells that from
// a true slow rim, so it fails the verdict and has no trust.
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

#include "driver/program.hpp"
#include "driver/verdict.hpp"
#include "model/parameter_names.hpp"
#include "model/sources.hpp"

namespace adhex::driver {
namespace {

using fit::Combine;
using fit::Map;
using fit::Pair;

// The figures behind these are in journal/bug-lab-10.md.

constexpr double rim_width = 0.5;  // mm
constexpr double further_in = 3;   // mm
/// Of the median ratio between the two. Uneven tissue often has one edge that is a little slow.
constexpr double least_rim_ratio = 0.9;
constexpr double least_lone_ratio = 0.84;
/// Along less of an edge, one scar would decide.
constexpr double least_recorded_share = 0.25;

const std::string rim_name = "rim.cells";
const std::string speed_name = "rim.speed";
const std::string inner_name = "rim.inner";
const std::string mark_name = "rim.mark";

struct Edge {
  int axis;
  int side;  ///< -1 or 1
  double spacing;

  int cells_in(double width) const {
    return std::max(static_cast<int>(std::lround(width / spacing)), 1);
  }
  /// Writes 1 in the cells that are so many or more from it, and 0 in the others.
  void add_beyond(int cells, const std::string& into, sweep::Ops& ops) const {
    ops.insert(ops.end(), {Combine{into, {}, 1}, sweep::Look{into, into, axis, side * cells}});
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

/// Counts the rim's cells that have tissue further in, those of them that have recordings around
/// them, those of these that are slow, and those that are so even for a lone edge.
sweep::Ops comparison(const Edge& edge, const fit::Settings& settings,
                      const fit::Unknown& unknown) {
  const std::string& target = unknown.targets.front();
  sweep::Ops ops{Combine{speed_name, {}, 1}};
  ops.emplace_back(Pair{speed_name, quickening(unknown) > 0 ? Pair::product : Pair::quotient,
                        speed_name, target});
  if (unknown.is_factor())
    ops.emplace_back(Pair{speed_name, Pair::quotient, speed_name, fit::guess_name(target)});
  edge.add_beyond(edge.cells_in(rim_width), rim_name, ops);
  ops.insert(ops.end(), {Combine{rim_name, {{-1, rim_name}}, 1},
                         sweep::Look{speed_name, inner_name, edge.axis,
                                     -edge.side * edge.cells_in(further_in)},
                         Combine{mark_name, {{1, inner_name}}}});
  add_narrowing(ops);
  ops.emplace_back(Combine{mark_name, {{1, fit::trust_name_of(settings, unknown)}}, -0.5});
  add_narrowing(ops);
  for (const double ratio : {least_rim_ratio, least_lone_ratio}) {
    ops.emplace_back(Combine{mark_name, {{ratio, inner_name}, {-1, speed_name}}});
    add_narrowing(ops);
  }
  ops.emplace_back(fit::Drop{{rim_name, speed_name, inner_name, mark_name}});
  return ops;
}

/// Below how many of the two ratios its median lies.
int slowness_of(const Values& sums) {
  const double recorded = sums[2];
  if (recorded < least_recorded_share * sums[0]) return 0;
  return (2 * sums[4] > recorded ? 1 : 0) + (2 * sums[6] > recorded ? 1 : 0);
}

std::vector<Edge> edges_of(const Job& job) {
  const Grid& grid = job.problem.grid;
  std::vector<Edge> edges;
  for (int axis = 0; axis < 3; ++axis) {
    if (!model::has_edges(grid, axis, job.inputs.contains(model::mask_name))) continue;
    for (const int side : {-1, 1}) edges.push_back({axis, side, grid.spacing[axis]});
  }
  return edges;
}

}  // namespace

Routine Program::check_rims() {
  const fit::Settings& settings = assignment_.job.fit;
  if (!is_heart() || settings.regions > 0) co_return;
  Ops withdrawal;
  std::vector<std::string> slow;
  int slowness = 0;
  for (const Edge& edge : edges_of(assignment_.job)) {
    int own = 0;
    for (const fit::Unknown& unknown : settings.unknowns) {
      if (quickening(unknown) == 0) continue;
      Values sums;
      co_await add_up(comparison(edge, settings, unknown), sums);
      own = std::max(own, slowness_of(sums));
    }
    if (own == 0) continue;
    slowness += own;
    slow.push_back(fmt::format("{} {}", edge.side < 0 ? "low" : "high", "xyz"[edge.axis]));
    edge.add_beyond(edge.cells_in(rim_width) + edge.cells_in(further_in), mark_name, withdrawal);
    add_trust_only_in(mark_name, withdrawal);
  }
  if (slowness < 2) co_return;
  Values none;
  co_await add_up(std::move(withdrawal), none);
  ending().verdict = with_fault(
      ending().verdict,
      fmt::format("The tissue is slow along its edge at {}, so that rim has no trust. An edge is a "
                  "wall: if the recorded tissue goes on beyond it, widen the grid and any mask by "
                  "5 mm, and give the map a margin of NaN there.",
                  fmt::join(slow, " and ")));
}

}  // namespace adhex::driver
