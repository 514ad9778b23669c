#include "driver/pooling.hpp"

#include <algorithm>
#include <cmath>

namespace adhex::driver {

using saves::BeatState;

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

void add_misfits(std::span<const BeatState> beats, fit::Evaluated& result) {
  double as_before = 0;
  for (const BeatState& beat : beats) {
    result.misfit += beat.outcome.misfit;
    as_before += beat.misfit_as_before.value_or(beat.outcome.misfit);
  }
  const auto changed = [](const BeatState& beat) { return beat.misfit_as_before.has_value(); };
  if (std::ranges::any_of(beats, changed)) result.misfit_as_before = as_before;
}

/// The mean of beats of n_1, ..., n_k points is as noisy as that of k^2 / sum(1 / n) points.
void add_points(std::span<const BeatState> beats, fit::Evaluated& result) {
  Mean spread;
  double inverses = 0;
  double timed = 0;
  for (const BeatState& beat : beats) {
    const std::optional<fit::Findings>& found = beat.outcome.findings;
    if (!found || found->points == 0) continue;
    spread.add_square(found->spread);
    inverses += 1 / found->points;
    ++timed;
    const double by_chance = 2 / std::sqrt(found->points);
    result.correlation = std::max(result.correlation, found->correlation.value_or(0) - by_chance);
  }
  result.spread = spread.root().value_or(0);
  if (timed > 0) result.count = timed * timed / inverses;
}

}  // namespace

fit::Evaluated pooled(std::span<const BeatState> beats) {
  Mean square;
  Mean unreached;
  for (const BeatState& beat : beats) {
    if (beat.weight == 0) continue;
    square.add_square(beat.outcome.rms);
    unreached.add(beat.unreached_weight / beat.weight);
  }
  fit::Evaluated result{.held_out_rms = pooled_rms(beats, &BeatOutcome::held_out_rms),
                        .unreached = unreached.value(),
                        .trace_rms = pooled_rms(beats, &BeatOutcome::trace_rms),
                        .held_out_trace_rms = pooled_rms(beats, &BeatOutcome::held_out_trace_rms)};
  result.rms = square.root().value_or(result.trace_rms.value_or(0));
  if (!square.root()) result.held_out_rms = result.held_out_trace_rms;
  add_misfits(beats, result);
  add_points(beats, result);
  return result;
}

}  // namespace adhex::driver
