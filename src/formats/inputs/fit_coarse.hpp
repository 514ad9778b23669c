// Whether a fit takes its steps on a coarse grid, and on which. See fit/coarse_grid.hpp.
#pragma once

#include "formats/inputs/cutting.hpp"
#include "protocol/job.hpp"

namespace adhex::formats {

/// Before the blocks are found: has them cut for the coarse grid that suits a sample of the first
/// guess. Returns its stride, or 1.
int cut_for_coarse_grid(const JobFile& file, ArrayShelf& shelf, const std::optional<Field>& mask,
                        Job& job);

/// Once the step, the beats and the objective are settled: takes that grid, if it pays.
void settle_coarse_grid(const JobFile& file, int stride, Job& job, Notes& notes);

}  // namespace adhex::formats
