// A stencil model's sphere or box as a sum of point sources, each the transpose of a receiver. Its
// strength is its volume, or one cell's if that is more, wherever the cells lie.
#pragma once

#include <vector>

#include "model/interpolation.hpp"

namespace adhex::model::stencil {

/// What its amplitude is multiplied by at the unwrapped cells of `among`, where that is not 0. A
/// cell's bits do not depend on `among`.
std::vector<CellShare> source_shares(const Stimulus& stimulus, const Grid& grid, int radius,
                                     const Box& among);

}  // namespace adhex::model::stencil
