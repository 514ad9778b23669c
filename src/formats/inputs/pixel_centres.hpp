// A pixel that is wider than the cells has one time, and a front takes a while to cross it. So a
// fit takes it as one electrode: at the centre of its simulated cells, or at the nearest of them.
#pragma once

#include <optional>
#include <vector>

#include "formats/inputs/field.hpp"
#include "model/problem.hpp"

namespace adhex::formats {

bool has_wide_pixels(const Field& map, const Grid& grid);

/// Those that the block of `cells` owns, by pixel. No value depends on how the grid is cut. A
/// pixel's weight is the mean of its cells'.
std::vector<model::Centre> centres_of(const Field& map, const std::optional<Field>& weights,
                                      const std::optional<Field>& mask, const Cells& cells);

}  // namespace adhex::formats
