// An unknown's means over each region, or over all cells if the fit has no regions. Each pair of
// functions asks for sums, and later takes them off the front of the answer.
#pragma once

#include <span>
#include <vector>

#include "fit/field_op.hpp"

namespace adhex::fit {

struct Means {
  std::vector<Values> by_component;  ///< Each has a value for each region.
  double cells = 0;
};

void sum_levels(const Unknown& unknown, int regions, std::vector<FieldOp>& ops);
Means take_mean_levels(const Unknown& unknown, int regions, std::span<const double>& sums);

void sum_slopes(const Unknown& unknown, int regions, std::vector<FieldOp>& ops);
Means take_mean_slopes(const Unknown& unknown, int regions, std::span<const double>& sums);

}  // namespace adhex::fit
