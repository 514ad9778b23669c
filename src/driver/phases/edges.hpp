// The edges of a sheet, a strip or a slab, beyond which the recorded tissue might go on.
#pragma once

#include <algorithm>
#include <cmath>

#include "driver/phases/fitted.hpp"

namespace adhex::driver {

/// One at least.
inline int cells_in(double width, double spacing) {
  return std::max(static_cast<int>(std::lround(width / spacing)), 1);
}

/// All of the tissue's walls that face one way.
struct Edge {
  int axis;
  int side;  ///< -1 or 1
  double spacing;
  double length = 0;  ///< mm

  int cells_in(double width) const { return driver::cells_in(width, spacing); }
  /// Writes 1 in the cells that are so many or more from it, and 0 in the others.
  void add_beyond(int cells, const std::string& into, sweep::Ops& ops) const {
    ops.insert(ops.end(), {fit::Combine{into, {}, 1}, sweep::Look{into, into, axis, side * cells}});
  }
  /// The other way round.
  void add_within(int cells, const std::string& into, sweep::Ops& ops) const {
    add_beyond(cells, into, ops);
    ops.emplace_back(fit::Combine{into, {{-1, into}}, 1});
  }
};

/// Whatever the tissue's mask. A whole heart has none: it is about as thick along two axes, or all
/// three.
Routine find_edges(const Fitted& fitted, std::vector<Edge>& edges);

}  // namespace adhex::driver
