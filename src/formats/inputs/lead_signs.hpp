// Names match apart from their punctuation and the order of their words. For a lead those give its
// sign: "-aVR" is not "aVR", and neither "B-A" nor "A+B" is "A-B".
#pragma once

#include "formats/inputs/trace_rows.hpp"

namespace adhex::formats {

/// Refuses a recording whose name for a lead matches, but has another sign.
void refuse_other_signs(const Array& table, const ListedReceivers& leads);

}  // namespace adhex::formats
