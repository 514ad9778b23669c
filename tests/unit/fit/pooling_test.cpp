#include "fit/pooling.hpp"

#include <gtest/gtest.h>

namespace adhex::fit {
namespace {

TEST(Pooling, ABeatWithOnlyUnexplainedTracesKeepsItsFront) {
  model::Problem problem;
  problem.blocks.push_back({.cells = 1000});
  model::Beat& beat = problem.beats.emplace_back();
  beat.receivers = std::vector<model::Receiver>(1);
  beat.trace_observation = model::Observation::traces;
  const auto front = [&](std::uint64_t unactivated, double residual) {
    BeatOutcome outcome;
    outcome.unactivated = unactivated;
    outcome.trace_rms = residual;
    return std::array{front_of(problem, 0, outcome)};
  };
  EXPECT_TRUE(loses_a_front(front(0, 1.4), front(990, 1)));
  EXPECT_FALSE(loses_a_front(front(0, 1.4), front(990, 0.1)));
}

}  // namespace
}  // namespace adhex::fit
