// The time step and the number of steps, from what [time] gives and what the tissue allows.
#pragma once

#include "formats/job_file.hpp"
#include "setup/formats.hpp"

namespace adhex::setup {

/// Sets dt and steps. A dt above `stable_step` is bad input. A chosen one is no longer than
/// `accurate_step`.
void settle_time(const JobFile& file, double stable_step, double accurate_step,
                 model::Problem& problem);

/// Rounded up. Bad input past the limit.
int steps_in(double duration, double dt);

/// Bad input unless it is a whole number.
int steps_between_values(double trace_interval, double dt);

/// Sets the stride and the thinning of the signals, once the steps are known.
void settle_samples(const JobFile& file, model::Problem& problem);

}  // namespace adhex::setup
