#include "driver/phases/fitted.hpp"

#include <algorithm>
#include <ranges>

#include "fit/lbfgs.hpp"
#include "model/observables/names.hpp"
#include "model/observables/observable.hpp"
#include "model/readout.hpp"

namespace adhex::driver {

Start Fitted::start() const {
  return {ending.history.empty() ? fit::InsideBeats() : ending.history.back().inside,
          ending.reading};
}

Values Fitted::sources() const {
  return ending.history.empty() ? fit::first_sources(settings) : ending.history.back().sources;
}

bool Fitted::is_heart() const {
  return equation_of(problem).info().readout != model::ReadoutKind::traces;
}

int Fitted::iterations() const {
  return ending.earlier_iterations + std::max(static_cast<int>(ending.history.size()) - 1, 0);
}

bool Fitted::is_first_look() const {
  const fit::Reason::Kind reason = ending.verdict.reason.kind;
  const bool is_at_limit =
      iterations() >= settings.iterations && reason != fit::Reason::Kind::minimum;
  return iterations() < fit::fewest_iterations &&
         (reason == fit::Reason::Kind::request || is_at_limit);
}

fit::Handover Fitted::handover() const {
  const bool was_cut = is_first_look() || ending.verdict.reason.kind == fit::Reason::Kind::request;
  return {was_cut ? iterations() : std::max(settings.iterations, fit::fewest_iterations),
          ending.was_held_back, probes().count, probes().coarse};
}

fit::Probes Fitted::probes() const {
  const fit::Probes own = fit::probes_for(ending.history);
  if (!settings.continuation) return own;
  const fit::Handover& earlier = settings.continuation->earlier;
  const bool suits = earlier.has_coarse_probes ? settings.coarse.has_value() : !own.coarse;
  return suits && earlier.probes >= own.count
             ? fit::Probes{earlier.probes, earlier.has_coarse_probes}
             : own;
}

bool Fitted::has_too_few_points() const {
  return is_heart() && settings.regions > 0 && freedom().placed < freedom().unknowns;
}

fit::Trust Fitted::trust(const Grid& grid) const {
  const std::vector<Recording> recorded = recordings();
  std::map<std::string, fit::Phase> phases;
  for (const fit::Unknown& unknown : settings.unknowns)
    phases[unknown.name] = is_heart() ? phase_of(unknown, recorded) : fit::Phase::front;
  return {settings, grid, ending.radius, fit::probe_size(problem), phases};
}

void Fitted::bring_back() const {
  for (const std::string& name : fit.fitted_registers())
    fit.ops.emplace_back(sweep::Copy{sweep::fitted_name(name), name});
  add_sources(fit.ops);
}

void Fitted::add_sources(Ops& ops) const {
  std::vector<fit::FieldOp> writes;
  fit::add_sources(sources(), writes);
  ops.insert(ops.end(), writes.begin(), writes.end());
}

sweep::Rerecord Fitted::rerecording(int beat, const std::string& draw) const {
  const model::Beat& given = problem.beats[beat];
  const BeatOutcome& outcome = ending.beats[beat].outcome;
  const std::string name = fmt::format("rerecorded.{}", beat);
  const model::ByOutput<const char*> parts{".times", ".traces", ".signals", ".repolarisation"};
  sweep::Rerecord op{beat,
                     Digest::key(draw + name),
                     {outcome.offset - given.clock, {1, outcome.gain, outcome.signal_gain}}};
  op.alignment.signal_offset = outcome.signal_offset;
  op.alignment.chest_gain = outcome.chest_gain.value_or(1);
  op.alignment.signal_filter = outcome.signal_filter;
  for (const model::Observable& output : observables_of(given)) {
    if (output.term(given).observation != model::Observation::none)
      op.into[output.kind()] = name + parts[output.kind()];
  }
  return op;
}

sweep::Weigh Fitted::weighing(const Recording& of, const std::string& into) const {
  const double offset = ending.beats[of.beat].outcome.offset - problem.beats[of.beat].clock;
  return {{of.beat, offset, of.weight, fit::points_of_kind(ending.set_aside[of.beat], of.kind)},
          into,
          of.kind};
}

void Fitted::add_trust_only_in(const std::string& name, Ops& ops) const {
  for (const std::string& trust : fit::trust_names(settings))
    ops.emplace_back(fit::Pair{trust, fit::Pair::product, trust, name});
  ops.emplace_back(fit::Drop{{name}});
}

Ops Fitted::distrusting(const std::vector<fit::Unknown>& unknowns, double left) const {
  Ops ops;
  for (const fit::Unknown& unknown : unknowns) {
    const std::string own = fit::trust_name_of(settings, unknown);
    ops.insert(ops.end(), {fit::Combine{own, {{left, own}}},
                           fit::Pair{fit::trust_name, fit::Pair::least, fit::trust_name, own}});
  }
  return ops;
}

Routine Fitted::sum_over_regions(std::string name, Ops& ops) const {
  ops.emplace_back(fit::SumRegions{name, settings.regions});
  Values sums;
  co_await fit.add_up(std::exchange(ops, {}), sums);
  fit::FillRegions fill{name};
  for (std::size_t i = 0; i < sums.size(); i += 2) fill.values.push_back(sums[i]);
  ops.emplace_back(std::move(fill));
}

/// Each time belongs to the sample that is nearest.
Routine Fitted::find_recorded_spans(int beat, std::map<int, Values>& spans,
                                    std::map<int, double>* shares) const {
  const model::Signals& signals = problem.signals.value();
  const fit::ListKnown listing{model::observed_signals_name(beat),
                               static_cast<int>(signals.leads.size()),
                               signals.samples_before(problem.steps)};
  Ops ops{listing};
  Values words;
  co_await fit.add_up(std::move(ops), words);
  const model::Beat& given = problem.beats[beat];
  const double offset = ending.beats[beat].outcome.signal_offset;
  std::map<int, std::vector<int>> leads_of;
  for (int lead = 0; lead < listing.rows; ++lead) {
    if (is_row_held_out(given, lead, listing.rows, given.signals.value())) continue;
    const std::vector<model::Lead::Part>& parts = signals.leads[lead].parts;
    double squares = 0;
    for (const auto& [electrode, weight] : parts) {
      leads_of[electrode].push_back(lead);
      squares += weight * weight;
    }
    const auto has_value = [&](int sample) { return listing.is_known(words, lead, sample); };
    if (!shares || squares == 0 ||
        std::ranges::none_of(std::views::iota(0, listing.columns), has_value))
      continue;
    for (const auto& [electrode, weight] : parts) (*shares)[electrode] += weight * weight / squares;
  }
  for (const auto& [electrode, leads] : leads_of) {
    bool was_known = false;
    for (int sample = 0; sample < listing.columns; sample += signals.thinning) {
      const bool is_known = std::ranges::any_of(
          leads, [&](int lead) { return listing.is_known(words, lead, sample); });
      if (std::exchange(was_known, is_known) != is_known)
        spans[electrode].push_back((sample - 0.5 * signals.thinning) * signals.stride * problem.dt -
                                   offset);
    }
  }
}

}  // namespace adhex::driver
