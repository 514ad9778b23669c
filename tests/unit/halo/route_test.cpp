#include "halo/route.hpp"

#include <gtest/gtest.h>

#include <numeric>

namespace adhex::halo {
namespace {

TEST(Route, ALongOneMovesAndTalliesWhatItsPlanesDo) {
  const Grid grid{{7, 150, 131}, {1, 1, 1}};
  const Cells cells(grid, grid.box(), 0, {});
  const Layout layout = [&](Index cell) { return cells.owned_index(cell); };
  Values field(cells.owned_count());
  std::iota(field.begin(), field.end(), 1);

  Tally planes;
  for (int x = 0; x < grid.shape[0]; ++x) {
    planes.add(Route(cells, {{x, 0, 0}, {x + 1, 150, 131}}, layout).hash(field.data(), 5));
  }
  Values values(field.size());
  EXPECT_EQ(Route(cells, grid.box(), layout).read(field.data(), values.data(), 5), planes);
  EXPECT_EQ(values, field);
}

}  // namespace
}  // namespace adhex::halo
