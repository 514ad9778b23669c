// Where each cell of a box finds another, in a padded vector. It works by runs of cells, which is
// several times as fast as asking for each cell's place.
#pragma once

#include <cstdint>
#include <vector>

#include "grid/cells.hpp"

namespace adhex {

using Places = std::vector<std::uint32_t>;

inline constexpr std::uint32_t beyond_the_tissue = ~0U;

/// For each simulated cell of `box`, the place of the one that is `steps` on along `axis`, or back
/// if that is negative. It is beyond_the_tissue unless all cells on the way are simulated.
Places places_seen(const Cells& cells, const Box& box, int axis, int steps);

}  // namespace adhex
