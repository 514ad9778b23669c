#include "grid/cells.hpp"

#include <gtest/gtest.h>

#include "support/random_grid.hpp"

namespace adhex {
namespace {

TEST(Partition, BlocksTileTheGridAndItsImages) {
  for (std::uint64_t seed = 0; seed < 50; ++seed) {
    const Partition partition = testing::random_partition(seed);
    partition.grid.pad(partition.grid.box(), 9).for_each([&](Index cell) {
      const Index place = partition.place_of(cell);
      ASSERT_TRUE(partition.box_at(place).contains(cell));
      ASSERT_TRUE(partition.box(partition.block_at(place)).contains(partition.grid.wrap(cell)));
    });
  }
}

TEST(Cells, AgreeWithTheDefinitionOfMass) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    const Partition partition = testing::random_partition(seed);
    const Grid& grid = partition.grid;
    const auto tissue = testing::random_tissue(grid, seed);
    const auto active = [&](Index element) {
      bool all = true;
      element_corners.for_each([&](Index corner) {
        const Index cell = grid.wrap(element + corner);
        all = all && grid.box().contains(cell) && tissue(cell);
      });
      return all;
    };
    const Box owned = partition.box(seed % partition.blocks().size());
    const Cells cells(grid, owned, 3, Cells::pack_mask(grid, owned, 3, tissue));
    std::size_t count = 0;
    cells.padded().for_each([&](Index cell) {
      int corners = 0;
      element_corners.for_each([&](Index corner) { corners += active(cell - corner) ? 1 : 0; });
      ASSERT_EQ(cells.corners(cell), corners);
      ASSERT_EQ(cells.element_active(cell), active(cell));
      if (corners == 0) return;
      ASSERT_EQ(cells.padded_index(cell), count++);
    });
    cells.for_each(owned,
                   [&](Index cell, std::size_t i) { ASSERT_EQ(cells.owned_index(cell), i); });
  }
}

}  // namespace
}  // namespace adhex
