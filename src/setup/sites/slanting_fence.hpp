// A fence along a wall that follows no axis. A box beside such a wall holds only a corner of the
// places that are clear of it.
#pragma once

#include <optional>
#include <span>

#include "setup/cutters/cutting.hpp"

namespace adhex::setup {

struct Clearance {
  Point center{};    ///< The site's first.
  double reach = 0;  ///< mm that it is to keep from each cell of a wall.
  double slack = 0;  ///< mm by which it may come nearer, since it lies between cells.
};

/// Narrows a fence by the plane that best parts the centre from the `walls` within `look` mm.
/// Nothing if that follows an axis, or if a cell can't be kept off so.
std::optional<Fence> slanting_fence(Fence fence, std::span<const Point> walls,
                                    const Clearance& clearance, double look);

/// Gives the ranges of a centre their fence's slant, if it has one.
void add_slant(const Fence& fence, std::span<fit::SourceRange, 3> ranges);

}  // namespace adhex::setup
