// A front speeds up in the last half millimetre before a wall. If the recorded tissue goes on
// there, a fit makes up for that with slow tissue. Regions, and a field that is smoothed between
// sparse electrodes, spread that far inwards, where it looks like any other tissue. But they can't
// follow so sharp a lead, which stays in the residuals. This looks for it there, in tissue of any
// shape.
#include <algorithm>
#include <array>
#include <cmath>

#include "driver/phases/checks.hpp"
#include "driver/phases/fit_phase.hpp"
#include "fit/judgement.hpp"
#include "fit/objective.hpp"
#include "model/parameter_names.hpp"

namespace adhex::driver {
namespace {

// The figures behind these are in journal/bugs/caveats-1.md.

constexpr double lead_width = 0.4;   // mm
constexpr double doubted_width = 3;  // mm
/// Of the blurred lead at the walls, above which tissue is doubted.
constexpr double doubted_share = 0.1;
/// The residuals must have this share of the lead, and so many times what chance gives them. Near
/// both limits at once they may only show uneven tissue, so the product has one too.
constexpr double least_lead_share = 0.05;
constexpr double least_deviations = 2.5;
constexpr double least_of_both = 0.4;

// Those behind these are in journal/bugs/merits-2.md and caveats-21.md. All are shares of the lead.

/// A rim that makes up for less than this has done no harm.
constexpr double harmless_slowing = 0.03;
/// What the field of a window with few points leaves in the residuals, at least.
constexpr double least_left = 0.1;

/// A rim whose logarithm is 1 under that blurred by `width` makes up for `share`. Regions show only
/// in the wide blur, and a scar further in spoils only that.
struct Slowing {
  double width;
  double share;
};
constexpr std::array slowings{Slowing{approach_width, 15}, Slowing{doubted_width, 3}};

const std::string lead_name = "wall.lead";
const std::string leads_name = "wall.leads";
const std::string sharp_name = "wall.sharp";
const std::string weighed_name = "wall.weighed";

/// The weighted regression of the residuals on the sharp part of the lead, over all beats.
struct Regression {
  double& product;
  double& square;

