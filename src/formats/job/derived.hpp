// A job that a function of a job needs, and that no job file can state.
#pragma once

#include "formats/job_file.hpp"

namespace adhex::formats {

/// A job of any kind with the unknowns of its [fit], so that its step suits their bounds. It needs
/// no recording, and is only for checking.
JobFile within_bounds(JobFile job);

}  // namespace adhex::formats
