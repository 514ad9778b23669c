#include "model/step_trial.hpp"

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/hash.hpp"
#include "model/stencil_equation.hpp"
#include "model/tissue.hpp"

namespace adhex::model {
namespace {

double moved(double value, double share, double noise) {
  return value == 0 ? share * (1 + noise / 2) : value * (1 + share * noise);
}

double stencil_step(const Equation& equation, const double* parameters) {
  const ScalarStencil& model = *equation.scalar_stencil();
  double norm = 0;
  for (const Tap& tap : taps_of(model, equation.info().radius, {.shape = {2, 2, 2}})) {
    norm += std::abs(tap.weight);
  }
  return model.stable_step(parameters, norm) / 4;
}

}  // namespace

StepTrial::StepTrial(const Equation& equation, std::vector<Range> ranges)
    : equation_(equation),
      info_(equation.info()),
      parameters_(info_.parameters),
      ranges_(std::move(ranges)) {
  for (const StateInfo& state : info_.states) names_.push_back(state.name);
  if (const ScalarStencil* stencil = equation.scalar_stencil()) {
    names_.insert(names_.end(), {"stencil", "source"});
    step_ = stencil->step;
    reverse_ = stencil->reverse;
  } else {
    parameters_ = parameters_.subspan(first_cell_parameter);
    step_ = equation.scalar_cell()->step;
    reverse_ = equation.scalar_cell()->reverse;
  }
  for (const ParameterInfo& parameter : parameters_) names_.push_back(parameter.name);
}

Values StepTrial::step(const Place& place) const {
  Values next = place.inputs;
  step_(next.data(), place.inputs.data() + states(), place.dt);
  next.resize(states());
  return next;
}

Values StepTrial::slopes(const Place& place, std::size_t state) const {
  Values slopes(names_.size());
  slopes[state] = 1;
  reverse_(place.inputs.data(), place.inputs.data() + states(), place.dt, slopes.data(),
           slopes.data() + states());
  return slopes;
}

double StepTrial::parameter_value(std::size_t parameter, std::uint64_t seed) const {
  const double noise = seeded_uniform(seed, first_parameter() + parameter);
  if (ranges_.empty()) return moved(parameters_[parameter].fallback.value_or(0), 0.1, noise);
  const auto [least, most] = ranges_[ranges_.size() - parameters_.size() + parameter];
  return std::lerp(least, most, std::clamp(0.5 + 2 * noise, 0.0, 1.0));
}

StepTrial::Place StepTrial::resting_place(std::uint64_t seed) const {
  Values inputs;
  for (const StateInfo& state : info_.states) inputs.push_back(state.initial);
  inputs.resize(first_parameter());
  for (std::size_t p = 0; p < parameters_.size(); ++p) inputs.push_back(parameter_value(p, seed));
  const double* parameters = inputs.data() + first_parameter();
  const ScalarCell* cell = equation_.scalar_cell();
  const double stable =
      cell != nullptr ? 0.5 / cell->stiffness(parameters) : stencil_step(equation_, parameters);
  const double dt = std::min(info_.longest_step, stable);
  return {std::move(inputs), dt > 0 && std::isfinite(dt) ? dt : 0.01};
}

StepTrial::Place StepTrial::place_off_rest(double size, std::uint64_t seed) const {
  Place place = resting_place(seed);
  for (std::size_t i = 0; i < first_parameter(); ++i) {
    place.inputs[i] += size * seeded_uniform(seed, i);
  }
  return place;
}

/// From a voltage that is `kick` times as far from rest as the threshold.
void StepTrial::add_action_potential(double kick, std::uint64_t seed,
                                     std::vector<Place>& places) const {
  Place now = resting_place(seed);
  const double threshold = info_.parameters[threshold_parameter].fallback.value_or(0);
  now.inputs[0] += kick * (threshold - now.inputs[0]);
  for (int step = 1; step <= 1024; ++step) {
    std::ranges::copy(this->step(now), now.inputs.begin());
    if (!std::has_single_bit(static_cast<unsigned>(step))) continue;
    Values& inputs = places.emplace_back(now).inputs;
    for (std::size_t i = 0; i < states(); ++i) {
      inputs[i] = moved(inputs[i], 0.01, seeded_uniform(seed + step, i));
    }
  }
}

std::vector<StepTrial::Place> StepTrial::usual_places() const {
  std::vector<Place> places;
  if (equation_.scalar_cell() != nullptr) {
    const bool varies = std::ranges::any_of(ranges_, [](Range r) { return r.least < r.most; });
    for (int draw = 0; draw < (varies ? 8 : 1); ++draw) {
      for (const double kick : {0.1, 0.6, 1.3}) add_action_potential(kick, places.size(), places);
    }
    return places;
  }
  for (const double size : {0.01, 0.1, 1.0, 10.0}) {
    for (int draw = 0; draw < 8; ++draw) places.push_back(place_off_rest(size, places.size()));
  }
  return places;
}

}  // namespace adhex::model
