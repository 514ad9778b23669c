// Causes other than the tissue, which a fit takes up in its fields and so hides from the residuals.
// Each is tried on the fitted result, without a further run. If it explains more than the fields
// do, those that set the speed have no trust.
#include <algorithm>
#include <cmath>

#include "driver/freedom.hpp"
#include "driver/program.hpp"
#include "driver/verdict.hpp"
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

}  // namespace

/// Fitted fibres have had their chance to explain the bearings. See fit/bearings.hpp.
Routine Program::try_anisotropy(std::string& fault) {
  const std::vector<fit::Unknown> unknowns = trust().unknowns_of(fit::Phase::front);
  if (std::ranges::any_of(unknowns, &fit::Unknown::is_fibre)) co_return;
  for (const fit::Unknown& unknown : unknowns) {
    if (!sets_speed(unknown)) continue;
    fit::SumBearings op{.field = unknown.targets.front(),
                        .fibres = fields_of_fibres(problem_),
                        .bin = fit::bearing_bin(problem_.grid, ending().radius)};
    Values total;
    for (int beat = 0; beat < std::ssize(problem_.beats); ++beat) {
      if (!problem_.beats[beat].timed()) continue;
      op.times = model::activation_name(beat);
      Ops ops{op};
      Values sums;
      co_await add_up(std::move(ops), sums);
      total.resize(sums.size());
      std::ranges::transform(total, sums, total.begin(), std::plus());
    }
    if (total.empty()) co_return;
    const fit::RivalTensor rival = fit::rival_tensor(total, problem_.grid, ending().radius);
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
Routine Program::try_filter(int beat, std::string& fault) {
  co_await substitute(Ops(), {});  // The probes have left their own recordings.
  const model::Signals& signals = problem_.signals.value();
  const model::Beat& given = problem_.beats[beat];
  const BeatOutcome& fitted = ending().beats[beat].outcome;
  const double interval = signals.stride * problem_.dt;
  fit::TryFilters op{.simulated = sweep::fitted_name(model::signals_name(beat)),
                     .recorded = model::observed_signals_name(beat),
                     .gain = fitted.signal_gain,
                     .columns = signals.samples_before(problem_.steps),
                     .delay = fitted.signal_offset / interval,
                     .smoothing = given.signals.value().smoothing.value_or(0) / interval,
                     .widths = fit::filter_widths(interval)};
  for (int lead = 0; lead < std::ssize(signals.leads); ++lead) {
    if (!is_row_held_out(given, lead, signals.leads.size(), given.signals.value()))
      op.rows.push_back(lead);
  }
  Ops ops{op};
  Values sums;
  co_await add_up(std::move(ops), sums);
  const std::optional<fit::LowPass> filter = fit::low_pass_of(op, sums, interval);
  if (!filter) co_return;
  // Signals that weigh less than one of the other recorded points have moved no field.
  const double rms = fitted.signal_rms.value_or(0);
  const double saved = filter->saved * given.signals.value().weight * rms * rms / 2;
  if (saved * freedom_of(problem_, started_settings(), ending().beats).points < misfit() / 2)
    co_return;
  fault = fmt::format(
      "The signals of beat {} seem to be filtered: they lack what the simulation has above {:.0f} "
      "Hz. The fit makes up for that with false tissue, so the speed has no trust. Export the "
      "recording without its low-pass filter, or with one at 200 Hz or more.",
      beat, filter->cutoff);
}

Routine Program::try_rivals() {
  const fit::Settings& settings = assignment_.job.fit;
  std::vector<fit::Unknown> unknowns = trust().unknowns_of(fit::Phase::front);
  std::erase_if(unknowns, std::not_fn(sets_speed));
  if (!is_heart() || unknowns.empty() || ending().has_weak_site) co_return;
  std::string fault;
  for (int beat = 0; beat < std::ssize(problem_.beats) && fault.empty(); ++beat) {
    if (problem_.beats[beat].has_recorded_signals()) co_await try_filter(beat, fault);
  }
  if (fault.empty()) co_await try_anisotropy(fault);
  if (fault.empty()) co_return;
  Ops ops{fit::Combine{fit::trust_name}};
  for (const fit::Unknown& unknown : unknowns)
    ops.emplace_back(fit::Combine{fit::trust_name_of(settings, unknown)});
  Values none;
  co_await add_up(std::move(ops), none);
  ending().verdict = with_fault(ending().verdict, fault);
}

}  // namespace adhex::driver
