// A mask or a region holds 0 and one other value. With more, it does not say which cells are meant.
#pragma once

#include "formats/array.hpp"
#include "formats/inputs/reporter.hpp"

namespace adhex::formats {

/// Raises the doubt "mask-values" for several labels, or for the fractions that resampling leaves.
void weigh_mask_values(const ArrayPtr& mask, const Reporter& reporter);

}  // namespace adhex::formats
