#include "fit/objective.hpp"

#include <algorithm>
#include <cmath>

#include "fit/sweeps.hpp"

namespace adhex::fit {
namespace {

double rms_without(double rms, double square) {
  return square == 0 ? rms : std::sqrt(std::max(rms * rms - square, 0.0));
}

}  // namespace

Extent Extent::take(std::span<const double>& sums) {
  const double cells = sums[SumPlaces::count];
  double variance = sums[SumPlaces::square] / cells;
  for (int axis = 0; axis < 3; ++axis) {
    const double centre = sums[SumPlaces::x + axis] / cells;
    variance -= centre * centre;
  }
  const Extent extent{std::sqrt(std::max(variance, 0.0)), sums[SumPlaces::neighbourhood] / cells};
  sums = sums.subspan(SumPlaces::sums);
  return extent;
}

// Electrodes at one distance from a stimulus have nearly one time, though the front took long.
double Objective::spread(const Evaluated& at) const {
  constexpr double fastest = 4;  // mm/ms
  return std::max(at.spread, extent_.radius / fastest);
}

// The weight from the data is about the pull of pure noise on the largest regions, so no region
// gives way to noise alone. It has no spacing in it. See journal/default-objective.md.
double Objective::pull_of_noise(const Unknown& unknown, const Evaluated& at) const {
  constexpr double trace_share = 0.4;  // See journal/trace-weight.md.
  const double rms = rms_without(at.rms, at.of_unreached.square);
  const double noise = settings_.noise.value_or(std::max(rms, least_noise));
  const double of_times = 0.5 * settings_.timed_beats * noise * spread(at) * extent_.radius /
                          std::sqrt(std::max<double>(at.count, 1));
  if (!settings_.weighs_traces) return of_times;
  // A field that sets no speed, such as a damping, only changes how large the waves are.
  const double on_field = unknown.lift() != 0 ? at.pull_on_speed : at.pull_on_size;
  const double of_traces = trace_share * on_field * extent_.radius;
  const double of_repolarisation = pull_of_repolarisation(unknown, at);
  return std::sqrt(of_times * of_times + of_traces * of_traces +
                   of_repolarisation * of_repolarisation);
}

// A field that sets the speed moves repolarisation as it moves activation. Any other is taken to
// scale the durations.
double Objective::delay_of_repolarisation(const Unknown& unknown, const Evaluated& at) const {
  const bool sets_speed = unknown.lift() != 0 || unknown.is_fibre();
  return sets_speed ? spread(at) / 2 : at.repolarisation.value().usual;
}

double Objective::pull_of_repolarisation(const Unknown& unknown, const Evaluated& at) const {
  if (!at.repolarisation) return 0;
  const std::optional<double> given = settings_.timed_beats == 0 ? settings_.noise : std::nullopt;
  const double rms = rms_without(at.repolarisation->rms, at.of_unreached.repolarisation_square);
  const double noise = given.value_or(std::max(rms, least_repolarisation_noise));
  return noise * at.repolarisation->pull * delay_of_repolarisation(unknown, at) * extent_.radius;
}

double Objective::weight(const Unknown& unknown, const Evaluated& at) const {
  const double fixed = regulariser_weight(settings_, unknown);
  if (!settings_.automatic || (unknown.is_fibre() && settings_.fibre_weight)) return fixed;
  const double pull = settings_.weight.value_or(pull_of_noise(unknown, at));
  // True fibres turn across every wall, which a stiffer term would straighten.
  return unknown.is_fibre() ? std::clamp(pull, fixed, most_growth * fixed) : pull;
}

Term Objective::term(const Unknown& unknown, const Evaluated& at) const {
  const double cell_weight = weight(unknown, at) / cells_;
  if (!settings_.automatic || unknown.is_fibre()) return {settings_.regulariser, cell_weight};
  return {Regulariser::total_variation, cell_weight, sharp_gradient};
}

void Objective::add_expand(const Unknown& unknown, std::vector<FieldOp>& ops) const {
  if (blurs(unknown)) add_blurred(Deviate{unknown}, ops);
  ops.insert(ops.end(), {Expand{unknown, blurs(unknown)}, drop_smoother()});
}

void Objective::add_differentiate(const Unknown& unknown, const Evaluated& at,
                                  std::vector<FieldOp>& ops) const {
  if (blurs(unknown)) add_blurred(Chain{unknown}, ops);
  ops.insert(ops.end(),
             {Differentiate{unknown, term(unknown, at), blurs(unknown)}, drop_smoother()});
}

/// `source` writes the smoother's u.
void Objective::add_blurred(FieldOp source, std::vector<FieldOp>& ops) const {
  ops.push_back(std::move(source));
  ops.emplace_back(Blur{settings_.blur});
}

// Times go as the conductivity to the power -1/2.
double Objective::whole_curvature(const Evaluated& at) const {
  return settings_.timed_beats * spread(at) * spread(at) / 4;
}

}  // namespace adhex::fit
