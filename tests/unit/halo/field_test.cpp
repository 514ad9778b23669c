#include "halo/field.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <numeric>

#include "base/hash.hpp"
#include "halo/fours.hpp"
#include "support/random_grid.hpp"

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

/// Takes and rounds a box of one field, and adds it to another. Returns what was tallied.
Tally take_and_add(std::uint64_t seed) {
  const Grid grid{{5, 9, 3 + static_cast<int>(seed % 11)}, {1, 1, 1}};
  const Cells cells(grid, grid.box(), 0,
                    Cells::pack_mask(grid, grid.box(), 0, testing::random_tissue(grid, seed)));
  const Box box{{1, 0, 1}, grid.shape};
  const Route route(cells, box, [&](Index cell) { return cells.owned_index(cell); });
  Values from(cells.owned_count());
  for (std::size_t i = 0; i < from.size(); ++i) from[i] = seeded_uniform(seed, i);
  Values to(from.size(), 1);
  Values left = from;
  Values sums = to;
  cells.for_each(box, [&](Index cell, std::size_t /*i*/) {
    sums[cells.owned_index(cell)] +=
        std::rint(std::exchange(left[cells.owned_index(cell)], 0) * 256) / 256;
  });
  const auto actual_parity = [&] {
    return parity_of(std::as_bytes(std::span(from))) ^ parity_of(std::as_bytes(std::span(to)));
  };
  Parity parity = actual_parity();
  const Field source(from.data(), nullptr, &parity);
  const Field target(to.data(), nullptr, &parity);
  Tally tally;
  {
    Walk taking(source, route, seed);
    Walk adding(target, route, seed);
    Route::for_each_leg(route.parts(), {}, [&](Route::Leg leg) {
      Values values(leg.part.count);
      taking.take(leg, values.data(), -8);
      adding.add(leg, values.data());
    });
    EXPECT_EQ(tally = taking.tally(), adding.tally());
  }
  EXPECT_EQ(from, left);
  EXPECT_EQ(to, sums);
  EXPECT_EQ(parity, actual_parity());
  EXPECT_EQ(tally.count, route.size());
  return tally;
}

TEST(Field, RunsOfAnyLengthAreMovedAlikeByPlainLoopsAndByAvx2) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    const Tally widest = take_and_add(seed);
    const bool had_avx2 = std::exchange(uses_avx2_fours, false);
    EXPECT_EQ(take_and_add(seed), widest) << seed;
    uses_avx2_fours = had_avx2;
  }
}

}  // namespace
}  // namespace adhex::halo
