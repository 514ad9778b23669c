#include "fit/regulariser.hpp"

#include <gtest/gtest.h>

#include <cmath>

#include "rig.hpp"

namespace adhex::fit {
namespace {

const Unknown unknown{"a", {"a"}, {0.1, 10}};

/// The regulariser's value and slopes.
std::pair<double, Values> penalty(Rig& rig, Regulariser kind, const Values& levels) {
  rig.scatter("level.a", levels);
  rig.scatter("a", Values(levels.size()));
  rig.scatter("grad_a", Values(levels.size()));
  const double value = rig.run({Differentiate{unknown, {kind, 0.5}}})[0];
  return {value, rig.gather("slope.a")};
}

Values noise(const Grid& grid, std::uint64_t seed) {
  Values values(grid.box().size());
  for (std::size_t i = 0; i < values.size(); ++i) values[i] = seeded_uniform(seed, i);
  return values;
}

TEST(Regulariser, SlopesAreItsDerivativeAcrossBlocksSeamsAndHoles) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    const Partition partition = testing::random_partition(seed);
    const auto tissue = testing::random_tissue(partition.grid, seed);
    Rig cut(partition, tissue, {});
    Rig whole({partition.grid}, tissue, {});
    const auto kind = seed % 2 == 0 ? Regulariser::smoothness : Regulariser::total_variation;
    const Values levels = noise(partition.grid, seed + 100);
    const Values direction = noise(partition.grid, seed + 200);
    const auto [value, slopes] = penalty(cut, kind, levels);
    ASSERT_EQ(value, penalty(whole, kind, levels).first);

    const double h = 1e-6;
    Values up = levels;
    Values down = levels;
    double slope = 0;
    for (std::size_t i = 0; i < levels.size(); ++i) {
      up[i] += h * direction[i];
      down[i] -= h * direction[i];
      slope += slopes[i] * direction[i];
    }
    const double rise = penalty(cut, kind, up).first - penalty(cut, kind, down).first;
    ASSERT_NEAR(rise / (2 * h), slope, 1e-8 * value) << seed;
  }
}

TEST(Regulariser, ARampCostsTheSameInEachCellAtAnySpacing) {
  for (const double h : {0.1, 0.7}) {
    const Grid grid{{11, 4, 1}, {h, 0.3, 0.3}};
    Rig rig({grid, {3, 2, 1}}, [](Index /*cell*/) { return true; }, {});
    Values levels;
    grid.box().for_each([&](Index cell) { levels.push_back(3 * grid.position(cell)[0]); });
    EXPECT_NEAR(penalty(rig, Regulariser::smoothness, levels).first, 0.5 * 40 * 4.5, 1e-10);
    EXPECT_NEAR(penalty(rig, Regulariser::total_variation, levels).first,
                0.5 * 40 * (std::hypot(3, gentle_gradient) - gentle_gradient), 1e-10);
  }
}

}  // namespace
}  // namespace adhex::fit
