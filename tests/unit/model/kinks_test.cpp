#include <gtest/gtest.h>

#include "model/band/bound.hpp"
#include "model/larchmont.hpp"

namespace adhex::model {
namespace {

TEST(Kinks, AreInReachOfALargeRunsRoundingAndOfWhatAmplifiesIt) {
  Problem problem = larchmont_problem(larchmont_shape, larchmont_steps, 1);
  problem.blocks = {{0, problem.grid.box().size()}};
  const auto count_at = [&](int step, double off, double amplification) {
    const Values times{step * problem.dt + off};
    const Values ones{1};
    return find_kinks(times, ones, ones, problem.dt, reach_of_kinks(problem, amplification)).count;
  };
  EXPECT_EQ(count_at(100, 5e-14, 1.7), 1U);
  EXPECT_EQ(count_at(1000, 2e-13, 1.7), 0U);
  EXPECT_EQ(count_at(1000, 2e-13, 8), 1U);
}

}  // namespace
}  // namespace adhex::model
