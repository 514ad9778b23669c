#include "fit/sweeps.hpp"

#include <algorithm>
#include <cmath>

#include "fit/smoother.hpp"

namespace adhex::fit {
namespace {

/// Each costs a ghost fill.
constexpr double most_sweeps = 200;

/// Chebyshev's iteration, for a system whose eigenvalues over its pivots lie between `least` and 2.
/// The error falls to about 2 exp(-2 `accuracy`); past most_sweeps, not in the smoothest modes.
void add_sweeps(double least, double accuracy, std::vector<FieldOp>& ops) {
  const double reach = accuracy / most_sweeps;
  least = std::clamp(least, 2 * reach * reach, 1.0);
  const double middle = (2 + least) / 2;
  const double half_width = (2 - least) / 2;
  const auto sweeps = static_cast<int>(std::ceil(accuracy * std::sqrt(2 / least)));
  ops.emplace_back(Sweep{0, 1 / middle});
  double ratio = half_width / middle;
  for (int done = 1; done < sweeps; ++done) {
    const double next = 1 / (2 * middle / half_width - ratio);
    ops.emplace_back(Sweep{next * ratio, 2 * next / half_width});
    ratio = next;
  }
}

}  // namespace

// An implicit step of diffusion over an area a adds 2 a to the variance along each axis.
void add_blur(double width, double neighbourhood, std::vector<FieldOp>& ops) {
  constexpr int steps = 4;
  const double area = width * width / (2 * steps);
  ops.emplace_back(SetBlur{area});
  for (int step = 0; step < steps; ++step) {
    ops.emplace_back(Copy{solution_name, source_name});
    add_sweeps(1 / (1 + area * neighbourhood), 2.5, ops);
  }
}

void add_solution(double mass_share, std::vector<FieldOp>& ops) { add_sweeps(mass_share, 2, ops); }

Drop drop_smoother() {
  return {{solution_name, source_name, change_name, mass_name, pivot_name, links_name}};
}

}  // namespace adhex::fit
