#include "fit/pooling.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "fit/objective.hpp"

namespace adhex::fit {

namespace {

class Mean {
 public:
  void add(double value) {
    sum_ += value;
    ++count_;
  }
  void add_square(std::optional<double> value) {
    if (value) add(*value * *value);
  }
  double value() const { return count_ > 0 ? sum_ / count_ : 0; }
  std::optional<double> root() const {
    return count_ > 0 ? std::optional(std::sqrt(value())) : std::nullopt;
  }

 private:
  double sum_ = 0;
  int count_ = 0;
};

std::optional<double> pooled_rms(std::span<const BeatState> beats,
                                 std::optional<double> BeatOutcome::*rms) {
  Mean square;
  for (const BeatState& beat : beats) square.add_square(beat.outcome.*rms);
  return square.root();
}

void add_misfits(std::span<const BeatState> beats, Evaluated& result) {
  double as_before = 0;
  for (const BeatState& beat : beats) {
    result.misfit += beat.outcome.misfit;
    result.of_unreached.misfit += beat.of_unreached.misfit;
    as_before += beat.misfit_as_before.value_or(beat.outcome.misfit);
  }
  const auto changed = [](const BeatState& beat) { return beat.misfit_as_before.has_value(); };
  if (std::ranges::any_of(beats, changed)) result.misfit_as_before = as_before;
}

/// They are pooled as the residuals are whose part they are.
void add_unreached_squares(std::span<const BeatState> beats, UnreachedPart& part) {
  Mean square;
  Mean later;
  for (const BeatState& beat : beats) {
    if (beat.weight != 0) square.add(beat.of_unreached.square);
    if (beat.repolarisation_weight != 0) later.add(beat.of_unreached.repolarisation_square);
  }
  part.square = square.value();
  part.repolarisation_square = later.value();
}

/// The mean of beats of n_1, ..., n_k points is as noisy as that of k^2 / sum(1 / n) points.
void add_points(std::span<const BeatState> beats, Evaluated& result) {
  Mean spread;
  double inverses = 0;
  double timed = 0;
  for (const BeatState& beat : beats) {
    const std::optional<Findings>& found = beat.outcome.findings;
    if (!found || found->points == 0) continue;
    spread.add_square(found->spread);
    inverses += 1 / found->points;
    ++timed;
    const double by_chance = 2 / std::sqrt(found->points);
    result.correlation = std::max(result.correlation, found->correlation.value_or(0) - by_chance);
    result.has_unexplained_patch = result.has_unexplained_patch || !found->unexplained.empty();
  }
  result.spread = spread.root().value_or(0);
  if (timed > 0) result.count = timed * timed / inverses;
}

/// How many neighbouring residuals of a waveform are worth one that is independent.
double steps_alike(const WaveformFindings& found) {
  const double correlation = std::clamp(found.correlation.value_or(0), 0.0, 0.9999);
  return std::sqrt(1 + std::numbers::pi * correlation / (1 - correlation));
}

/// The beats' noises are independent, so their pulls add up as squares. Noise that is smooth over
/// several steps pulls as much as fewer, independent values would.
void add_waveform_pulls(const model::Problem& problem, std::span<const BeatState> beats,
                        Evaluated& result) {
  double on_size = 0;
  double on_speed = 0;
  const auto add = [&](double weight, std::optional<double> rms, double squares,
                       const WaveformFindings& found) {
    if (found.values == 0 || !(squares > 0)) return;
    const double noise = weight * std::max(rms.value_or(0), least_trace_residual);
    const double variance = noise * noise * steps_alike(found) / found.values;
    on_size += variance;
    on_speed += variance * found.stretch / squares;
  };
  for (std::size_t number = 0; number < beats.size(); ++number) {
    const BeatState& beat = beats[number];
    const model::Beat& given = problem.beats[number];
    const std::optional<Findings>& found = beat.outcome.findings;
    if (!found) continue;
    add(given.trace_weight, beat.outcome.trace_rms, beat.trace_weight, found->traces());
    if (given.signals)
      add(given.signals->weight, beat.outcome.signal_rms, beat.signal_weight, found->signals);
    result.independent_signal_values += found->signals.values / steps_alike(found->signals);
  }
  result.pull_on_size = std::sqrt(on_size);
  result.pull_on_speed = std::sqrt(on_speed);
}

}  // namespace

std::optional<RepolarisationMisfit> pooled_repolarisation(const model::Problem& problem,
                                                          std::span<const BeatState> beats) {
  RepolarisationMisfit pooled;
  Mean fitted;
  Mean held_out;
  Mean usual;
  double variance = 0;
  for (std::size_t number = 0; number < beats.size(); ++number) {
    const std::optional<RepolarisationOutcome>& found = beats[number].outcome.repolarisation;
    if (!found || !found->findings || !found->rms) continue;
    const double weight = problem.beats[number].repolarisation.value().weight;
    fitted.add_square(found->rms);
    held_out.add_square(found->held_out_rms);
    usual.add(found->usual);
    variance += weight * weight / std::max(found->findings->points, 1.0);
  }
  if (variance == 0) return std::nullopt;
  pooled.rms = fitted.root().value_or(0);
  pooled.held_out_rms = held_out.root();
  pooled.pull = std::sqrt(variance);
  pooled.usual = usual.value();
  return pooled;
}

Front front_of(const model::Problem& problem, int beat, const BeatOutcome& outcome) {
  using State = Front::State;
  constexpr double unexplained = 0.9;  // Traces that stay at 0 leave a relative residual of 1.
  const State state = outcome.late > 0 ? State::travelling : State::ended;
  if (problem.beats[beat].of_times() != model::Observation::none)
    return {1 - outcome.unreached, state};
  double cells = 0;
  for (const model::BlockInfo& block : problem.blocks) cells += static_cast<double>(block.cells);
  return {
      1 - static_cast<double>(outcome.unactivated) / cells,
      !outcome.signal_rms && outcome.trace_rms.value_or(0) < unexplained ? State::optional : state};
}

Evaluated evaluated(const model::Problem& problem, std::span<const BeatState> beats) {
  Evaluated result = pooled(beats);
  for (int beat = 0; beat < std::ssize(beats); ++beat)
    result.fronts.push_back(front_of(problem, beat, beats[beat].outcome));
  for (const BeatState& beat : beats)
    result.fronts.insert(result.fronts.end(), beat.sites.begin(), beat.sites.end());
  for (int beat = 0; beat < std::ssize(beats); ++beat) {
    const BeatOutcome& own = beats[beat].outcome;
    if (own.signal_rms)
      result.recorders.push_back({beat, own.signal_offset, own.signal_filter, own.chest_gain});
  }
  add_waveform_pulls(problem, beats, result);
  result.repolarisation = pooled_repolarisation(problem, beats);
  const auto has_times = [](const BeatState& beat) { return beat.weight > 0; };
  if (result.repolarisation && std::ranges::none_of(beats, has_times)) {
    result.rms = result.repolarisation->rms;
    result.held_out_rms = result.repolarisation->held_out_rms;
  }
  return result;
}

Evaluated pooled(std::span<const BeatState> beats) {
  Mean square;
  Mean unreached;
  for (const BeatState& beat : beats) {
    if (beat.weight == 0) continue;
    square.add_square(beat.outcome.rms);
    unreached.add(beat.unreached_weight / beat.weight);
  }
  Evaluated result{.held_out_rms = pooled_rms(beats, &BeatOutcome::held_out_rms),
                   .unreached = unreached.value(),
                   .trace_rms = pooled_rms(beats, &BeatOutcome::trace_rms),
                   .held_out_trace_rms = pooled_rms(beats, &BeatOutcome::held_out_trace_rms),
                   .signal_rms = pooled_rms(beats, &BeatOutcome::signal_rms),
                   .held_out_signal_rms = pooled_rms(beats, &BeatOutcome::held_out_signal_rms)};
  result.rms = square.root().value_or(result.trace_rms.value_or(result.signal_rms.value_or(0)));
  if (!square.root())
    result.held_out_rms = result.trace_rms ? result.held_out_trace_rms : result.held_out_signal_rms;
  add_misfits(beats, result);
  add_unreached_squares(beats, result.of_unreached);
  add_points(beats, result);
  return result;
}

}  // namespace adhex::fit
