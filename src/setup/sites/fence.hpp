// Keeps a site that a fit moves from tissue that is not joined to its first place.
//
// A sphere can drift across a narrow gap, and a front that enters paces all tissue along its edge
// of the grid. The loss objects to that only if the other tissue has recorded points.
#pragma once

#include "setup/cutters/cutting.hpp"
#include "setup/sites/find_sites.hpp"

namespace adhex::setup {

/// For a source's centre: bounds along each axis, within which it paces no tissue that has none of
/// the `points` and that its front could reach only by a detour. Most are infinite.
Fence fence_of(const model::Stimulus& source, const std::vector<TimedPoint>& points,
               const Grid& grid, const std::optional<Field>& mask);

}  // namespace adhex::setup
