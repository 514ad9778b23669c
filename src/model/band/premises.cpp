#include "model/band/premises.hpp"

#include <algorithm>

#include "model/band/lone_cell.hpp"

namespace adhex::model {

// A declared band implies that no parameter of the cells is a field.
bool may_sleep(const Problem& problem) {
  for (int axis = 0; axis < 3; ++axis) {
    if (problem.grid.periodic[axis] && !problem.grid.thin(axis)) return false;
  }
  const auto shown_right = [](const Parameter& parameter) {
    return !parameter.differentiate || parameter.name.starts_with("sigma_");
  };
  return declared_band(problem) && std::ranges::all_of(problem.parameters, shown_right) &&
         std::ranges::none_of(problem.beats, &Beat::traced);
}

}  // namespace adhex::model
