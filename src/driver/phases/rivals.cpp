// Causes other than the tissue, which a fit takes up in its fields and so hides from the residuals.
// Each is tried on the fitted result, without a further run. If it explains more than the fields
// do, those that set the speed have no trust.
#include <algorithm>
#include <cmath>

#include "driver/phases/checks.hpp"
#include "fit/bearings.hpp"
#include "fit/low_pass.hpp"
#include "fit/signatures.hpp"
#include "model/observables/names.hpp"

namespace adhex::driver {
namespace {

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

/// This and the next write the verdict's sentences, if their rival explains more than the fields
/// do. Fitted fibres have had their chance to explain the bearings. See fit/bearings.hpp.
Routine try_anisotropy(const Fitted& fitted, std::string& fault) {
  const std::vector<fit::Unknown> unknowns = fitted.trust().unknowns_of(fit::Phase::front);
  if (std::ranges::any_of(unknowns, &fit::Unknown::is_fibre)) co_return;
  for (const fit::Unknown& unknown : unknowns) {
    if (!sets_speed(unknown)) continue;
    fit::SumBearings op{.field = unknown.targets.front(),
                        .fibres = fields_of_fibres(fitted.problem),
                        .bin = fit::bearing_bin(fitted.problem.grid, fitted.ending.radius)};
    Values total;
    for (int beat = 0; beat < std::ssize(fitted.problem.beats); ++beat) {
      if (!fitted.problem.beats[beat].timed()) continue;
      op.times = model::activation_name(beat);
      Ops ops{op};
      Values sums;
      co_await fitted.fit.add_up(std::move(ops), sums);
      total.resize(sums.size());
      std::ranges::transform(total, sums, total.begin(), std::plus());
    }
    if (total.empty()) co_return;
    const fit::RivalTensor rival =
        fit::rival_tensor(total, fitted.problem.grid, fitted.ending.radius);
    if (!rival.explains_the_field()) continue;
    fault = fmt::format(
        "The fitted {} follows the direction of the fronts, by {:.0f}% RMS. Flatter tissue with "
        "another anisotropy explains that as well, and would predict other beats differently, so "
        "the speed has no trust. Give the true fibres and ratio of sigma_l to sigma_t, or fit "
        "\"fibres\", sigma_l and sigma_t to beats from several directions.",
        unknown.name, 100 * rival.spread);
    co_return;
  }
}

/// See fit/low_pass.hpp.
Routine try_filter(const Fitted& fitted, int beat, std::string& fault) {
  const model::Signals& signals = fitted.problem.signals.value();
  const model::Beat& given = fitted.problem.beats[beat];
  const BeatOutcome& outcome = fitted.ending.beats[beat].outcome;
  const double interval = signals.stride * fitted.problem.dt;
  fit::TryFilters op{.simulated = sweep::fitted_name(model::signals_name(beat)),
                     .recorded = model::observed_signals_name(beat),
                     .gain = outcome.signal_gain,
                     .columns = signals.samples_before(fitted.problem.steps),
                     .delay = outcome.signal_offset / interval,
                     .smoothing = given.signals.value().smoothing.value_or(0) / interval,
                     .widths = fit::filter_widths(interval)};
  for (int lead = 0; lead < std::ssize(signals.leads); ++lead) {
    if (!is_row_held_out(given, lead, signals.leads.size(), given.signals.value()))
      op.rows.push_back(lead);
  }
  Ops ops{op};
  Values sums;
  co_await fitted.fit.add_up(std::move(ops), sums);
  const std::optional<fit::LowPass> filter = fit::low_pass_of(op, sums, interval);
  if (!filter) co_return;
  // Signals that weigh less than one of the other recorded points have moved no field.
  const double rms = outcome.signal_rms.value_or(0);
  const double saved = filter->saved * given.signals.value().weight * rms * rms / 2;
  if (saved * fitted.freedom().points < fitted.misfit() / 2) co_return;
  fault = fmt::format(
      "The signals of beat {} seem to be filtered: they lack what the simulation has above {:.0f} "
      "Hz. The fit makes up for that with false tissue, so the speed has no trust. Export the "
      "recording without its low-pass filter, or with one at 200 Hz or more.",
      beat, filter->cutoff);
}

}  // namespace

Routine try_rivals(const Fitted& fitted) {
  std::vector<fit::Unknown> unknowns = fitted.trust().unknowns_of(fit::Phase::front);
  std::erase_if(unknowns, std::not_fn(sets_speed));
  if (!fitted.is_heart() || unknowns.empty() || fitted.ending.has_weak_site) co_return;
  std::string fault;
  for (int beat = 0; beat < std::ssize(fitted.problem.beats) && fault.empty(); ++beat) {
    if (fitted.problem.beats[beat].has_recorded_signals()) co_await try_filter(fitted, beat, fault);
  }
  if (fault.empty()) co_await try_anisotropy(fitted, fault);
  if (fault.empty()) co_return;
  co_await fitted.fit.settle(fitted.distrusting(unknowns));
  fitted.ending.verdict.fail(Concern::rival, fault);
}

}  // namespace adhex::driver
