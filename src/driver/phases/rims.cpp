// The grid's edges are walls, before which a front speeds up. If the recorded tissue goes on beyond
// one, as in a camera's window, the fit makes up for that with a slow rim. Nothing tells that from
// a true slow rim, so it fails the verdict and has no trust.
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

#include "driver/phases/checks.hpp"
#include "driver/phases/edges.hpp"
#include "fit/judgement.hpp"
#include "model/numbers/math.hpp"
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

// Those behind these are in journal/bugs/truth-14.md.

/// With fewer points, a fit spreads a false rim over `spread_width`, in patches.
constexpr double enough_points = 100;
constexpr double spread_width = 4;  // mm
/// Such patches lie between these shares of the mean of the tissue further in. A scar lies under.
constexpr double least_spread_ratio = 0.5;
constexpr double most_spread_ratio = 0.87;

const std::string rim_name = "rim.cells";
const std::string speed_name = "rim.speed";
const std::string inner_name = "rim.inner";
const std::string mark_name = "rim.mark";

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

}  // namespace

Routine check_walls(const Fitted& fitted) {
  if (!fitted.is_heart()) co_return;
  std::vector<Edge> edges;
  co_await find_edges(fitted, edges);
  fitted.fit.become(saves::DoubtingWalls{!edges.empty()});
}

Routine doubt_sparse_rims(const Fitted& fitted) {
  const fit::Settings& settings = fitted.settings;
  double points = 0;
  for (const Recording& of : fitted.recordings()) {
    if (of.kind == model::Output::times) points = std::max(points, of.points);
  }
  if (!fitted.is_heart() || settings.regions > 0 || points == 0 || points >= enough_points)
    co_return;
  std::vector<Edge> edges;
  co_await find_edges(fitted, edges);
  if (edges.empty()) co_return;
  Ops ops{Combine{inner_name, {}, 1}};
  for (const Edge& edge : edges) {
    edge.add_beyond(edge.cells_in(spread_width), mark_name, ops);
    ops.emplace_back(Pair{inner_name, Pair::product, inner_name, mark_name});
  }
  ops.emplace_back(Combine{rim_name, {{-1, inner_name}}, 1});
  for (const fit::Unknown& unknown : settings.unknowns) {
    const double sign = quickening(unknown);
    if (sign == 0) continue;
    add_change_from_guess(unknown, speed_name, ops);
    ops.insert(ops.end(), {fit::SumRegions{inner_name}, fit::SumRegions{speed_name, 0, inner_name},
                           fit::SumRegions{speed_name}});
    Values sums;
    co_await fitted.fit.add_up(std::exchange(ops, {}), sums);
    const double mean = sums[0] > 0 ? sums[2] / sums[0] : sums[4] / sums[5];
    ops = {Combine{speed_name, {{sign, speed_name}}, -sign * mean},
           Combine{mark_name, {{-1, speed_name}}, model::log(most_spread_ratio)},
           Combine{speed_name, {{1, speed_name}}, -model::log(least_spread_ratio)},
           Pair{mark_name, Pair::least, mark_name, speed_name},
           Pair{mark_name, Pair::product, mark_name, rim_name}};
    add_unplacing(settings, {unknown}, mark_name, ops);
  }
  ops.emplace_back(fit::Drop{{rim_name, speed_name, inner_name, mark_name}});
  co_await fitted.fit.settle(std::move(ops));
}

Routine check_rims(const Fitted& fitted) {
  const fit::Settings& settings = fitted.settings;
  if (!fitted.is_heart()) co_return;
  std::vector<Edge> edges;
  co_await find_edges(fitted, edges);
  Ops withdrawal;
  std::vector<std::string> slow;
  int slowness = 0;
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
