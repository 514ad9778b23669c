#include "fit/smoother.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>
#include <numeric>

#include "base/planted.hpp"
#include "fit/objective.hpp"
#include "halo/unsound.hpp"
#include "rig.hpp"

namespace adhex::fit {
namespace {

bool everywhere(Index /*cell*/) { return true; }

Values blurred(Rig& rig, double width, const Values& values) {
  rig.scatter(solution_name, values);
  rig.run({Blur{width}});
  return rig.gather(solution_name);
}

Values noise(const Grid& grid, std::uint64_t seed) {
  Values values(grid.box().size());
  for (std::size_t i = 0; i < values.size(); ++i) values[i] = seeded_uniform(seed, i);
  return values;
}

double dot(const Values& a, const Values& b) {
  return std::inner_product(a.begin(), a.end(), b.begin(), 0.0);
}

TEST(Blur, IsItsOwnTransposeAndKnowsNoBlocks) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    const Partition partition = testing::random_partition(seed);
    const Grid& grid = partition.grid;
    const auto tissue = testing::random_tissue(grid, seed);
    Rig cut(partition, tissue, {});
    Rig whole({grid}, tissue, {});
    const double width = 1.5 * std::ranges::min(grid.spacing);
    const Values x = noise(grid, seed + 100);
    const Values y = noise(grid, seed + 200);
    ASSERT_EQ(blurred(cut, width, x), blurred(whole, width, x));
    ASSERT_NEAR(dot(blurred(cut, width, x), y), dot(x, blurred(cut, width, y)), 1e-11);
  }
}

TEST(Blur, FindsAFlipInEachVectorThatRestsBetweenItsRounds) {
  const Grid grid{{12, 10, 1}, {1, 1, 1}};
  const Cells cells(grid, grid.box(), 1, {});
  const auto blur = [&] {
    Blurring blurring({3}, cells, noise(grid, 1));
    while (!blurring.stale().empty()) blurring.sweep();
    return blurring.result();
  };
  EXPECT_NO_THROW(blur());
  for (int place = 0; place < 30; ++place) {
    const PlantBug plant("flip-in-a-blur", place);
    EXPECT_THROW(blur(), halo::Corrupted) << place;
  }
}

TEST(Blur, HasItsWidthInMillimetresOnAnySpacing) {
  for (const int side : {20, 80}) {
    const double h = 20.0 / side;
    const Grid grid{{2 * side + 1, 2, 1}, {h, 1, 1}};
    Rig rig({grid, {3, 1, 1}}, everywhere, {});
    Values line;
    Values square;
    grid.box().for_each([&](Index cell) {
      line.push_back(cell[0] == side ? 0.5 : 0);
      square.push_back(std::pow(h * (cell[0] - side), 2));
    });
    const Values spread = blurred(rig, 3, line);
    EXPECT_NEAR(std::accumulate(spread.begin(), spread.end(), 0.0), 1, 1e-9);
    EXPECT_NEAR(std::sqrt(dot(spread, square)), 3, 0.1);
  }
}

TEST(Blur, TheSlopesAreTheDerivativeThroughIt) {
  const Partition partition{{{9, 7, 3}, {0.5, 0.4, 0.6}}, {2, 2, 1}};
  const Grid& grid = partition.grid;
  const Unknown unknown{"a", {"a"}, {0.01, 100}};
  const Settings settings{.unknowns = {unknown}, .weight = 0.0, .blur = 1};
  const Objective objective(settings, 1, {.neighbourhood = neighbourhood(grid)});
  const Values gradient = noise(grid, 1);
  Rig rig(partition, everywhere, {{"guess_a", Values(gradient.size(), 2)}, {"grad_a", gradient}});
  const Values direction = noise(grid, 2);
  const auto loss_at = [&](double length) {
    Values levels = noise(grid, 3);
    for (std::size_t i = 0; i < levels.size(); ++i) levels[i] += length * direction[i];
    rig.scatter("level.a", levels);
    std::vector<FieldOp> ops;
    objective.add_expand(unknown, ops);
    objective.add_differentiate(unknown, {}, ops);
    rig.run(ops);
    return dot(rig.gather("a"), gradient);
  };
  const double rise = (loss_at(1e-5) - loss_at(-1e-5)) / 2e-5;
  loss_at(0);
  EXPECT_NEAR(dot(rig.gather("slope.a"), direction), rise, 1e-7 * std::abs(rise));
}

}  // namespace
}  // namespace adhex::fit
