#include "fit/transfer.hpp"

#include <gtest/gtest.h>

#include <numeric>

#include "base/hash.hpp"
#include "fit/coarse_grid.hpp"

namespace adhex::fit {
namespace {

/// The middle block of nine, which are not cut between coarse cells.
struct Grids {
  explicit Grids(int stride, int layers)
      : problem{.grid = {{75, 70, layers}, {0.1, 0.12, 0.1}, {1, 2, 3}},
                .block_counts = {3, 3, 1},
                .dt = 0.01,
                .steps = 10},
        strides{stride, stride, layers == 1 ? 1 : stride},
        coarse(coarsened(problem, {strides, 0.01}).grid),
        fine_cells(problem.grid, problem.partition().box(4), 1, {}),
        transfer(fine_cells, coarse, strides) {}

  model::Problem problem;
  Index strides;
  Grid coarse;
  Cells fine_cells;
  Transfer transfer;
};

Values noise(std::size_t count, std::uint64_t seed) {
  Values values(count);
  for (std::size_t i = 0; i < count; ++i) values[i] = seeded_uniform(seed, i);
  return values;
}

TEST(Transfer, RestrictionIsTheTransposeOfProlongation) {
  for (const auto& [stride, layers] : {std::pair{2, 1}, {2, 9}, {4, 14}, {8, 1}}) {
    const Grids grids(stride, layers);
    const Values x = noise(grids.transfer.frame().size(), 1);
    const Values y = noise(grids.fine_cells.owned_count(), 2);
    const Values px = grids.transfer.prolong(x);
    const Values ry = grids.transfer.restrict(y);
    EXPECT_NEAR(std::inner_product(px.begin(), px.end(), y.begin(), 0.0),
                std::inner_product(x.begin(), x.end(), ry.begin(), 0.0), 1e-11);
  }
}

TEST(Transfer, ProlongationKeepsAPlane) {
  const auto plane = [](const Point& at) { return 1 + 2 * at[0] - 3 * at[1]; };
  for (const int stride : {2, 4, 8}) {
    const Grids grids(stride, 25);
    Values framed;
    grids.transfer.frame().for_each(
        [&](Index cell) { framed.push_back(plane(grids.coarse.position(cell))); });
    const Values owned = grids.transfer.prolong(framed);
    grids.fine_cells.for_each(grids.fine_cells.owned(), [&](Index cell, std::size_t i) {
      ASSERT_NEAR(owned[i], plane(grids.problem.grid.position(cell)), 1e-12);
    });
  }
}

}  // namespace
}  // namespace adhex::fit
