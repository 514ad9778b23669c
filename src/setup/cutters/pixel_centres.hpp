// A pixel has one time, and a front takes a while to cross it. So unless the cells lie at pixels'
// centres, a fit takes each as one electrode: at the centre of the tissue that it covers.
#pragma once

#include <optional>
#include <vector>

#include "formats/inputs/field.hpp"
#include "model/problem.hpp"
#include "setup/formats.hpp"

namespace adhex::setup {

/// Whether some cell is not at the centre of its pixel.
bool has_own_centres(const Field& map, const Grid& grid);

/// Those that the block of `cells` owns, by pixel. No value depends on how the grid is cut. A
/// pixel's weight is the mean of its cells'.
std::vector<model::Centre> centres_of(const Field& map, const std::optional<Field>& weights,
                                      const std::optional<Field>& mask, const Cells& cells);

}  // namespace adhex::setup
