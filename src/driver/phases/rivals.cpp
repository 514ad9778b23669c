// Causes other than the tissue, which a fit takes up in its fields and so hides from the residuals.
// If one explains more than the fields do, those that set the speed have no trust.
#include <algorithm>

#include "driver/phases/checks.hpp"
#include "driver/phases/rival_search.hpp"
#include "driver/phases/signals.hpp"
#include "fit/bearings.hpp"
#include "fit/given_tissue.hpp"
#include "fit/moved_sites.hpp"
#include "fit/signatures.hpp"
#include "fit/skews.hpp"
#include "model/observables/names.hpp"
#include "model/parameter_names.hpp"
#include "model/sources.hpp"

namespace adhex::driver {
namespace {

using fit::Standing;

constexpr std::string_view cure_of_anisotropy =
    R"(Give the true fibres and ratio of sigma_l to sigma_t, or fit "fibres", sigma_l and sigma_t )"
    "to beats from several directions.";

bool sets_speed(const fit::Unknown& unknown) {
  return fit::only_conducts(unknown) || unknown.quickens != 0;
}

/// None unless all three parts are fields.
sweep::Names fields_of_fibres(const model::Problem& problem) {
  const sweep::Names names{"fibre_x", "fibre_y", "fibre_z"};
  const auto is_field = [&](const std::string& name) {
    return std::ranges::any_of(problem.parameters, [&](const model::Parameter& parameter) {
      return parameter.name == name && !parameter.uniform;
    });
  };
  return std::ranges::all_of(names, is_field) ? names : sweep::Names();
}

/// ms. That of the beat's earliest stimulus.
double start_of(const model::Problem& placed, int beat) {
  double start = placed.steps * placed.dt;
  for (const model::Stimulus& site : placed.beats[beat].stimuli)
    start = std::min(start, site.smooth ? site.smooth->start : site.first_step * placed.dt);
  return placed.beats[beat].stimuli.empty() ? 0 : start;
}

/// What the job's own conductivity has, such as a fast layer, is no sign of the fit's. So a fitted
/// one is taken over its first guess.
Routine try_on_field(const Fitted& fitted, const std::string& field, fit::FlatterRivals& rivals) {
  const std::string change = "rival.change";
  const bool has_guess = std::ranges::count(fitted_conductivities(fitted.settings), field) > 0;
  for (int beat = 0; beat < std::ssize(fitted.problem.beats); ++beat) {
    if (!fitted.problem.beats[beat].timed()) continue;
    Ops ops;
    if (has_guess)
      ops.emplace_back(fit::Pair{change, fit::Pair::quotient, field, fit::guess_name(field)});
    ops.insert(ops.end(),
               {fit::SumBearings{model::activation_name(beat), has_guess ? change : field,
                                 fields_of_fibres(fitted.problem),
                                 fit::bearing_bin(fitted.problem.grid, fitted.ending.radius)},
                fit::Drop{{change}}});
    Values sums;
    co_await fitted.fit.add_up(std::move(ops), sums);
    rivals.add_beat(sums);
  }
}

Routine try_on_residuals(const Fitted& fitted, std::size_t least_beats, fit::CloserRivals& rivals) {
  std::vector<Recording> timed = fitted.recordings();
  std::erase_if(timed, [](const Recording& of) { return of.kind != model::Output::times; });
  if (timed.size() < least_beats) co_return;
  model::Problem placed = fitted.problem;
  if (!fitted.sources().empty()) place_sources(fitted.sources(), placed);
  for (const Recording& of : timed) {
    const fit::RegressOnBearings op{model::activation_name(of.beat), fields_of_fibres(placed),
                                    "rival.weights", "rival.residuals", start_of(placed, of.beat)};
    sweep::Weigh by_residual = fitted.weighing(of, op.weighted_residuals);
    by_residual.by_residual = true;
    Ops ops{fitted.weighing(of, op.weights), by_residual, op,
            fit::Drop{{op.weights, op.weighted_residuals}}};
    Values sums;
    co_await fitted.fit.add_up(std::move(ops), sums);
    rivals.add_beat(sums, of.points, noise_of_sums(fitted.ending.beats[of.beat].outcome));
  }
}

/// Whether the fitted tissue conducts alike in all directions, so that the job has given no
/// anisotropy for the speed across the fronts to rest on.
Routine find_isotropy(const Fitted& fitted, bool& is_isotropic) {
  // A fit of either conductivity alone finds its own ratio.
  if (std::ranges::any_of(fitted.settings.unknowns, model::is_conductivity, &fit::Unknown::name))
    co_return;
  fit::Combine apart{"rival.apart"};
  fit::Combine mean{"rival.mean"};
  for (const model::Parameter& parameter : fitted.problem.parameters) {
    if (!model::is_conductivity(parameter.name)) continue;
    const double sign = parameter.name == "sigma_l" ? 1 : -1;
    if (parameter.uniform) {
      apart.constant += sign * *parameter.uniform;
      mean.constant += 0.5 * *parameter.uniform;
    } else {
      apart.multiples.push_back({sign, parameter.name});
      mean.multiples.push_back({0.5, parameter.name});
    }
  }
  Ops ops{apart, mean, fit::SumRegions{apart.into, 0, apart.into},
          fit::SumRegions{mean.into, 0, mean.into}, fit::Drop{{apart.into, mean.into}}};
  Values sums;
  co_await fitted.fit.add_up(std::move(ops), sums);
  is_isotropic = sums[0] <= fit::isotropic_within * fit::isotropic_within * sums[2];
}

/// See fit/bearings.hpp.
Routine try_anisotropy(const Fitted& fitted, const std::vector<fit::Unknown>& unknowns) {
  fit::CloserRivals closer;
  // A field takes up nearly all that one beat's residuals could show.
  co_await try_on_residuals(fitted, 2, closer);
  const Standing by_residuals = closer.standing(fitted.problem.grid);
  Standing by_field = Standing::ruled_out;
  bool leans = false;
  for (const fit::Unknown& unknown : unknowns) {
    fit::FlatterRivals flatter(fitted.problem.grid, fitted.ending.radius);
    co_await try_on_field(fitted, unknown.targets.front(), flatter);
    by_field = std::max(by_field, flatter.standing(closer));
    leans = leans || flatter.leans();
  }
  if (fitted.is_first_look() && by_field != Standing::better) co_return;
  // An ellipse that spreads from near an edge is much like a circle from beyond it, so a site can
  // take up an anisotropy as well as a field can.
  const bool has_left = fit::has_site_left_grid(fitted.problem, fitted.sources());
  bool is_suspect = false;
  // Regions that don't follow the tissue give both signs by themselves.
  if (std::max(by_field, by_residuals) == Standing::unseen && fitted.settings.regions == 0 &&
      (leans || has_left))
    co_await find_isotropy(fitted, is_suspect);
  if (is_suspect && has_left) {
    co_await fitted.fit.settle(fitted.distrusting(unknowns, 0.5));
    co_return fitted.ending.verdict.remark(
        Concern::rival,
        "A site that the job gives inside the grid has ended outside it. Fibres that the job lacks "
        "would look the same, so the speed has half the trust. Give the fibres and ratio, or if "
        "the front does enter from outside, a center out there.");
  }
  if (is_suspect) by_field = Standing::plausible;
  const std::string_view sign = by_field >= by_residuals ? "field" : "residual";
  fit::Verdict& verdict = fitted.ending.verdict;
  switch (std::max(by_field, by_residuals)) {
    case Standing::ruled_out:
      break;
    case Standing::unseen:
      verdict.remark(
          Concern::rival,
          "The trust is only for the speed along these fronts. That across them rests on "
          "the given fibres and ratio, which more points in beats from other sides "
          "would test.");
      break;
    case Standing::plausible:
      co_await fitted.fit.settle(fitted.distrusting(unknowns, 0.5));
      verdict.remark(
          Concern::rival,
          fmt::format("The {} partly follows the direction of the fronts. The recordings "
                      "can't tell uneven tissue from another anisotropy, so the speed "
                      "has half the trust. A beat from another side would help.",
                      sign));
      break;
    case Standing::better:
      co_await fitted.fit.settle(fitted.distrusting(unknowns));
      verdict.fail(Concern::rival,
                   fmt::format("The {} follows the direction of the fronts. Tissue with another "
                               "anisotropy explains that, and would predict other beats "
                               "differently, so the speed has no trust. {}",
                               sign, cure_of_anisotropy));
      break;
  }
}

/// A low-pass that no rival's form matches is taken up by the tissue, and only ever slows it. That
/// leaves no sign but a speed far below the one that the job expects.
Routine doubt_slow_tissue(const Fitted& fitted, std::string& fault) {
  constexpr double telling_ratio = 1.6;
  const sweep::Names fields = fitted_conductivities(fitted.settings);
  if (fields.empty() || !is_speed_open_to_filter(fitted.problem)) co_return;
  const std::string slow = "rival.slow";
  const std::string& field = fields.front();
  Ops ops{fit::Combine{slow, {{1, fit::guess_name(field)}, {-telling_ratio, field}}},
          fit::Map{fit::Map::positive, slow}, fit::SumRegions{slow}, fit::Drop{{slow}}};
  Values sums;
  co_await fitted.fit.add_up(std::move(ops), sums);
  if (2 * sums[0] <= sums[1]) co_return;
  fault =
      "Most of the tissue is far slower than its first guess, as it would seem behind a steep "
      R"(low-pass, so the speed has no trust. Give signal_filter, which may be "none".)";
}

/// Where a field that the fit holds is false, the fitted ones make up for it, or hand it on.
Routine limit_by_held_fields(const Fitted& fitted, const std::vector<fit::Unknown>& unknowns) {
  constexpr double telling_share = 0.1;  // Of the trust.
  if (!fitted.fit.runner.assignment.job.inputs.contains(fit::held_trust_name)) co_return;
  const fit::SumRegions summing{fit::trust_name_of(fitted.settings, unknowns.front())};
  Ops ops{summing};
  for (const fit::Unknown& unknown : unknowns) {
    const std::string own = fit::trust_name_of(fitted.settings, unknown);
    ops.insert(ops.end(), {fit::Pair{own, fit::Pair::least, own, fit::held_trust_name},
                           fit::Pair{fit::trust_name, fit::Pair::least, fit::trust_name, own}});
  }
  ops.emplace_back(summing);
  Values sums;
  co_await fitted.fit.add_up(std::move(ops), sums);
  const double before = sums[0];
  const double after = sums[2];
  if (after >= (1 - telling_share) * before) co_return;
  const std::string doubt =
      "It holds fields of an earlier fit fixed, so the speed has no more trust than that fit gave "
      "them. See that fit's verdict, and fit them here too.";
  fit::Verdict& verdict = fitted.ending.verdict;
  after > 0 ? verdict.remark(Concern::rival, doubt) : verdict.fail(Concern::rival, doubt);
}

}  // namespace

Routine draw_skew(const Fitted& searched, int member, fit::Factors& skew) {
  fit::CloserRivals closer;
  fit::FlatterRivals flatter(searched.problem.grid, searched.ending.radius);
  const std::string field = "sigma_l";
  co_await try_on_residuals(searched, 1, closer);
  co_await try_on_field(searched, field, flatter);
  const Fitted own(searched.fit);
  const bool is_open = own.ending.verdict.has(Concern::rival) || own.is_first_look();
  skew = next_skew(searched.settings, searched.problem.grid, member, skew, flatter, closer,
                   searched.freedom().left(), is_open);
}

Routine try_rivals(const Fitted& fitted) {
  std::vector<fit::Unknown> unknowns = fitted.trust().unknowns_of(fit::Phase::front);
  std::erase_if(unknowns, std::not_fn(sets_speed));
  if (!fitted.is_heart() || unknowns.empty()) co_return;
  co_await limit_by_held_fields(fitted, unknowns);
  if (fitted.ending.has_weak_site || fitted.ending.has_open_trial) co_return;
  std::string fault = doubt_of_filter(fitted.problem, fitted.settings, fitted.ending);
  if (fault.empty()) co_await doubt_slow_tissue(fitted, fault);
  if (!fault.empty()) {
    co_await fitted.fit.settle(fitted.distrusting(unknowns));
    co_return fitted.ending.verdict.fail(Concern::rival, fault);
  }
  // Fitted fibres have had their chance to explain the bearings.
  if (std::ranges::none_of(unknowns, &fit::Unknown::is_fibre))
    co_await try_anisotropy(fitted, unknowns);
}

}  // namespace adhex::driver
