#include "model/grain.hpp"

#include <algorithm>
#include <cmath>

#include "model/band/premises.hpp"
#include "model/equation.hpp"
#include "model/tissue.hpp"

namespace adhex::model {

double voltage_range(const Problem& problem) {
  const double threshold = problem.parameters[threshold_parameter].uniform.value();
  return 2 * std::abs(threshold - equation_of(problem).info().states[0].initial);
}

double voltage_shift(const Problem& problem, double factor) {
  constexpr double of_range = 0x1p-58;
  constexpr double of_floor = 0x1p-11;
  const std::optional<CellBand> band = problem.sleeps ? band_of(problem) : std::nullopt;
  if (!band) return 0;
  const double most = factor * std::min(of_range * voltage_range(problem), of_floor * band->floor);
  return std::isnormal(most) ? std::ldexp(1.5, std::ilogb(most) + 52) : 0;
}

}  // namespace adhex::model
