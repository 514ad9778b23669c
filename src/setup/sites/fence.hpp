// Keeps a site that a fit moves from tissue that is not joined to its first place.
//
// A sphere can drift across a narrow gap, and a front that enters paces all tissue along its edge
// of the grid. The loss may miss that, since the cells that fire may have no recorded point.
#pragma once

#include "setup/cutters/cutting.hpp"
#include "setup/sites/find_sites.hpp"

namespace adhex::setup {

/// For a source's centre: bounds along each axis or a wall, within which it paces no tissue that
/// its front could reach only by a detour, unless one of the `points` there is early. Most are
/// infinite.
Fence fence_of(const model::Stimulus& source, const std::vector<TimedPoint>& points,
               const Grid& grid, const std::optional<Field>& mask);

bool is_within(const Fence& fence, const Point& place);

}  // namespace adhex::setup
