#include <gtest/gtest.h>

#include "model/band/bound.hpp"
#include "model/larchmont.hpp"

namespace adhex::model {
namespace {

TEST(Kinks, AreInReachOfALargeRunsDriftOnlyOnceItHasBuiltUp) {
  constexpr int far_step = 704;
  constexpr double amplification = 1.7;
  Problem problem = larchmont_problem(larchmont_shape, larchmont_steps, 1);
  problem.blocks = {{0, problem.grid.box().size()}};
  Beat beat = problem.beats.front();
  const auto count_at = [&](int step, double off) {
    const Values times{step * problem.dt + off};
    const Values ones{1};
    const Reach reach = reach_of_kinks(problem, beat, far_step, amplification);
    return find_kinks(times, ones, ones, problem.dt, reach).count;
  };
  EXPECT_EQ(count_at(100, 5e-14), 1U);
  EXPECT_EQ(count_at(1000, 2e-13), 0U);
  EXPECT_EQ(count_at(3900, 2e-13), 1U);
  EXPECT_EQ(count_at(3900, 3e-13), 0U);
  beat.stimuli.back().end_step = 2000;  // Its cells linger in the narrow band.
  EXPECT_EQ(count_at(3900, 3e-13), 1U);
}

}  // namespace
}  // namespace adhex::model
