// L-BFGS starts each direction from an estimate of the inverse Hessian. Total variation is some
// hundred times stiffer where a field is flat than at its edges, which no diagonal can express. So
// there the estimate is the inverse of M + L: M is a share of Memory's 1 / D, and L is the
// regulariser's own stiffness at the last accepted levels.
//
// A time adds up the slowness along a path, so the misfit is stiffest for smooth changes, and those
// keep every step short. Once a coarse grid has fitted them, a high-pass filter on either side of
// the estimate lets the steps grow to suit the detail.
#pragma once

#include <vector>

#include "fit/objective.hpp"

namespace adhex::fit {

/// The ops that apply the estimate to the sum of by_y y, for one unknown. They write the step
/// registers of the evaluation `step`, and sum their StepProducts. `fitted_width` is the width in
/// mm down to which the fields have been fitted already, or 0.
void add_preconditioned(const Unknown& unknown, const Term& term, const Extent& extent,
                        const Memory& memory, const Values& by_y, int step, double fitted_width,
                        std::vector<FieldOp>& ops);

}  // namespace adhex::fit