  /// `sums` are those of the weights, times that part once and twice; and of the weighted
  /// residuals, and times it. Each has a count after it.
  void add(const Values& sums, double points, double noise) const {
    const double weight = sums[0];
    if (!(weight > 0)) return;
    const double worth = points / weight / (noise * noise);
    square += worth * (sums[4] - sums[2] * sums[2] / weight);
    product -= worth * (sums[8] - sums[6] * sums[2] / weight);
  }
  double share() const { return product / square; }
  double deviation() const { return 1 / std::sqrt(square); }
  bool shows_the_lead() const {
    return square > 0 && share() > least_lead_share &&
           share() / deviation() > std::max(least_deviations, least_of_both / share());
  }
  /// Whether too few points lie at the walls to show what a window would leave.
  bool is_blind() const {
    return square > 0 &&
           least_deviations * deviation() > std::max(least_lead_share, least_left - share());
  }
};

/// The share of the leads that slow tissue before the walls makes up for.
Routine measure_slowing(const Fitted& fitted, double& share) {
  Ops ops;
  for (const fit::Unknown& unknown : fitted.settings.unknowns) {
    const double sign = model::is_conductivity(unknown.name) ? 1 : unknown.lift();
    if (sign == 0) continue;
    for (const Slowing& slowing : slowings) {
      ops.insert(ops.end(),
                 {fit::Copy{unknown.targets.front(), sharp_name},
                  fit::Map{fit::Map::log_size, sharp_name}, fit::Copy{sharp_name, lead_name}});
      add_blur(fitted, lead_name, slowing.width, ops);
      ops.insert(ops.end(), {fit::Combine{sharp_name, {{sign, lead_name}, {-sign, sharp_name}}},
                             fit::Pair{sharp_name, fit::Pair::product, sharp_name, leads_name},
                             fit::SumRegions{leads_name}, fit::SumRegions{sharp_name}});
      Values sums;
      co_await fitted.fit.add_up(std::exchange(ops, {}), sums);
      if (sums[0] > 0) share = std::max(share, slowing.share * sums[2] / sums[0]);
    }
  }
}

Routine distrust_near_leads(const Fitted& fitted) {
  Ops ops{fit::Copy{leads_name, lead_name}};
  add_blur(fitted, lead_name, doubted_width, ops);
  ops.insert(ops.end(), {fit::SumRegions{leads_name}, fit::SumRegions{leads_name, 0, lead_name}});
  Values sums;
  co_await fitted.fit.add_up(std::exchange(ops, {}), sums);
  ops.emplace_back(fit::Combine{lead_name, {{-1, lead_name}}, doubted_share * sums[2] / sums[0]});
  if (fitted.settings.regions > 0) co_await fitted.sum_over_regions(lead_name, ops);
  ops.emplace_back(fit::Map{fit::Map::positive, lead_name});
  fitted.add_trust_only_in(lead_name, ops);
  co_await fitted.fit.add_up(std::move(ops), sums);
}

/// Adds the slowness towards the walls across one axis. On a staircase of cells that lies along the
/// front's way, the steps cancel.
void add_slowness_along(const Fitted& fitted, int beat, int axis, const std::string& into,
                        Ops& ops) {
  const Grid& grid = fitted.problem.grid;
  if (grid.thin(axis)) return;
  const std::string slowness = into + ".slowness";
  const std::string before = into + ".before";  // In the cells that are not at the wall.
  ops.emplace_back(fit::TakeSlopes{model::activation_name(beat), axis, slowness});
  add_blur(fitted, slowness, approach_width, ops);
  for (const int side : {-1, 1}) {
    ops.insert(ops.end(), {fit::Combine{before, {}, 1}, sweep::Look{before, before, axis, side},
                           fit::Pair{before, fit::Pair::product, before, slowness},
                           fit::Combine{into, {{1, into}, {-side / grid.spacing[axis], before}}}});
  }
  ops.emplace_back(fit::Drop{{slowness, before}});
}

void turn_slowness_to_lead(double width, const std::string& name, Ops& ops) {
  add_blur(name, width, ops);
  ops.insert(ops.end(), {fit::Map{fit::Map::root, name}, fit::Map{fit::Map::square, name}});
}

/// Its blurs of one beat take about as long as a short beat's run, so each is a step. A beat has
/// one for each axis, and one for its regression. The last step draws the conclusion.
class DoubtingWalls : public FitPhase {
 public:
  DoubtingWalls(Fit& fit, saves::DoubtingWalls& saved) : FitPhase(fit), saved_(saved) {
    std::erase_if(timed_, [](const Recording& of) { return of.kind != model::Output::times; });
  }

  Routine run() override {
    co_await make_grid_for_blurs(fitted_);
    Ops& ops = fit_.ops;
    fitted_.bring_back();
    for (const std::string& name : {lead_name, leads_name}) {
      if (saved_.steps == 0)
        ops.emplace_back(fit::Combine{name});
      else
        ops.insert(ops.end(), {sweep::Copy{kept_name(name), name}, fit::Drop{{kept_name(name)}}});
    }
    ++fit_.saved.steps_of_trust;
    if (saved_.steps == last_step()) co_return co_await conclude();
    const Recording& of = timed_.at(saved_.steps / steps_of_beat);
    if (const int axis = saved_.steps % steps_of_beat; axis < 3) {
      add_slowness_along(fitted_, of.beat, axis, lead_name, ops);
      co_await fit_.settle(Ops());
    } else {
      co_await regress(of);
    }
    ++saved_.steps;
    for (const std::string& name : {lead_name, leads_name})
      ops.insert(ops.end(), {sweep::Copy{name, kept_name(name)}, fit::Drop{{name}}});
  }
  sweep::Names kept_registers() const override {
    sweep::Names names = checked_trust(fit_, FitCheck::walls);
    if (saved_.steps > 0) names.insert(names.end(), {kept_name(lead_name), kept_name(leads_name)});
    return names;
  }
  Part part() const override { return Part::checks; }
  double fraction(double /*run*/) const override {
    return checked_fraction(FitCheck::walls, saved_.steps / (last_step() + 1.0));
  }
  Saving saving() const override { return if_room(Saving::if_due); }

