// The connected parts of a set of cells, which is held as runs so that a large one stays small.
#pragma once

#include <optional>
#include <vector>

#include "grid/cells.hpp"
#include "setup/formats.hpp"

namespace adhex::setup {

/// The offsets from a cell to itself and its 26 neighbours.
inline constexpr Box neighbourhood{{-1, -1, -1}, {2, 2, 2}};

/// Adds a cell to runs that are being made in C order.
void append_cell(std::vector<CellRun>& runs, Index cell);

/// Cells that touch, also by an edge, a corner or a periodic seam, are of one island.
class Islands {
 public:
  /// The runs may come in any order, and must not overlap.
  Islands(const Grid& grid, std::vector<CellRun> runs);

  /// In the C order of their first cells.
  std::size_t count() const { return sizes_.size(); }
  std::uint64_t size(std::size_t island) const { return sizes_[island]; }
  std::optional<std::size_t> at(Index cell) const;

  /// Each island's cells, in C order.
  std::vector<std::vector<Index>> cells() const;

  /// The islands of the cells in `window` alone.
  Islands within(const Box& window) const;

 private:
  /// The first run that holds `cell` or comes after it. It is quick if that is a little after
  /// `hint`.
  std::size_t find(Index cell, std::size_t hint) const;
  /// Calls visit(place) for each run that overlaps `run`, and moves `hint` to the first.
  void for_each_overlap(const CellRun& run, std::size_t& hint, const auto& visit) const;
  /// There is a hint for each row around.
  void for_each_neighbour(const CellRun& run, std::array<std::size_t, 9>& hints,
                          const auto& visit) const;

  Grid grid_;
  std::vector<CellRun> runs_;
  std::vector<std::size_t> islands_;  ///< Of each run.
  std::vector<std::uint64_t> sizes_;
};

/// The island of active `elements` that `cell` is a corner of.
std::optional<std::size_t> island_of_corner(const Islands& elements, Index cell);

}  // namespace adhex::setup
