// A stimulus on the grid's cells and on the run's steps.
#pragma once

#include "base/error.hpp"
#include "model/problem.hpp"
#include "setup/cutters/cutting.hpp"

namespace adhex::setup {

/// The cells that a sphere or a box could cover, with one to spare for rounding.
Box cells_near(const model::Stimulus& stimulus, const Grid& grid);

/// The input that holds a stimulus's region.
inline std::string region_name(int beat, std::size_t stimulus) {
  return fmt::format("region_{}_{}", beat, stimulus);
}

/// The sphere or box grown by 1e-9 of a cell, so that rounding loses no cell on its surface.
model::Stimulus with_slack(model::Stimulus stimulus, const Grid& grid);

/// Counts the block's cells that a sphere or a box covers.
Spread covered_by_shape(const model::Stimulus& stimulus, const Cells& cells);

/// Sets the steps at which it is on. One with a duration gets at least one step, and the amplitude
/// that delivers the charge asked for in those steps.
void lay_on_steps(const StimulusSpec& spec, const model::Problem& problem,
                  model::Stimulus& stimulus);

}  // namespace adhex::setup
