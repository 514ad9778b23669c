// What the sums of a Measure say of a beat's offset and gain.
#pragma once

#include <cmath>
#include <span>

#include "sweep/ops.hpp"

namespace adhex::driver {

inline std::span<const ExactSum> sums_of(const sweep::Totals& measured, int team) {
  return std::span(measured.sums).subspan(team * sweep::Measure::sums, sweep::Measure::sums);
}

/// Offsets count from Beat::clock, but for that of a BeatOutcome.
inline double given_offset(const model::Beat& beat) {
  if (beat.fit_offset || beat.observation == model::Observation::cotangent) return 0;
  return beat.offset - beat.clock;
}

/// `sums` are those with the given_offset().
inline double final_offset(const model::Beat& beat, std::span<const ExactSum> sums) {
  const double weight = sums[model::sum_weight].value();
  if (!beat.fit_offset || weight <= 0) return given_offset(beat);
  return -sums[model::sum_residual].value() / weight;
}

/// The RMS residual of the times with the final_offset(), from the same sums. NaN without any.
inline double final_residual(const model::Beat& beat, std::span<const ExactSum> sums) {
  const double shift = final_offset(beat, sums) - given_offset(beat);
  return std::sqrt(sums[model::sum_square].value() / sums[model::sum_weight].value() -
                   shift * shift);
}

/// The 2-norm of the loss's derivative by the recorded times that a front has reached, with the
/// final_offset(). It is 0 if the offset takes so much off that the rest has no digits.
inline double final_pull(const model::Beat& beat, std::span<const ExactSum> sums) {
  const double shift = final_offset(beat, sums) - given_offset(beat);
  const double unshifted = sums[model::sum_pull_square].value();
  const double square = unshifted + shift * (2 * sums[model::sum_pull_residual].value() +
                                             shift * sums[model::sum_pull_weight].value());
  if (!std::isnormal(square) || square < 0x1p-40 * unshifted) return 0;
  return std::sqrt(square) / sums[model::sum_weight].value();
}

inline double final_gain(const model::Beat& beat, std::span<const ExactSum> sums) {
  return model::gain_of(beat, sums.subspan(model::loss_sums));
}

}  // namespace adhex::driver
