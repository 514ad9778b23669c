// Reads the totals of Gauge ops.
#pragma once

#include "model/band/bound.hpp"
#include "sweep/ops.hpp"

namespace adhex::driver {

/// The largest term of one in a list of such ops.
inline double largest_of(const sweep::Totals& totals, std::size_t op) {
  return totals.maxima[2 * op];
}

/// Appends one for each of the model::gauged_parameters that is a field.
void add_tissue_gauges(const model::Problem& problem, sweep::Ops& ops);
/// From the totals of a stage that ends with those.
model::TissueSizes gauged_tissue(const model::Problem& problem, const sweep::Totals& totals);

}  // namespace adhex::driver
