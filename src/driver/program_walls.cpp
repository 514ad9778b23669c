// A front speeds up in the last half millimetre before a wall. If the recorded tissue goes on
// there, a fit makes up for that with slow tissue. Regions, and a field that is smoothed between
// sparse electrodes, spread that far inwards, where it looks like any other tissue. But they can't
// follow so sharp a lead, which stays in the residuals. This looks for it there, in tissue of any
// shape.
#include <algorithm>
#include <cmath>

#include "driver/program.hpp"
#include "fit/smoother.hpp"
#include "fit/sweeps.hpp"

namespace adhex::driver {
namespace {

// The figures behind these are in journal/bugs/caveats-1.md.

constexpr double lead_width = 0.4;    // mm
constexpr double approach_width = 1;  // mm
constexpr double doubted_width = 3;   // mm
/// Of the blurred lead at the walls, above which tissue is doubted.
constexpr double doubted_share = 0.1;
/// The residuals must have this share of the lead, and so many times what chance gives them. Near
/// both limits at once they may only show uneven tissue, so the product has one too.
constexpr double least_lead_share = 0.05;
constexpr double least_deviations = 2.5;
constexpr double least_of_both = 0.4;

const std::string lead_name = "wall.lead";
const std::string leads_name = "wall.leads";
const std::string sharp_name = "wall.sharp";
const std::string weighed_name = "wall.weighed";

void add_blurring(const std::string& name, double width, const Grid& grid, fit::AnyOps& ops) {
  ops.emplace_back(fit::Copy{name, fit::solution_name});
  fit::add_blur(width, grid, ops);
  ops.insert(ops.end(), {fit::Copy{fit::solution_name, name}, fit::drop_smoother()});
}

/// Residuals with a pattern, as in a fit that was cut short, add up like fewer and larger ones.
double noise_of_sums(const BeatOutcome& beat) {
  constexpr double of_sound_fits = 0.12;
  constexpr double neighbours = 8;
  const double alike =
      std::clamp(beat.findings.value().correlation.value_or(0), of_sound_fits, 0.999);
  return std::max(beat.rms, fit::least_noise) *
         std::sqrt(1 + neighbours * (alike - of_sound_fits) / (1 - alike));
}

/// The weighted regression of the residuals on the sharp part of the lead, over all beats.
struct Regression {
  double product = 0;
  double square = 0;

  /// `sums` are those of the weights, times that part once and twice; and of the weighted
  /// residuals, and times it. Each has a count after it.
  void add(const Values& sums, double points, double noise) {
    const double weight = sums[0];
    if (!(weight > 0)) return;
    const double worth = points / weight / (noise * noise);
    square += worth * (sums[4] - sums[2] * sums[2] / weight);
    product -= worth * (sums[8] - sums[6] * sums[2] / weight);
  }
  bool shows_the_lead() const {
    if (!(square > 0)) return false;
    const double share = product / square;
    const double deviations = product / std::sqrt(square);
    return share > least_lead_share &&
           deviations > std::max(least_deviations, least_of_both / share);
  }
};

}  // namespace

Routine Program::doubt_walls(bool& found) {
  co_await substitute(Ops(), {});  // The probes have left their own recordings.
  const Grid& grid = problem_.grid;
  Ops ops{fit::Combine{leads_name}};
  const auto blur = [&](const std::string& name, double width) {
    fit::AnyOps blurring;
    add_blurring(name, width, grid, blurring);
    add_all(blurring, ops);
  };
  Regression regression;
  for (const Recording& of : all_recordings()) {
    if (of.kind != model::Output::times) continue;
    // The lead grows with the slowness towards the wall. On a staircase of cells that lies along
    // the front's way, the steps cancel.
    ops.emplace_back(fit::Combine{lead_name});
    for (int axis = 0; axis < 3; ++axis) {
      if (grid.thin(axis)) continue;
      ops.emplace_back(fit::TakeSlopes{model::activation_name(of.beat), axis, sharp_name});
      blur(sharp_name, approach_width);
      for (const int side : {-1, 1}) {
        ops.insert(
            ops.end(),
            {fit::Combine{weighed_name, {}, 1}, sweep::Look{weighed_name, weighed_name, axis, side},
             fit::Pair{weighed_name, fit::Pair::product, weighed_name, sharp_name},
             fit::Combine{lead_name,
                          {{1, lead_name}, {-side / grid.spacing[axis], weighed_name}}}});
      }
    }
    blur(lead_name, lead_width);
    ops.insert(ops.end(),
               {fit::Map{fit::Map::root, lead_name}, fit::Map{fit::Map::square, lead_name},
                fit::Combine{leads_name, {{1, leads_name}, {1, lead_name}}},
                fit::Copy{lead_name, sharp_name}});
    blur(sharp_name, approach_width);
    sweep::Weigh weigh = weighing(of, weighed_name);
    ops.insert(ops.end(),
               {fit::Combine{sharp_name, {{1, lead_name}, {-1, sharp_name}}}, weigh,
                fit::SumRegions{weighed_name}, fit::SumRegions{weighed_name, 0, sharp_name},
                fit::Pair{weighed_name, fit::Pair::product, weighed_name, sharp_name},
                fit::SumRegions{weighed_name, 0, sharp_name}});
    weigh.by_residual = true;
    ops.insert(ops.end(), {weigh, fit::SumRegions{weighed_name},
                           fit::SumRegions{weighed_name, 0, sharp_name}});
    Values sums;
    co_await add_up(std::exchange(ops, {}), sums);
    regression.add(sums, of.points, noise_of_sums(ending().beats[of.beat].outcome));
  }
  found = regression.shows_the_lead();
  if (found) {
    ops.emplace_back(fit::Copy{leads_name, lead_name});
    blur(lead_name, doubted_width);
    ops.insert(ops.end(), {fit::SumRegions{leads_name}, fit::SumRegions{leads_name, 0, lead_name}});
    Values sums;
    co_await add_up(std::exchange(ops, {}), sums);
    ops.emplace_back(fit::Combine{lead_name, {{-1, lead_name}}, doubted_share * sums[2] / sums[0]});
    if (assignment_.job.fit.regions > 0) co_await sum_over_regions(lead_name, ops);
    ops.emplace_back(fit::Map{fit::Map::positive, lead_name});
    add_trust_only_in(lead_name, ops);
  }
  ops.emplace_back(fit::Drop{{lead_name, leads_name, sharp_name, weighed_name}});
  Values none;
  co_await add_up(std::move(ops), none);
}

}  // namespace adhex::driver
