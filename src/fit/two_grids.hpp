// A fit that takes its steps on a coarse grid, corrected by forward runs on the job's own.
//
// A pass begins with an exact run. The coarse grid's recordings are then anchored: set so that its
// residuals are the exact ones. It descends for a while, and its change of the levels is
// interpolated to the job's grid, where the next exact run judges it. An accepted pass is one
// iteration. Where the passes fall short, an ordinary descent goes on from the last one.
#pragma once

#include "fit/optimiser.hpp"

namespace adhex::fit {

/// A new one, or with `state` a restored one. `settings` have a coarse grid.
std::unique_ptr<Optimiser> make_two_grids(const Settings& settings, const Bytes& state);

}  // namespace adhex::fit
