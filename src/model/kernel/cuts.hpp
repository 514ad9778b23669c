// How a round's awake lines are cut into work that fits the cache, and that threads can share. No
// bit depends on the cuts.
//
// Along x they are cut into slabs of equal work, which depend on each other in no way. For that, a
// slab draws back from each cut by one plane at every step. The wedge that is left round a cut is a
// seam, and is computed after the slabs on both its sides.
//
// Along y each slab and seam is cut into strips. With every step, a strip lies one row lower. So it
// needs only that the strip below it is a plane further on, and strips form a pipeline.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <vector>

#include "model/kernel/selection.hpp"

namespace adhex::model {

/// Seams are read from memory a second time, so a slab is thick enough to keep most of its work.
constexpr int thinnest_slab(int stages) { return std::max(3 * stages, 4); }

/// A slab or a seam.
struct Piece {
  Range planes;  ///< At the first stage.
  /// The numbers of the cuts at its ends. A seam has the same at both.
  std::optional<int> lower_cut;
  std::optional<int> upper_cut;

  bool is_seam() const { return lower_cut && lower_cut == upper_cut; }
  /// At the n-th stage. A slab's first plane is also the last of the seam below it: the slab
  /// computes its elements, and the seam its cells.
  Range planes_at(int n) const {
    if (is_seam()) return {planes.begin - n, planes.end + n};
    return {planes.begin + (lower_cut ? n : 0), planes.end - (upper_cut ? n : 0)};
  }
  /// The n-th stage visits plane x at the front x + n.
  Range fronts(int stages) const { return {planes.begin, planes_at(stages - 1).end + stages - 1}; }
};

struct Strip {
  Piece piece;
  Range rows;                               ///< At the first stage.
  std::optional<int> below;                 ///< The strip that it follows.
  std::array<std::optional<int>, 2> after;  ///< For a seam: the last strips of its two slabs.
  int fronts_before = 0;                    ///< Of the other pieces that come before its own.
};

struct Cuts {
  /// A slice should have at most `most_lines`. Each of the `threads` gets work, if there is enough.
  /// Only the planes that every step changes, `inner`, are cut.
  Cuts(const Selection& awake, int stages, int most_lines, int threads, Range inner);

  std::vector<int> planes;  ///< The first of each slab that has a cut below it.
  /// In the order in which they are to begin.
  std::vector<Strip> strips;
  /// For each cut: the last strips of its seam, and of the slab above.
  std::vector<std::array<std::optional<int>, 2>> ends;
  int fronts = 0;  ///< Of all pieces.
};

}  // namespace adhex::model
