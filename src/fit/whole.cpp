#include "fit/whole.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "fit/range.hpp"

namespace adhex::fit {
namespace {

constexpr double slight_shift = 0.03;
constexpr double longest_rotation = 0.5;
constexpr int most_steps = 6;
constexpr int most_steps_with_fibres = 10;

double dot(const Values& a, const Values& b) {
  return std::inner_product(a.begin(), a.end(), b.begin(), 0.0);
}

Values slopes_of(const std::vector<Unknown>& unknowns, const Whole& at) {
  Values slopes;
  for (std::size_t u = 0; u < unknowns.size(); ++u) {
    slopes.push_back(unknowns[u].is_fibre() ? 0 : at.slopes[u]);
  }
  slopes.insert(slopes.end(), at.torque.begin(), at.torque.end());
  return slopes;
}

/// 0 where a bound holds a field.
Values free_slopes(const std::vector<Unknown>& unknowns, const Whole& at) {
  Values slopes = slopes_of(unknowns, at);
  for (std::size_t u = 0; u < unknowns.size(); ++u) {
    const Iterate mean{static_cast<float>(at.levels[u]), static_cast<float>(slopes[u])};
    if (Range(unknowns[u]).holds(mean)) slopes[u] = 0;
  }
  return slopes;
}

/// Keeps the mean levels within their bounds, and then shortens all parts alike.
void limit(const std::vector<Unknown>& unknowns, const Whole& at, Values& step) {
  double excess = 1;
  for (std::size_t u = 0; u < step.size(); ++u) {
    double longest = longest_rotation;
    if (u < unknowns.size() && step[u] != 0) {
      const Range range(unknowns[u]);
      step[u] = range.nearest_level(at.levels[u] + step[u]) - at.levels[u];
      longest = range.longest_move();
    }
    excess = std::max(excess, std::abs(step[u]) / longest);
  }
  for (double& part : step) part /= excess;
}

}  // namespace

void WholeSearch::learn(const Values& slopes, double length) {
  Values s = step_;
  Values y = slopes;
  for (std::size_t i = 0; i < s.size(); ++i) {
    s[i] *= length;
    y[i] -= slopes_[i];
  }
  const double sy = dot(s, y);
  if (!(sy > 0)) return;
  Values hy;
  for (const Values& row : inverse_) hy.push_back(dot(row, y));
  const double along = 1 + dot(y, hy) / sy;
  for (std::size_t i = 0; i < s.size(); ++i) {
    for (std::size_t j = 0; j < s.size(); ++j) {
      inverse_[i][j] += (along * s[i] * s[j] - hy[i] * s[j] - s[i] * hy[j]) / sy;
    }
  }
}

std::optional<Shift> WholeSearch::aim(const std::vector<Unknown>& unknowns, const Whole& at,
                                      double length) {
  const bool fibres = std::ranges::any_of(unknowns, &Unknown::is_fibre);
  if (steps_ == (fibres ? most_steps_with_fibres : most_steps)) return std::nullopt;
  const Values slopes = free_slopes(unknowns, at);
  if (steps_++ == 0) {
    inverse_.assign(slopes.size(), Values(slopes.size()));
    const double first = static_cast<double>(unknowns.size()) / at.curvature;
    for (std::size_t i = 0; i < slopes.size(); ++i) inverse_[i][i] = first;
  } else {
    learn(slopes_of(unknowns, at), length);
  }
  slopes_ = slopes_of(unknowns, at);
  step_.clear();
  for (std::size_t i = 0; i < slopes.size(); ++i) {
    step_.push_back(slopes[i] == 0 ? 0 : -dot(inverse_[i], slopes));
  }
  limit(unknowns, at, step_);
  const auto slight = [](double part) { return std::abs(part) < slight_shift; };
  if (!at.slight_gain && std::ranges::all_of(step_, slight)) return std::nullopt;
  if (!(-dot(step_, slopes) > at.slight_gain.value_or(0))) return std::nullopt;
  const auto axes = step_.begin() + std::ssize(unknowns);
  return Shift{{step_.begin(), axes}, {axes[0], axes[1], axes[2]}};
}

}  // namespace adhex::fit
