// Which problems may sleep, as far as that can be told before they run.
#pragma once

#include "model/problem.hpp"

namespace adhex::model {

/// Whether the band has been shown to give a dense run's results for this grid, model and
/// parameters. No beat may have receivers, and the blocks must suit the tiles too.
bool may_sleep(const Problem& problem);

}  // namespace adhex::model
