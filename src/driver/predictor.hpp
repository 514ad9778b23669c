// A forward job that continues a fit with samples runs each of them before its own tissue, and
// gives an interval for each of its outputs. The number of finished evaluations says which is next.
#pragma once

#include "driver/runner.hpp"

namespace adhex::driver {

/// Runs those that a save has left. The blocks then have the job's own tissue again.
Routine run_samples(Runner& runner);

/// Once the job's own tissue has run: writes the intervals, and adds their names to `outputs`.
Routine take_intervals(Runner& runner, sweep::Names& outputs);

}  // namespace adhex::driver
