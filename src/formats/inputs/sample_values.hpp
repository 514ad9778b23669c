// What a recording's numbers show by themselves: marks such as -9999 in place of a missing sample,
// rows that are no samples, and sizes that are no signal's.
#pragma once

#include "formats/array.hpp"
#include "formats/inputs/reporter.hpp"

namespace adhex::formats {

/// Such a number becomes NaN if all other values are far smaller. Among values of its own size it
/// may be a true sample. It then stays, but raises a doubt if it is much more common than they are.
Array without_sample_marks(Array array, const Reporter& reporter);

/// Whether a row just under a table's header stands apart from the samples, as one of counts, gains
/// or baselines does: in most traces the step from it dwarfs those that follow, or the traces are
/// at rest only after it. A stored number that `scale` takes to 0 is their rest.
bool starts_with_settings(const Array& array, const std::function<double(double)>& scale);

/// No signal in mV is all whole numbers, as a converter's counts are, or exceeds a membrane's
/// swing.
std::optional<std::string> unlike_millivolts(const Array& array);

}  // namespace adhex::formats
