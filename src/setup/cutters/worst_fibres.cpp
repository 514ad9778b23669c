#include "setup/cutters/worst_fibres.hpp"

#include <algorithm>

#include "formats/job_file.hpp"

namespace adhex::setup {
namespace {

/// A parameter's value at each cell.
auto values_of(const std::string& name, const model::Problem& problem, const Fields& fields) {
  const auto uniform =
      std::ranges::find(problem.parameters, name, &model::Parameter::name)->uniform;
  const Values* field = uniform ? nullptr : &fields.at(name);
  return [uniform, field](std::size_t i) { return uniform ? *uniform : (*field)[i]; };
}

/// The largest eigenvalue of the modes of two axes, for D = f f^T and the worst unit f. The
/// arguments are 1 / h^2 in rising order. Unless they could be a triangle's sides, f is an axis.
double worst_dyad(double a, double b, double c) {
  if (c >= a + b) return c;
  return 1 / ((1 / a + 1 / b + 1 / c) / 2 - (a * a + b * b + c * c) / (4 * a * b * c));
}

}  // namespace

void turn_to_worst(const model::Problem& problem, Fields& fields) {
  const Grid& grid = problem.grid;
  const auto [finest, coarsest] = std::ranges::minmax(
      Index{0, 1, 2}, {}, [&](int axis) { return std::pair(grid.thin(axis), grid.spacing[axis]); });
  const auto along = values_of("sigma_l", problem, fields);
  const auto across = values_of("sigma_t", problem, fields);
  for (int axis = 0; axis < 3; ++axis) {
    Values& part = fields.at(fibre_names[axis]);
    for (std::size_t i = 0; i < part.size(); ++i) {
      const int worst = along(i) >= across(i) ? finest : coarsest;
      part[i] = axis == worst ? 1 : 0;
    }
  }
}

/// D is a multiple of the identity plus a dyad, and the sum of their eigenvalues bounds its own.
model::StepLimit limit_of_oblique_fibres(const model::Problem& problem, const Fields& fields) {
  if (problem.quadrature != model::Quadrature::nodal) return {};
  Point fineness{};
  for (int axis = 0; axis < 3; ++axis) {
    if (problem.grid.thin(axis)) return {};
    fineness[axis] = 1 / (problem.grid.spacing[axis] * problem.grid.spacing[axis]);
  }
  std::ranges::sort(fineness);
  const double of_identity = fineness[1] + fineness[2];
  const double of_dyad = worst_dyad(fineness[0], fineness[1], fineness[2]);
  const auto along = values_of("sigma_l", problem, fields);
  const auto across = values_of("sigma_t", problem, fields);
  const auto chi = values_of("chi", problem, fields);
  const auto cm = values_of("cm", problem, fields);
  double largest = 0;
  for (std::size_t i = 0; i < fields.at(fibre_names[0]).size(); ++i) {
    const double excess = std::max(along(i) - across(i), 0.0);
    const double sum = std::min(along(i), across(i)) * of_identity + excess * of_dyad;
    largest = std::max(largest, sum / (chi(i) * cm(i)));
  }
  return {.diffusion = 4 * largest};
}

}  // namespace adhex::setup
