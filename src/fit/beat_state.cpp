#include "fit/beat_state.hpp"

#include <cmath>

#include "fit/set_aside.hpp"
#include "model/observables/observable.hpp"

namespace adhex::fit {
namespace {

/// As if the term were the beat's only one, and had no weight.
BeatState state_of_term(const model::Term& term, const model::LossSums& sums) {
  BeatState state{.outcome = {.misfit = misfit_of(term, sums)},
                  .weight = sums.weight.value(),
                  .held_out_weight = sums.held_out_weight.value(),
                  .unreached_weight = sums.unreached_weight.value()};
  BeatOutcome& outcome = state.outcome;
  if (term.observation != model::Observation::cotangent && state.weight > 0) {
    outcome.unreached = state.unreached_weight / state.weight;
    outcome.rms = std::sqrt(2 * outcome.misfit);
  }
  if (state.held_out_weight > 0)
    outcome.held_out_rms = std::sqrt(sums.held_out_square.value() / state.held_out_weight);
  return state;
}

double unreached_mean_square(const model::LossSums& sums) {
  const double weight = sums.weight.value();
  return weight > 0 ? sums.unreached_square.value() / weight : 0;
}

UnreachedPart unreached_part(const model::Beat& beat, const model::BeatSums& sums) {
  const double square = unreached_mean_square(sums.times);
  const double later = unreached_mean_square(sums.repolarisation);
  const double weight = beat.repolarisation.value_or(model::Repolarisation()).weight;
  return {(square + weight * later) / 2, square, later};
}

}  // namespace

OffsetGap offset_gap(const model::Beat& beat, const model::BeatSums& sums, double offset) {
  if (!beat.parts_offsets()) return {};
  const double shift = offset - beat.recording.value().unreached_offset;
  const auto gain = [&](const model::LossSums& of) {
    const double weight = of.unreached_weight.value();
    if (weight <= 0) return 0.0;
    return shift * (of.unreached_residual.value() + shift * weight / 2) / of.weight.value();
  };
  const double of_later = beat.shifts_repolarisation() ? beat.repolarisation.value().weight : 0;
  return {offset, gain(sums.times) + of_later * gain(sums.repolarisation)};
}

BeatState beat_state(const model::Beat& beat, const model::BeatSums& sums,
                     const model::Alignment& alignment) {
  model::ByOutput<BeatState> terms;
  double misfit = 0;
  for (const model::Observable& output : observables_of(beat)) {
    terms[output.kind()] = state_of_term(output.term(beat), sums[output.kind()]);
    misfit += output.term(beat).weight * terms[output.kind()].outcome.misfit;
  }
  BeatState state = beat.timed() ? terms.times : terms.traces;
  BeatOutcome& outcome = state.outcome;
  outcome.misfit = misfit;
  state.of_unreached = unreached_part(beat, sums);
  state.offset_gap = offset_gap(beat, sums, alignment.offset);
  outcome.offset = beat.clock + alignment.offset;
  outcome.unactivated = static_cast<std::uint64_t>(sums.times.never.value());
  outcome.late = static_cast<std::uint64_t>(sums.times.late.value());

  state.trace_weight = terms.traces.weight;
  outcome.gain = alignment.gains.traces;
  if (beat.of_traces() == model::Observation::traces) outcome.trace_rms = terms.traces.outcome.rms;
  outcome.held_out_trace_rms = terms.traces.outcome.held_out_rms;

  state.signal_weight = terms.signals.weight;
  outcome.signal_offset = sums.signals.offset.value();
  outcome.signal_filter = alignment.signal_filter.value();
  if (beat.signals && !beat.signals->chest_leads.empty()) outcome.chest_gain = alignment.chest_gain;
  outcome.signal_gain = alignment.gains.signals;
  if (beat.has_recorded_signals()) outcome.signal_rms = terms.signals.outcome.rms;
  outcome.held_out_signal_rms = terms.signals.outcome.held_out_rms;
  if (!beat.repolarisation) return state;

  RepolarisationOutcome& found = outcome.repolarisation.emplace();
  found.unrepolarised = static_cast<std::uint64_t>(sums.repolarisation.never.value());
  const BeatState& term = terms.repolarisation;
  if (!beat.has_recorded_repolarisation() || term.weight <= 0) return state;
  state.repolarisation_weight = term.weight;
  found.rms = term.outcome.rms;
  found.held_out_rms = term.outcome.held_out_rms;
  found.unreached = term.outcome.unreached;
  found.usual = std::sqrt(sums.repolarisation.simulated_square.value() / term.weight);
  return state;
}

PointList points_set_aside(const BeatState& beat) {
  const RepolarisationOutcome later = beat.outcome.repolarisation.value_or(RepolarisationOutcome());
  return joined_points(beat.outcome.findings.value_or(Findings()).left_out(),
                       later.findings.value_or(Findings()).left_out());
}

}  // namespace adhex::fit
