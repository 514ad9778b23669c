// Finds where a cell model's step jumps, as it does if a rate has two formulas that do not meet,
// or a switch that flips within a step.
//
// A jump makes the loss a fine staircase. The gradient and a small finite difference then agree on
// the slope of one stair, which may be far from the slope of the staircase.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "model/equation.hpp"

namespace adhex::model {

struct Jump {
  std::string state;  ///< Whose next value jumps.
  double voltage = 0;
};

/// The largest that one excited cell meets within the job's duration, beside that state's fastest
/// change. It is sought with the fields at their defaults, and with each at these magnitudes, by
/// the parameter's place. A stencil model has none.
std::optional<Jump> find_jump(const Problem& problem,
                              const std::map<std::size_t, Values>& magnitudes);

/// The places of the cell model's own parameters that are fields.
std::vector<std::size_t> cell_fields(const Problem& problem);

}  // namespace adhex::model
