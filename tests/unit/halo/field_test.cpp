#include "halo/field.hpp"

#include <gtest/gtest.h>

#include <numeric>

namespace adhex::halo {
namespace {

TEST(Field, ALongRouteMovesAndTalliesWhatItsPlanesDo) {
  const Grid grid{{7, 150, 131}, {1, 1, 1}};
  const Cells cells(grid, grid.box(), 0, {});
  const Layout layout = [&](Index cell) { return cells.owned_index(cell); };
  Values field(cells.owned_count());
  std::iota(field.begin(), field.end(), 1);

  Tally planes;
  for (int x = 0; x < grid.shape[0]; ++x) {
    planes.add(
        Field(field.data()).hash(Route(cells, {{x, 0, 0}, {x + 1, 150, 131}}, layout), {}, 5));
  }
  Values values(field.size());
  EXPECT_EQ(Field(field.data()).pack(Route(cells, grid.box(), layout), {}, 5, values.data()),
            planes);
  EXPECT_EQ(values, field);
}

}  // namespace
}  // namespace adhex::halo
