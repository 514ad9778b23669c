// A triangular filter in time.
#pragma once

#include <span>

namespace adhex::model {

/// Replaces each value by the sum over i of max(0, 1 - |i - its place| / width) row[i]. That is its
/// own transpose. The time that it takes does not grow with the width.
void smooth_row(std::span<double> row, double width);

}  // namespace adhex::model
