// What the sums of a Measure say of a beat's offset and gain.
#pragma once

#include <span>

#include "sweep/ops.hpp"

namespace adhex::driver {

inline std::span<const ExactSum> sums_of(const sweep::Totals& measured, int team) {
  return std::span(measured.sums).subspan(team * sweep::Measure::sums, sweep::Measure::sums);
}

inline double given_offset(const model::Beat& beat) {
  return beat.fit_offset || beat.observation == model::Observation::cotangent ? 0 : beat.offset;
}

/// `sums` are those with the given_offset().
inline double final_offset(const model::Beat& beat, std::span<const ExactSum> sums) {
  const double weight = sums[model::sum_weight].value();
  if (!beat.fit_offset || weight <= 0) return given_offset(beat);
  return -sums[model::sum_residual].value() / weight;
}

inline double final_gain(const model::Beat& beat, std::span<const ExactSum> sums) {
  return model::gain_of(beat, sums.subspan(model::loss_sums));
}

}  // namespace adhex::driver
