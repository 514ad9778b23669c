// Seeded small grids that hit the awkward cases: sheets, seams, thin blocks and ragged masks.
#pragma once

#include <functional>
#include <random>

#include "base/hash.hpp"
#include "grid/cells.hpp"

namespace adhex::testing {

using Tissue = std::function<bool(Index cell)>;

inline Partition random_partition(std::uint64_t seed) {
  std::mt19937_64 random(seed);
  Partition partition;
  for (int axis = 0; axis < 3; ++axis) {
    const int cells = random() % 8 == 0 ? 1 : 2 + static_cast<int>(random() % 12);
    partition.grid.shape[axis] = cells;
    partition.grid.spacing[axis] = 0.2 + 0.01 * static_cast<double>(random() % 10);
    partition.grid.periodic[axis] = random() % 3 == 0;
    partition.counts[axis] = 1 + static_cast<int>(random() % std::min(cells, 4));
  }
  return partition;
}

/// All tissue for one seed in three, and otherwise full of holes.
inline Tissue random_tissue(const Grid& grid, std::uint64_t seed) {
  return [grid, seed](Index cell) {
    return seed % 3 == 0 || seeded_uniform(seed, grid.global_index(cell)) < 0.85;
  };
}

}  // namespace adhex::testing
