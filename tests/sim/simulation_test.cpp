#include "sim/simulation.hpp"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdlib>

namespace adhex::sim {
namespace {

class Simulation : public testing::Test {
  void SetUp() override { spdlog::set_level(spdlog::level::off); }
};

TEST_F(Simulation, KeepsEveryPromiseUnderFaults) {
  std::size_t recoveries_in_reverse = 0;
  std::size_t team_epochs = 0;
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    const Verdict verdict = simulate({seed});
    EXPECT_EQ(verdict.violation, "") << "replay it: adhex_sim " << seed << " --verbose";
    recoveries_in_reverse += verdict.recoveries_in_reverse;
    team_epochs += verdict.team_epochs;
  }
  EXPECT_GT(recoveries_in_reverse, 10U);
  EXPECT_GT(team_epochs, 10U);
}

TEST_F(Simulation, KeepsThemOnManyMachines) { EXPECT_EQ(simulate({0, 64}).violation, ""); }

TEST_F(Simulation, ASeedReplaysExactly) {
  std::vector<std::uint64_t> traces;
  for (std::uint64_t seed = 0; seed < 10; ++seed) traces.push_back(simulate({seed}).trace);
  for (std::uint64_t seed = 10; seed-- > 0;)
    EXPECT_EQ(simulate({seed}).trace, traces[seed]) << seed;
  EXPECT_NE(traces[0], traces[1]);
}

class Planted : public Simulation, public testing::WithParamInterface<const char*> {};

void exit_once_caught(const std::string& bug) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    if (simulate({.seed = seed, .bug = bug}).violation.empty()) continue;
    if (simulate({seed}).violation.empty()) std::_Exit(1);
  }
}

// In a process of its own, since a bug may also break an invariant, which stops the program.
TEST_P(Planted, BugIsCaught) { EXPECT_DEATH(exit_once_caught(GetParam()), ""); }

std::string test_name(const testing::TestParamInfo<const char*>& bug) {
  std::string name = bug.param;
  std::ranges::replace(name, '-', '_');
  return name;
}

INSTANTIATE_TEST_SUITE_P(Simulation, Planted,
                         testing::Values("ack-before-sync", "one-copy-counts",
                                         "same-machine-counts-twice", "skip-checksum",
                                         "missing-epoch-check", "release-out-of-order",
                                         "submit-retry-duplicates", "save-reported-early",
                                         "save-forgets-accumulators", "restore-forgets-ledger",
                                         "resume-adds-again", "save-forgets-checkpoint"),
                         test_name);

}  // namespace
}  // namespace adhex::sim
