// The blurs of a fit's checks. One of a millimetre takes a hundred sweeps of a fine grid, so where
// the probes have run on the coarse grid, the wide ones do too. See journal/fine-runs.md.
#pragma once

#include "driver/phases/fitted.hpp"

namespace adhex::driver {

/// On the grid that the ops are on.
void add_blur(const std::string& name, double width, Ops& ops);

/// Each step that calls the next function begins with this, since it may be a new epoch's first.
Routine make_grid_for_blurs(const Fitted& fitted);
/// Of a register of the job's own grid.
void add_blur(const Fitted& fitted, const std::string& name, double width, Ops& ops);

}  // namespace adhex::driver
