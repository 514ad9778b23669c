#include "fit/sweeps.hpp"

#include <algorithm>
#include <cmath>

#include "fit/smoother.hpp"

namespace adhex::fit {
namespace {

/// Each costs a ghost fill.
constexpr double most_sweeps = 200;

}  // namespace

std::vector<Sweep> chebyshev_sweeps(double least, double accuracy) {
  const double reach = accuracy / most_sweeps;
  least = std::clamp(least, 2 * reach * reach, 1.0);
  const double middle = (2 + least) / 2;
  const double half_width = (2 - least) / 2;
  const auto count = static_cast<int>(std::ceil(accuracy * std::sqrt(2 / least)));
  std::vector<Sweep> sweeps{{0, 1 / middle}};
  double ratio = half_width / middle;
  for (int done = 1; done < count; ++done) {
    const double next = 1 / (2 * middle / half_width - ratio);
    sweeps.push_back({next * ratio, 2 * next / half_width});
    ratio = next;
  }
  return sweeps;
}

void add_solution(double mass_share, std::vector<FieldOp>& ops) {
  for (const Sweep& sweep : chebyshev_sweeps(mass_share, 2)) ops.emplace_back(sweep);
}

Drop drop_smoother() {
  return {{solution_name, source_name, change_name, mass_name, pivot_name, links_name}};
}

}  // namespace adhex::fit
