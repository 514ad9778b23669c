// A benchmark's fit, whose recording the nodes make by one forward run of planted fields.
#pragma once

#include "driver/runner.hpp"

namespace adhex::driver {

Routine record_planted(Runner& runner);
/// Writes the outcome's errors of the fields, which the blocks have.
Routine score_planted(Runner& runner);

}  // namespace adhex::driver
