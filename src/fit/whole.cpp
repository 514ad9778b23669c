#include "fit/whole.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "fit/range.hpp"

namespace adhex::fit {
namespace {

constexpr double slight_shift = 0.03;
constexpr int most_steps = 6;

double dot(const Values& a, const Values& b) {
  return std::inner_product(a.begin(), a.end(), b.begin(), 0.0);
}

}  // namespace

void WholeSearch::learn(const std::vector<Level>& levels) {
  Values s;
  Values y;
  for (std::size_t u = 0; u < levels.size(); ++u) {
    s.push_back(levels[u].mean - last_[u].mean);
    y.push_back(levels[u].slope - last_[u].slope);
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

Values WholeSearch::aim(const std::vector<Unknown>& unknowns, std::vector<Level> levels,
                        double curvature) {
  if (steps_++ == most_steps) return {};
  const std::size_t count = unknowns.size();
  Values slopes;
  for (std::size_t u = 0; u < count; ++u) {
    if (unknowns[u].is_fibre()) levels[u] = {};
    const Iterate at{static_cast<float>(levels[u].mean), static_cast<float>(levels[u].slope)};
    slopes.push_back(Range(unknowns[u]).holds(at) ? 0 : levels[u].slope);
  }
  if (last_.empty()) {
    inverse_.assign(count, Values(count));
    for (std::size_t u = 0; u < count; ++u) inverse_[u][u] = static_cast<double>(count) / curvature;
  } else {
    learn(levels);
  }
  last_ = levels;

  Values shifts(count);
  double excess = 1;
  for (std::size_t u = 0; u < count; ++u) {
    if (slopes[u] == 0) continue;
    const Range range(unknowns[u]);
    shifts[u] = range.nearest_level(levels[u].mean - dot(inverse_[u], slopes)) - levels[u].mean;
    excess = std::max(excess, std::abs(shifts[u]) / range.longest_move());
  }
  for (double& shift : shifts) shift /= excess;
  const auto slight = [](double shift) { return std::abs(shift) < slight_shift; };
  return std::ranges::all_of(shifts, slight) || dot(shifts, slopes) >= 0 ? Values() : shifts;
}

}  // namespace adhex::fit
