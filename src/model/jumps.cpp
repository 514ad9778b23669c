#include "model/jumps.hpp"

#include <algorithm>
#include <cmath>

#include "model/step_trial.hpp"
#include "model/tissue.hpp"

namespace adhex::model {
namespace {

using Place = StepTrial::Place;

constexpr int most_steps = 20'000;
constexpr int steps_between_places = 8;
/// A bend that is left after so many halvings of a stretch is a jump.
constexpr int halvings = 36;
/// As a share of the state's fastest change.
constexpr double least_jump = 1e-5;
/// To the scheme, so is a switch that bends by this share within so many steps.
constexpr double least_switch = 0.05;
constexpr double steps_of_a_switch = 0.25;
/// A front raises a cell from rest at about the voltage's own fastest rate, within these bounds.
constexpr double fewest_steps_of_a_rise = 32;
constexpr double most_steps_of_a_rise = 1024;
/// The search ends here, however rough the model is.
constexpr int most_tries = 50'000;

/// A place, and what one step from there adds to each state.
struct Tried {
  Place place;
  Values changes;
};

Tried try_at(const StepTrial& trial, Place place) {
  Values changes = trial.step(place);
  std::ranges::transform(changes, place.inputs, changes.begin(), std::minus());
  return {std::move(place), std::move(changes)};
}

/// From rest, the voltage is raised past the threshold, and then left to itself.
std::vector<Tried> action_potential(const StepTrial& trial, const Problem& problem) {
  Place place{trial.resting_place(0).inputs, problem.dt};
  std::vector<Tried> path{try_at(trial, place)};
  const double threshold =
      equation_of(problem).info().parameters[threshold_parameter].fallback.value_or(0);
  place.inputs[0] += 1.3 * (threshold - place.inputs[0]);
  for (int step = 0; step < std::min(problem.steps, most_steps); ++step) {
    if (step % steps_between_places == 0) path.push_back(try_at(trial, place));
    std::ranges::copy(trial.step(place), place.inputs.begin());
  }
  return path;
}

/// Halves each stretch in which the changes are not linear. A smooth bend shrinks with the stretch,
/// and so does a kink, but a jump stays.
class JumpSearch {
 public:
  JumpSearch(const StepTrial& trial, const std::vector<Tried>& path)
      : trial_(trial), scales_(trial.states()) {
    for (const Tried& tried : path) {
      for (std::size_t s = 0; s < scales_.size(); ++s) {
        const double rounding = 1e-7 * std::abs(tried.place.inputs[s]);
        scales_[s] = std::max({scales_[s], std::abs(tried.changes[s]), rounding});
      }
    }
    if (path.size() > 1) halve(path[0], path[1], steps_of_rise(path[0], path[1]), halvings);
    for (std::size_t i = 2; i < path.size(); ++i)
      halve(path[i - 1], path[i], steps_between_places, halvings);
  }

  const std::optional<Jump>& found() const { return found_; }

 private:
  double steps_of_rise(const Tried& rest, const Tried& raised) const {
    const double rise = std::abs(raised.place.inputs[0] - rest.place.inputs[0]);
    double steps = fewest_steps_of_a_rise;
    while (steps < most_steps_of_a_rise && steps * scales_[0] < rise) steps *= 2;
    return steps;
  }

  void halve(const Tried& from, const Tried& to, double steps, int left) {
    if (++tries_ > most_tries) return;
    Place place = from.place;
    for (std::size_t s = 0; s < scales_.size(); ++s)
      place.inputs[s] = (from.place.inputs[s] + to.place.inputs[s]) / 2;
    const Tried middle = try_at(trial_, std::move(place));
    std::optional<std::size_t> bent;
    double bend = largest_;
    for (std::size_t s = 0; s < scales_.size(); ++s) {
      const double own = std::abs(from.changes[s] - 2 * middle.changes[s] + to.changes[s]);
      if (own > bend * scales_[s]) std::tie(bent, bend) = std::pair(s, own / scales_[s]);
    }
    if (!bent) return;
    if (left > 0) {
      halve(from, middle, steps / 2, left - 1);
      halve(middle, to, steps / 2, left - 1);
    }
    const bool is_switch =
        steps == steps_of_a_switch && bend > std::max(least_switch, 2 * largest_);
    if (left > 0 && !is_switch) return;
    largest_ = bend;
    found_ = {trial_.name(*bent), middle.place.inputs[0]};
  }

  const StepTrial& trial_;
  Values scales_;  ///< Each state's fastest change.
  double largest_ = least_jump;
  std::optional<Jump> found_;
  int tries_ = 0;
};

std::optional<Jump> jump_at(const Problem& problem, std::vector<StepTrial::Range> values) {
  const StepTrial trial(equation_of(problem), std::move(values));
  return JumpSearch(trial, action_potential(trial, problem)).found();
}

}  // namespace

std::optional<Jump> find_jump(const Problem& problem,
                              const std::map<std::size_t, Values>& magnitudes) {
  const Equation& equation = equation_of(problem);
  if (equation.scalar_cell() == nullptr) return std::nullopt;
  std::vector<StepTrial::Range> values;
  for (std::size_t p = 0; p < problem.parameters.size(); ++p) {
    const double value =
        problem.parameters[p].uniform.value_or(equation.info().parameters[p].fallback.value_or(1));
    values.push_back({value, value});
  }
  std::optional<Jump> jump = jump_at(problem, values);
  for (const auto& [p, sizes] : magnitudes) {
    std::vector<StepTrial::Range> changed = values;
    for (const double size : sizes) {
      for (const double value : {size, -size}) {
        changed[p] = {value, value};
        if (!jump && std::isfinite(value) && allows(equation.info().parameters[p].sign, value))
          jump = jump_at(problem, changed);
      }
    }
  }
  return jump;
}

std::vector<std::size_t> cell_fields(const Problem& problem) {
  std::vector<std::size_t> places;
  if (equation_of(problem).scalar_cell() == nullptr) return places;
  for (std::size_t p = first_cell_parameter; p < problem.parameters.size(); ++p) {
    if (!problem.parameters[p].uniform) places.push_back(p);
  }
  return places;
}

}  // namespace adhex::model
