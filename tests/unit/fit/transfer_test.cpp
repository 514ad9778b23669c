#include "fit/transfer.hpp"

#include <gtest/gtest.h>

#include <numeric>

#include "base/hash.hpp"
#include "fit/coarse_grid.hpp"

namespace adhex::fit {
namespace {

/// The middle block of nine, and its twin.
struct Twins {
  explicit Twins(int stride, int layers)
      : problem{.grid = {{75, 70, layers}, {0.1, 0.12, 0.1}, {1, 2, 3}},
                .block_counts = {3, 3, 1},
                .dt = 0.01,
                .steps = 10,
                .blocks = {{0}, {1}, {2}, {3}, {4}, {5}, {6}, {7}, {8}},
                .granule = stride},
        strides{stride, stride, layers == 1 ? 1 : stride},
        coarse(coarsened(problem, {strides, 0.01})),
        fine_cells(problem.grid, problem.partition().box(4), 1, {}),
        coarse_cells(coarse.grid, coarse.partition().box(4), 1, {}),
        transfer(fine_cells, coarse, 4, strides) {}

  model::Problem problem;
  Index strides;
  model::Problem coarse;
  Cells fine_cells;
  Cells coarse_cells;
  Transfer transfer;
};

Values noise(std::size_t count, std::uint64_t seed) {
  Values values(count);
  for (std::size_t i = 0; i < count; ++i) values[i] = seeded_uniform(seed, i);
  return values;
}

TEST(Transfer, RestrictionIsTheTransposeOfProlongation) {
  for (const auto& [stride, layers] : {std::pair{2, 1}, {2, 9}, {4, 14}, {8, 1}}) {
    const Twins twins(stride, layers);
    const Values x = noise(twins.coarse_cells.padded_count(), 1);
    const Values y = noise(twins.fine_cells.owned_count(), 2);
    const Values px = twins.transfer.prolong(twins.coarse_cells, x);
    const Values ry = twins.transfer.restrict(twins.coarse_cells, y);
    EXPECT_NEAR(std::inner_product(px.begin(), px.end(), y.begin(), 0.0),
                std::inner_product(x.begin(), x.end(), ry.begin(), 0.0), 1e-11);
  }
}

TEST(Transfer, ProlongationKeepsAPlane) {
  const auto plane = [](const Point& at) { return 1 + 2 * at[0] - 3 * at[1]; };
  for (const int stride : {2, 4, 8}) {
    const Twins twins(stride, 25);
    Values padded;
    twins.coarse_cells.for_each(twins.coarse_cells.padded(), [&](Index cell, std::size_t /*i*/) {
      padded.push_back(plane(twins.coarse.grid.position(cell)));
    });
    const Values owned = twins.transfer.prolong(twins.coarse_cells, padded);
    twins.fine_cells.for_each(twins.fine_cells.owned(), [&](Index cell, std::size_t i) {
      ASSERT_NEAR(owned[i], plane(twins.problem.grid.position(cell)), 1e-12);
    });
  }
}

}  // namespace
}  // namespace adhex::fit
