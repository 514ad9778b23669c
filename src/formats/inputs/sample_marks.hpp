// Numbers that recorders write in place of a missing sample, such as -9999 and -32768.
#pragma once

#include "formats/array.hpp"
#include "formats/inputs/reporter.hpp"

namespace adhex::formats {

/// Such a number becomes NaN if all other values are far smaller. Among values of its own size it
/// may be a true sample. It then stays, but raises a doubt if it is much more common than they are.
Array without_sample_marks(Array array, const Reporter& reporter);

}  // namespace adhex::formats
