// What the sums of a Measure say of a beat's offset and gains.
#pragma once

#include <cmath>
#include <span>

#include "model/observables/observable.hpp"
#include "sweep/ops.hpp"

namespace adhex::driver {

using model::BeatSums;

inline BeatSums sums_of(const sweep::Totals& measured, int team) {
  return BeatSums::from(std::span(measured.sums).subspan(team * BeatSums::count));
}

/// Offsets count from Beat::clock, but for that of a BeatOutcome.
inline double given_offset(const model::Beat& beat) {
  const bool shifts_nothing =
      beat.observation == model::Observation::cotangent && !beat.shifts_repolarisation();
  return beat.fit_offset || shifts_nothing ? 0 : beat.offset - beat.clock;
}

/// The first two derivatives of a beat's misfit by its offset.
struct OffsetSlopes {
  double first = 0;
  double second = 0;
};

/// Of the weight: that which a fitted offset moves.
inline double shifted_share(const model::Beat& beat, const model::LossSums& sums) {
  const double weight = sums.weight.value();
  return beat.parts_offsets() ? (weight - sums.unreached_weight.value()) / weight : 1;
}

inline OffsetSlopes offset_slopes(const model::Beat& beat, const BeatSums& sums) {
  OffsetSlopes slopes;
  const auto add = [&](const model::LossSums& of, double term_weight) {
    const double weight = of.weight.value();
    if (weight <= 0) return;
    slopes.first += term_weight * (of.residual.value() / weight);
    slopes.second += term_weight * shifted_share(beat, of);
  };
  if (beat.observation != model::Observation::cotangent) add(sums.times, 1);
  if (beat.shifts_repolarisation()) add(sums.repolarisation, beat.repolarisation.value().weight);
  return slopes;
}

/// `sums` are those with the given_offset().
inline double final_offset(const model::Beat& beat, const BeatSums& sums) {
  const auto [first, second] = offset_slopes(beat, sums);
  if (beat.fit_offset && second > 0) return -first / second;
  return beat.parts_offsets() ? beat.recording.value().unreached_offset : given_offset(beat);
}

/// The RMS residual of the times with the final_offset(), from the same sums. NaN without any.
inline double final_residual(const model::Beat& beat, const BeatSums& sums) {
  const double shift = final_offset(beat, sums) - given_offset(beat);
  return std::sqrt(sums.times.square.value() / sums.times.weight.value() -
                   shift * shift * shifted_share(beat, sums.times));
}

/// The 2-norm of the loss's derivative by the recorded times that a front has reached, with the
/// final_offset(). It is 0 if the offset takes so much off that the rest has no digits.
inline double final_pull(const model::Beat& beat, const BeatSums& sums) {
  const model::LossSums& times = sums.times;
  const double shift = final_offset(beat, sums) - given_offset(beat);
  const double unshifted = times.pull_square.value();
  const double square =
      unshifted + shift * (2 * times.pull_residual.value() + shift * times.pull_weight.value());
  if (!std::isnormal(square) || square < 0x1p-40 * unshifted) return 0;
  return std::sqrt(square) / times.weight.value();
}

/// What a fit allows itself in comparing signals, beyond what the job says.
struct Leeway {
  double least_smoothing = 0;  ///< As in an Alignment.
  bool frees_offsets = false;  ///< Whether those that are in doubt are fitted.
  /// With one form, the filters that are in doubt are fitted too.
  model::FilterForms filter_forms = model::FilterForms::all;
  ADHEX_FIELDS(least_smoothing, frees_offsets, filter_forms)
};

inline bool fits_signal_filter(const model::Beat& beat, const Leeway& leeway) {
  const model::OpenFilter open = beat.signals ? beat.signals->open_filter : model::OpenFilter();
  return open.any() && (!open.in_doubt || leeway.filter_forms != model::FilterForms::all);
}

/// Smoothed signals show little of a filter but its delay. With the offset held, a search would
/// take a causal filter for the sake of that, and keep it.
inline bool fits_signal_offset(const model::Beat& beat, const Leeway& leeway) {
  using Offset = model::Term::Offset;
  if (leeway.least_smoothing > 0 && fits_signal_filter(beat, leeway)) return true;
  const Offset rule = beat.signals ? beat.signals->offset_rule : Offset::given;
  return rule == Offset::fitted || (rule == Offset::doubted && leeway.frees_offsets);
}

/// That of a beat's first Measure.
inline model::Alignment given_alignment(const model::Beat& beat, const Leeway& leeway) {
  model::Alignment given{.offset = given_offset(beat), .least_smoothing = leeway.least_smoothing};
  if (beat.signals) given.signal_offset = beat.signals->offset;
  if (fits_signal_offset(beat, leeway)) given.signal_offset.reset();
  if (beat.signals) given.signal_filter = beat.signals->filter;
  if (fits_signal_filter(beat, leeway)) given.signal_filter.reset();
  if (beat.signals && !beat.signals->chest_leads.empty()) given.chest_gain.reset();
  given.filter_forms = leeway.filter_forms;
  for (const model::Observable& output : observables_of(beat))
    given.gains[output.kind()] = output.term(beat).gain;
  return given;
}

/// With all that the beat fits, from the sums of that Measure.
inline model::Alignment final_alignment(const model::Beat& beat, const BeatSums& sums,
                                        const Leeway& leeway) {
  model::Alignment best{.offset = final_offset(beat, sums),
                        .least_smoothing = leeway.least_smoothing,
                        .signal_offset = sums.signals.offset.value()};
  if (const double chest_gain = sums.signals.chest_gain.value(); chest_gain > 0)
    best.chest_gain = chest_gain;
  if (beat.signals) best.signal_filter = sums.signals.filter_like(beat.signals->filter);
  for (const model::Observable& output : observables_of(beat))
    best.gains[output.kind()] = gain_of(output.term(beat), sums[output.kind()]);
  return best;
}

/// Whether their sums may differ.
inline bool fits_alignment(const model::Beat& beat) {
  const auto fits_gain = [&](const model::Observable& of) { return of.term(beat).fit_gain; };
  return beat.fit_offset || std::ranges::any_of(observables_of(beat), fits_gain);
}

}  // namespace adhex::driver
