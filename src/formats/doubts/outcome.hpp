// The doubts of a cardiac job that show only after its run. They are raised as the result is
// fetched, so a lasting cluster still has it for a user who then accepts them in ADHEX_ACCEPT.
#pragma once

#include "formats/result_folder.hpp"

namespace adhex::formats {

/// Raises them, and notes in `result` those that are accepted.
void examine_outcome(Result& result);

}  // namespace adhex::formats
