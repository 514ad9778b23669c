#include "model/claims.hpp"

#include <algorithm>
#include <cmath>
#include <set>
#include <stdexcept>

#include "base/error.hpp"
#include "model/stencil_model.hpp"

namespace adhex::model {
namespace {

using Place = StepTrial::Place;

bool agree(double a, double b) { return std::abs(a - b) <= 1e-9 * std::abs(a); }

/// A finite difference, and a bound on its error that is large at a kink.
struct Difference {
  double slope;
  double error;
};

std::vector<Difference> differences(const StepTrial& trial, const Place& place, std::size_t input) {
  const double h = 1e-5 * std::abs(place.inputs[input]);
  const auto at = [&](double shift) {
    Place shifted = place;
    shifted.inputs[input] += shift * h;
    return trial.step(shifted);
  };
  const std::array values{at(-3), at(-1), at(0), at(1), at(3)};
  double size = 1;
  for (std::size_t i = 0; i < trial.first_parameter(); ++i) {
    size = std::max(size, std::abs(place.inputs[i]));
  }
  std::vector<Difference> found;
  for (std::size_t s = 0; s < trial.states(); ++s) {
    const double slope = (values[3][s] - values[1][s]) / (2 * h);
    const double wider = (values[4][s] - values[0][s]) / (6 * h);
    const double bend = (values[3][s] - 2 * values[2][s] + values[1][s]) / h;
    const double rounding = 1e-14 * std::max(size, std::abs(values[2][s])) / h;
    found.push_back(
        {slope, 1e-6 * std::abs(slope) + 10 * std::abs(wider - slope) + std::abs(bend) + rounding});
  }
  return found;
}

/// One miss may be rounding that the bound overlooks, so it takes two.
void check_slopes(const StepTrial& trial) {
  std::set<std::pair<std::size_t, std::size_t>> missed;
  for (const Place& place : trial.usual_places()) {
    std::vector<Values> slopes;
    for (std::size_t s = 0; s < trial.states(); ++s) slopes.push_back(trial.slopes(place, s));
    for (std::size_t input = 0; input < place.inputs.size(); ++input) {
      const std::vector<Difference> found = differences(trial, place, input);
      for (std::size_t s = 0; s < trial.states(); ++s) {
        const bool misses = std::abs(slopes[s][input] - found[s].slope) > found[s].error;
        if (!misses || missed.emplace(s, input).second) continue;
        bad_input(
            "at {0} = {1:.4g}, the derivative of the next {2} by {0} is {3:.7g}, but its values "
            "have "
            "the slope {4:.7g}; check each use of chain() and value_of()",
            trial.name(input), place.inputs[input], trial.name(s), slopes[s][input],
            found[s].slope);
      }
    }
  }
}

/// The reverse pass of a linear model takes each slope where all of these inputs are 0.
void check_linear_at(const StepTrial& trial, const Place& place) {
  Place origin = place;
  std::fill_n(origin.inputs.begin(), trial.first_parameter(), 0);
  for (std::size_t s = 0; s < trial.states(); ++s) {
    const Values here = trial.slopes(place, s);
    const Values there = trial.slopes(origin, s);
    for (std::size_t input = 0; input < trial.first_parameter(); ++input) {
      if (agree(there[input], here[input])) continue;
      if (!std::isfinite(there[input]) && !std::isfinite(here[input])) continue;
      bad_input(
          "its summary says that it is linear, but the slope of the next {} by {} changes from "
          "{:.7g} to {:.7g} with the states, the stencil and the source; say false there",
          trial.name(s), trial.name(input), there[input], here[input]);
    }
  }
}

void check_linear(const StepTrial& trial) {
  std::uint64_t seed = 0;
  for (const double size : {1.0, 1e-3, 1e3, 1e-6, 1e6, 1e12}) {
    for (int draw = 0; draw < 8; ++draw) check_linear_at(trial, trial.place_off_rest(size, ++seed));
  }
}

/// Cells that no source has reached are left out, so their states must stay 0 whatever a
/// differentiated parameter does.
void check_homogeneous_at(const StepTrial& trial, const Place& rest, const Problem& problem) {
  constexpr const char* cure = "remove that claim, or give time.dense = true";
  const Values next = trial.step(rest);
  for (std::size_t s = 0; s < trial.states(); ++s) {
    if (std::abs(next[s]) > 0) {
      bad_input("it says that it is homogeneous, but a step from rest gives {} = {:.4g}; {}",
                trial.name(s), next[s], cure);
    }
    const Values slopes = trial.slopes(rest, s);
    for (std::size_t p = 0; p < problem.parameters.size(); ++p) {
      if (problem.parameters[p].differentiate &&
          std::abs(slopes[trial.first_parameter() + p]) > 0) {
        bad_input("it says that it is homogeneous, but at rest the next {} depends on {}; {}",
                  trial.name(s), problem.parameters[p].name, cure);
      }
    }
  }
}

/// Whether the weights up to this radius add up to 0, as a derivative's do.
bool is_balanced(const ScalarStencil& model, int radius) {
  double sum = 0;
  double norm = 0;
  Box{{}, {1, 1, 1}}.grown({radius, radius, radius}).for_each([&](Index offset) {
    const double weight = model.weight(offset, {1, 1, 1});
    sum += weight;
    norm += std::abs(weight);
  });
  return std::isfinite(norm) && std::abs(sum) <= 1e-12 * norm;
}

/// weight() need mean nothing beyond the radius, so what it gives there counts only if it completes
/// a derivative.
void check_radius(const ScalarStencil& model, int radius) {
  if (is_balanced(model, radius)) return;
  for (int wider = radius + 1; wider <= radius + 7; ++wider) {
    try {
      if (!is_balanced(model, wider)) continue;
    } catch (const std::out_of_range&) {
      return;
    }
    bad_input("its summary gives a radius of {}, but its weights reach {} cells; say {} there",
              radius, wider, wider);
  }
}

void check_step(const Equation& equation, const StepTrial& trial) {
  check_slopes(trial);
  if (equation.scalar_cell() == nullptr && equation.scalar_stencil()->linear) check_linear(trial);
}

/// A caller goes on to other values of what it differentiates. The sign stays.
void widen(StepTrial::Range& range) {
  constexpr double share = 0.1;
  range = {range.least - share * std::abs(range.least),
           range.most + share * (range.most == 0 ? 1 : std::abs(range.most))};
}

}  // namespace

void check_claims(const Problem& problem, std::vector<StepTrial::Range> ranges) {
  const Equation& equation = equation_of(problem);
  std::vector<StepTrial::Range> wider = ranges;
  for (std::size_t p = 0; p < wider.size(); ++p) {
    if (problem.parameters[p].differentiate) widen(wider[p]);
  }
  const StepTrial given(equation, std::move(ranges));
  const StepTrial moved(equation, std::move(wider));
  for (const StepTrial* trial : {&given, &moved}) {
    check_step(equation, *trial);
    if (!equation.info().homogeneous || problem.dense) continue;
    for (std::uint64_t seed = 0; seed < 64; ++seed) {
      check_homogeneous_at(*trial, trial->resting_place(seed), problem);
    }
  }
}

void check_claims(const Equation& equation) {
  const EquationInfo& info = equation.info();
  check_step(equation, StepTrial(equation));
  if (equation.scalar_stencil() == nullptr) return;
  check_radius(*equation.scalar_stencil(), info.radius);
  if (!info.wave_speed.empty() &&
      std::ranges::count(info.parameters, info.wave_speed, &ParameterInfo::name) == 0) {
    bad_input("its summary names the speed {}, which is none of its parameters", info.wave_speed);
  }
}

}  // namespace adhex::model
