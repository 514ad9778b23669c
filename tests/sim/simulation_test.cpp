#include "sim/simulation.hpp"
#include "support/sweeps.hpp"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>

namespace adhex::sim {
namespace {

class Simulation : public testing::Test {
  void SetUp() override { spdlog::set_level(spdlog::level::off); }
};

TEST_F(Simulation, KeepsEveryPromiseUnderFaults) {
  std::size_t recoveries_in_reverse = 0;
  std::size_t team_epochs = 0;
  std::size_t resumed_with_room = 0;
  for (std::uint64_t seed = 0; seed < swept(100); ++seed) {
    const Verdict verdict = simulate({seed});
    EXPECT_EQ(verdict.violation, "") << "replay it: adhex_sim " << seed << " --verbose";
    recoveries_in_reverse += verdict.recoveries_in_reverse;
    team_epochs += verdict.team_epochs;
    resumed_with_room += verdict.resumed - verdict.short_of_room;
  }
  if (!sweeps_are_whole) return;
  EXPECT_GT(recoveries_in_reverse, 10U);
  EXPECT_GT(team_epochs, 10U);
  EXPECT_GT(resumed_with_room, 100U);
}

TEST_F(Simulation, KeepsThemWithFaultsDuringMoves) {
  std::size_t moves = 0;
  for (std::uint64_t seed = 0; seed < swept(15); ++seed) {
    const Verdict verdict = simulate({.seed = seed, .moves = true});
    EXPECT_EQ(verdict.violation, "") << "replay it: adhex_sim " << seed << " --moves --verbose";
    moves += verdict.moves;
  }
  EXPECT_GT(moves, sweeps_are_whole ? 30U : 0U);
}

TEST_F(Simulation, RepeatsNoStepAndEndsEveryJobOnTightDisksWithoutFaults) {
  std::size_t moves = 0;
  for (std::uint64_t seed = 0; seed < swept(20); ++seed) {
    const Verdict verdict = simulate({.seed = seed, .zones = seed % 2 == 0 ? 0 : 2, .tight = true});
    EXPECT_EQ(verdict.violation, "")
        << "replay it: adhex_sim " << seed << " --tight --zones " << seed % 2 * 2;
    moves += verdict.moves;
  }
  EXPECT_GT(moves, sweeps_are_whole ? 20U : 0U);
}

TEST_F(Simulation, KeepsThemIfNodesAreDrainedAgainJustAfterAResume) {
  for (std::uint64_t seed = 0; seed < swept(20); ++seed) {
    EXPECT_EQ(simulate({.seed = seed, .frequent_fault = "second drain"}).violation, "")
        << "replay it: adhex_sim " << seed << " --frequent 'second drain' --verbose";
  }
}

TEST_F(Simulation, KeepsThemOnManyMachines) { EXPECT_EQ(simulate({0, 64}).violation, ""); }

TEST_F(Simulation, ResultsWaitForRoomInTheSecondOfTwoZones) {
  EXPECT_EQ(simulate({.seed = 2049, .zones = 2}).violation, "");
  for (const std::uint64_t seed : {43075, 47504})
    EXPECT_EQ(simulate({.seed = seed, .machines = 3, .zones = 2}).violation, "") << seed;
}

TEST_F(Simulation, AFailedCheckTakesTheShownStepBackWhileAHolderIsDown) {
  EXPECT_EQ(simulate({.seed = 146}).violation, "");
}

TEST_F(Simulation, AStepThatStatusShowsIsRecordedThoughAFailedCheckFollowsAtOnce) {
  EXPECT_EQ(simulate({.seed = 52324}).violation, "");
}

TEST_F(Simulation, KeepsThemWithZonesAndNotices) {
  for (std::uint64_t seed = 100; seed < 100 + swept(40); ++seed) {
    EXPECT_EQ(simulate({.seed = seed, .zones = 3}).violation, "")
        << "replay it: adhex_sim " << seed << " --zones 3 --verbose";
  }
}

TEST_F(Simulation, ASeedReplaysExactly) {
  std::vector<std::uint64_t> traces;
  for (std::uint64_t seed = 0; seed < swept(10); ++seed) traces.push_back(simulate({seed}).trace);
  for (std::uint64_t seed = traces.size(); seed-- > 0;)
    EXPECT_EQ(simulate({seed}).trace, traces[seed]) << seed;
  EXPECT_NE(traces[0], traces[1]);
}

struct Bug {
  const char* name;
  const char* violation;   ///< That it causes, as a regular expression.
  const char* fault = "";  ///< The kind that brings it out, if few seeds would have enough of that.
};

const char* const too_few_copies = "was recorded with .* synced on [01] machines";
const char* const other_bits = "differs from its undisturbed run";

/// Few seeds catch "missing-epoch-check", so it has a scene in timed_faults_test.cpp.
const std::array bugs{
    Bug{"ack-before-sync", too_few_copies},
    Bug{"one-copy-counts", "was recorded with .* synced on 1 machines"},
    Bug{"same-machine-counts-twice", "was recorded with .* synced on 1 machines"},
    Bug{"skip-checksum", "differs from its undisturbed run|is sound on only", "damaged files"},
    // A state's hash mostly notices the other bytes. AreNotHandedToAClient shows the other bits.
    Bug{"name-is-trusted", "differs from its undisturbed run|is not what it first was",
        "damaged files"},
    Bug{"release-out-of-order", "was released before job"},
    Bug{"submit-retry-duplicates", "one submission made jobs"},
    Bug{"save-reported-early", too_few_copies}, Bug{"save-forgets-accumulators", other_bits},
    Bug{"restore-forgets-ledger", other_bits}, Bug{"resume-adds-again", other_bits},
    Bug{"save-forgets-checkpoint", "a save was recorded with state.* synced on 0 machines"},
    Bug{"save-drops-checkpoints", "redid work from before its last save"}};

class Planted : public Simulation, public testing::WithParamInterface<Bug> {};

/// In a process of its own: a bug that lets damaged bytes in may also end the program, and that
/// does not count.
bool causes_its_violation(const Bug& bug, Scenario scenario) {
  constexpr int caught = 42;
  const pid_t child = ::fork();
  if (child == 0) {
    scenario.bug = bug.name;
    const std::string violation = simulate(scenario).violation;
    ::_exit(testing::Value(violation, testing::ContainsRegex(bug.violation)) ? caught : 0);
  }
  int status = 0;
  EXPECT_EQ(::waitpid(child, &status, 0), child);
  return WIFEXITED(status) && WEXITSTATUS(status) == caught;
}

TEST_P(Planted, BugIsCaughtByTheViolationThatItCauses) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    const Scenario scenario{.seed = seed, .frequent_fault = GetParam().fault};
    if (!causes_its_violation(GetParam(), scenario)) continue;
    EXPECT_EQ(simulate(scenario).violation, "") << "seed " << seed << " fails without the bug too";
    return;
  }
  FAIL() << "no seed caught it";
}

std::string test_name(const testing::TestParamInfo<Bug>& bug) {
  std::string name = bug.param.name;
  std::ranges::replace(name, '-', '_');
  return name;
}

INSTANTIATE_TEST_SUITE_P(Simulation, Planted, testing::ValuesIn(bugs), test_name);

}  // namespace
}  // namespace adhex::sim
