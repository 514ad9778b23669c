// Whether a fit takes its steps on a coarse grid, and on which. See fit/coarse_grid.hpp.
#pragma once

#include "protocol/job.hpp"
#include "setup/cutters/cutting.hpp"

namespace adhex::setup {

/// Once the blocks, the step, the beats and the objective are settled: takes the coarse grid that
/// suits a sample of the first guess, if it pays.
void settle_coarse_grid(const JobFile& file, ArrayShelf& shelf, const std::optional<Field>& mask,
                        double stable_step, Job& job, Notes& notes);

}  // namespace adhex::setup