 private:
  static constexpr int steps_of_beat = 4;

  int last_step() const { return steps_of_beat * static_cast<int>(timed_.size()); }
  std::string kept_name(const std::string& name) const {
    return fmt::format("{}.{}", name, saved_.steps);
  }
  Routine regress(Recording of);
  Routine conclude();

  saves::DoubtingWalls& saved_;
  Regression regression_{saved_.product, saved_.square};
  Fitted fitted_{fit_};
  std::vector<Recording> timed_ = fitted_.recordings();
};

Routine DoubtingWalls::regress(Recording of) {
  Ops ops;
  turn_slowness_to_lead(lead_width, lead_name, ops);
  ops.insert(ops.end(), {fit::Combine{leads_name, {{1, leads_name}, {1, lead_name}}},
                         fit::Copy{lead_name, sharp_name}});
  add_blur(fitted_, sharp_name, approach_width, ops);
  sweep::Weigh weigh = fitted_.weighing(of, weighed_name);
  ops.insert(ops.end(),
             {fit::Combine{sharp_name, {{1, lead_name}, {-1, sharp_name}}}, weigh,
              fit::SumRegions{weighed_name}, fit::SumRegions{weighed_name, 0, sharp_name},
              fit::Pair{weighed_name, fit::Pair::product, weighed_name, sharp_name},
              fit::SumRegions{weighed_name, 0, sharp_name}});
  weigh.by_residual = true;
  ops.insert(ops.end(),
             {weigh, fit::SumRegions{weighed_name}, fit::SumRegions{weighed_name, 0, sharp_name}});
  ops.insert(ops.end(), {fit::Combine{lead_name}, fit::Drop{{sharp_name, weighed_name}}});
  Values sums;
  co_await fit_.add_up(std::move(ops), sums);
  regression_.add(sums, of.points, noise_of_sums(fitted_.ending.beats[of.beat].outcome));
}

Routine DoubtingWalls::conclude() {
  const bool has_edges = saved_.has_edges;
  take_checked_trust(fit_, FitCheck::walls);
  // A whole heart's residuals also have what its wall's layers differ by, if no fit resolves them.
  double slowing = 0;
  if (regression_.shows_the_lead() && !has_edges) co_await measure_slowing(fitted_, slowing);
  const bool found = regression_.shows_the_lead() && (has_edges || slowing > harmless_slowing);
  if (found) co_await distrust_near_leads(fitted_);
  fitted_.ending.may_be_window =
      !found && has_edges && regression_.is_blind() && fitted_.iterations() > 0;
  if (found && !fitted_.ending.verdict.has(Concern::rim)) {
    fitted_.ending.verdict.fail(Concern::rim,
                                "The recorded fronts don't speed up before the tissue's edge as "
                                "the simulated ones do, so the rim has no trust. " +
                                    cure_of_rim(fit::Stiffness::as_default));
  }
  fit_.ops.emplace_back(fit::Drop{{lead_name, leads_name, sharp_name}});
  put_checked_trust_by(fit_, check_after(FitCheck::walls));
  fit_.become(saves::Checking{check_after(FitCheck::walls)});
}

}  // namespace

double noise_of_sums(const BeatOutcome& beat) {
  constexpr double of_sound_fits = 0.12;
  constexpr double neighbours = 8;
  const double alike =
      std::clamp(beat.findings.value().correlation.value_or(0), of_sound_fits, 0.999);
  return std::max(beat.rms, fit::least_noise) *
         std::sqrt(1 + neighbours * (alike - of_sound_fits) / (1 - alike));
}

PhasePointer make_phase(Fit& fit, saves::DoubtingWalls& saved) {
  return std::make_unique<DoubtingWalls>(fit, saved);
}

}  // namespace adhex::driver
