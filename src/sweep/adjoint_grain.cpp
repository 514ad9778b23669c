#include "sweep/adjoint_grain.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "model/grain.hpp"
#include "model/guarded.hpp"

namespace adhex::sweep {
namespace {

/// Of the adjoint's scale. Where residuals cancel, a coarser grain shows against the reference.
constexpr double grain_of_scale = 0x1p-56;
/// About as many as an upstroke takes. A seed is the pull times that time over the voltage's range.
constexpr double upstroke_steps = 32;
/// A voltage that has been rounded to rest may be this share of its range away from there.
constexpr double least_departure = 0x1p-58;
/// A gate may depend on the voltage before it has visibly moved. So it is taken to have moved by at
/// least this much of its own size, for each range that the voltage has.
constexpr double least_response = 0x1p-8;
constexpr int widest_weight = 400;

/// Weights rest from the taping of a round until its reversal. So weigh() ends them with their
/// parity, which makes that of the whole 0.
std::int16_t parity_of_weights(const AdjointGrain::Weights& weights) {
  return std::reduce(weights.begin(), weights.end(), std::int16_t{0}, std::bit_xor<std::int16_t>());
}

}  // namespace

AdjointGrain::AdjointGrain(const model::Problem& problem)
    : problem_(problem), equation_(equation_of(problem).info()) {}

void AdjointGrain::set_scale(double scale) {
  const double stored_with = problem_.dt / 8;  // The least of the kernel's Rates.
  const double grain = grain_of_scale * scale * upstroke_steps * problem_.dt * stored_with;
  exponent_ = std::isnormal(grain) ? std::optional(std::ilogb(grain)) : std::nullopt;
}

AdjointGrain::Weights AdjointGrain::weigh(const halo::Payload& state, const RouteOf& route_of,
                                          const Values* departures) const {
  thread_local std::vector<double> of_voltage;  // By tile.
  of_voltage.resize(std::max(of_voltage.size(), state.tiles.mask->lives.size()));
  Weights weights;
  if (departures != nullptr) {
    if (departures->empty()) return weights;
    weights.reserve(departures->size() + 1);
  }
  std::size_t parts = 0;
  for (std::size_t field = 0; field < state.arrays.size(); ++field) {
    const halo::Array& array = state.arrays[field];
    const halo::Route& route = route_of(array);
    const double voltage_range = model::voltage_range(problem_);
    const double initial = equation_.states[field].initial;
    const double response = least_response * std::abs(initial) / voltage_range;
    for (const halo::Route::Runs& part : route.parts()) {
      if (!state.tiles.has(part.tile)) continue;
      ++parts;
      const double least =
          field == 0 ? least_departure * voltage_range : response * of_voltage[part.tile];
      const double departure = departures != nullptr ? departures->at(parts - 1)
                                                     : array.field.departure(route, part, initial);
      const double weight = std::max(departure, least);
      if (field == 0) of_voltage[part.tile] = weight;
      const int exponent = std::isnan(weight) ? widest_weight : std::ilogb(weight);
      weights.push_back(
          static_cast<std::int16_t>(std::clamp(exponent, -widest_weight, widest_weight) + 1));
    }
  }
  if (!weights.empty()) weights.push_back(parity_of_weights(weights));
  return weights;
}

void AdjointGrain::round(const halo::Payload& adjoint, const RouteOf& route_of,
                         const Weights& weights) const {
  if (!exponent_) return;
  auto weight = weights.begin();
  const auto end = weights.end() - (weights.empty() ? 0 : 1);
  for (const halo::Array& array : adjoint.arrays) {
    const halo::Route& route = route_of(array);
    for (const halo::Route::Runs& part : route.parts()) {
      if (!adjoint.tiles.has(part.tile)) continue;
      ADHEX_CHECK(weight != end);
      array.field.round(route, part, *exponent_ - *weight++);
    }
  }
  ADHEX_CHECK(weight == end);
  check(weights);
}

void AdjointGrain::round_in(halo::Sending& sending, const Weights& weights) const {
  if (!exponent_ || weights.empty()) return;
  sending.weights = std::span(weights).first(weights.size() - 1);
  sending.exponent = *exponent_;
}

void AdjointGrain::check(const Weights& weights) {
  model::check_parity("weights of rounding", parity_of_weights(weights));
}

}  // namespace adhex::sweep
