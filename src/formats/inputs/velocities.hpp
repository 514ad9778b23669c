// Conduction velocities in place of conductivities. A velocity is that of a plane front on the
// job's own grid and at its step, along or across a typical fibre.
#pragma once

#include "formats/inputs/cutting.hpp"
#include "protocol/job.hpp"

namespace adhex::formats {

/// Whether it gives a field or a bound in m/s.
bool has_velocities(const JobFile& file);

/// Turns the file's velocities into conductivities, and returns the curves by which it did.
/// `problem` has its grid, model and dt.
SpeedCurves tune_conductivities(JobFile& file, ArrayShelf& shelf, const model::Problem& problem,
                                Notes& notes);

/// For a fit that has no velocities: the curves by which its result gives them, if it can.
SpeedCurves curves_for_result(const JobFile& file, ArrayShelf& shelf,
                              const model::Problem& problem);

}  // namespace adhex::formats
