#include "os/awake_cores.hpp"

#include <gtest/gtest.h>

#include <cstdlib>

#include "base/polling.hpp"
#include "os/machine.hpp"

namespace adhex::os {
namespace {

using namespace std::chrono_literals;

struct WatchedMachine {
  /// Whether its cores are awake after so many seconds with these shares stolen, and used by
  /// others.
  bool after(int passed, double stolen, double others = 0.1) {
    bool awake = false;
    for (int second = 0; second < passed; ++second) {
      usage.stolen += stolen;
      usage.other_processes += others;
      awake = cores.follow(now += 1s, usage);
    }
    return awake;
  }

  AwakeCores cores;
  Usage usage{.stolen = 1000, .other_processes = 1000};  // Before the node started.
  Duration now{};
};

TEST(AwakeCores, FollowOnlyAHostThatTakesTime) {
  WatchedMachine machine;
  EXPECT_FALSE(machine.after(1, 0));
  EXPECT_FALSE(machine.after(100, 0.005));
  EXPECT_TRUE(machine.after(1, 0.1));
  EXPECT_TRUE(machine.after(50, 0));
  EXPECT_FALSE(machine.after(20, 0));
}

TEST(AwakeCores, GiveWayToOtherProcesses) {
  WatchedMachine machine;
  EXPECT_TRUE(machine.after(5, 0.1));
  EXPECT_FALSE(machine.after(2, 0.1, 0.5));
  EXPECT_TRUE(machine.after(2, 0.1));
}

TEST(AwakeCores, NeedACoreForEachOfSeveralThreadsAndCanBeTurnedOff) {
  EXPECT_EQ(AwakeCores::are_allowed(2), usable_cores() >= 2 && !has_core_quota());
  EXPECT_FALSE(AwakeCores::are_allowed(1));
  EXPECT_FALSE(AwakeCores::are_allowed(usable_cores() + 1));
  ::setenv("ADHEX_AWAKE", "0", 1);
  EXPECT_FALSE(AwakeCores::are_allowed(2));
  ::unsetenv("ADHEX_AWAKE");
}

TEST(AwakeCores, PollForLongerAndCountThatApart) {
  keep_cores_awake(true);
  const auto began = std::chrono::steady_clock::now();
  EXPECT_GT(end_of_polling() - began, 10 * usual_polling);
  keep_cores_awake(false);
  const auto usual_end = end_of_polling();
  EXPECT_LE(usual_end - std::chrono::steady_clock::now(), usual_polling);

  const Polled before = polled_so_far();
  EXPECT_TRUE(poll_until([&] { return polled_so_far().awake > before.awake; }, began + 1min));
  EXPECT_GT(polled_so_far().running - before.running, polled_so_far().awake - before.awake);
}

}  // namespace
}  // namespace adhex::os
