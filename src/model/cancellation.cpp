#include "model/cancellation.hpp"

#include <algorithm>
#include <cmath>
#include <set>

namespace adhex::model {
namespace {

/// True if two are within a third of a cell, and false if all are two thirds apart.
bool has_close_receivers(const Grid& grid, const Beat& beat) {
  constexpr int parts = 3;
  std::set<std::array<int, 3>> taken;
  for (const Receiver& receiver : beat.receivers) {
    const auto part_at = [&](Index offset) {
      std::array<int, 3> part{};
      for (int axis = 0; axis < 3; ++axis) {
        const int own =
            parts * receiver.element[axis] + static_cast<int>(parts * receiver.fraction[axis]);
        const int all = parts * grid.shape[axis];
        part[axis] = (own + offset[axis] + all) % all;
      }
      return part;
    };
    bool is_close = false;
    Box{{-1, -1, -1}, {2, 2, 2}}.for_each(
        [&](Index offset) { is_close = is_close || taken.contains(part_at(offset)); });
    if (is_close) return true;
    taken.insert(part_at({}));
  }
  return false;
}

bool changes_abruptly(const Stimulus& stimulus, int step) {
  constexpr double least_bend = 0.2;  // That of a wave with 14 steps in its period.
  std::array<double, 5> values{};
  double largest = 0;
  for (int i = 0; i < 5; ++i) {
    values[i] = stimulus.amplitude_at(step - 2 + i);
    largest = std::max(largest, std::abs(values[i]));
  }
  return std::abs(values[1] - 2 * values[2] + values[3]) > least_bend * largest;
}

}  // namespace

bool may_have_plain_adjoint(const Problem& problem) { return problem.model == "acoustic"; }

bool plain_adjoint_suffices(const Problem& problem, double terms, double gradient) {
  constexpr double promised = 1e-12;
  constexpr double error_of_a_step = 6 * 0x1p-53;  // With a margin: see journal/plain-adjoint.md.
  if (2 * terms < gradient) return false;          // The samples have missed the largest terms.
  return error_of_a_step * std::sqrt(problem.steps) * terms <= promised * gradient;
}

bool plain_adjoint_may_suffice(const Problem& problem) {
  constexpr double usual_terms = 16;
  return plain_adjoint_suffices(problem, usual_terms, 1) &&
         std::ranges::none_of(problem.beats, [&](const Beat& beat) {
           return has_close_receivers(problem.grid, beat);
         });
}

bool samples_terms(const Beat& beat, int step) {
  const auto is_abrupt = [&](const Stimulus& stimulus) { return changes_abruptly(stimulus, step); };
  return step % steps_of_a_term == 0 || std::ranges::any_of(beat.stimuli, is_abrupt);
}

}  // namespace adhex::model
