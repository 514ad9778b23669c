// Takes a fit whose search has ended back to that point, so that one release finds all of its trust
// and error bars.
#pragma once

#include "saves/job_state.hpp"

namespace adhex::saves {

/// `progress` is before_evaluation(). That of any other job stays as it is.
Progress before_trust(Progress progress);

}  // namespace adhex::saves
