#include "os/compute_pool.hpp"

#include <gmock/gmock.h>

#include <limits>

#include "test_cluster.hpp"

namespace adhex::os {
namespace {

/// One thread, which is held until every task has been added.
class OneThread : public testing::Test {
 protected:
  Inbox<bool> gate;
  Inbox<int> ran;
  ComputePool pool{1, [](const Task&, Duration) {}};

  void hold(std::uint64_t group) {
    pool.add({.work =
                  [this] {
                    ran.put(0);
                    gate.take();
                  },
              .group = group});
    ran.take();
  }

  void add(int label, std::uint64_t group, std::int64_t rank) {
    pool.add({.work = [this, label] { ran.put(label); }, .group = group, .rank = rank});
  }
};

TEST_F(OneThread, RunsAGroupsLowestRankFirstAndEqualRanksInOrder) {
  hold(1);
  add(3, 1, 7);
  add(1, 1, -2);
  add(2, 1, -2);
  gate.put(true);
  for (const int label : {1, 2, 3}) EXPECT_EQ(ran.take(), label);
}

TEST_F(OneThread, RunsTheGroupThatHasHadLeastTimeFirst) {
  hold(1);
  add(1, 1, 0);
  add(2, 2, 100);
  std::this_thread::sleep_for(std::chrono::milliseconds(10));
  gate.put(true);
  EXPECT_EQ(ran.take(), 2);
  EXPECT_EQ(ran.take(), 1);
}

TEST_F(OneThread, IsReplacedOnceWhenItsTaskOutlastsThePatience) {
  const Duration patience = Task().patience();
  EXPECT_TRUE(pool.age(2 * patience).empty());
  hold(1);
  add(1, 1, 0);
  EXPECT_TRUE(pool.age(patience / 2).empty());
  EXPECT_EQ(pool.age(patience / 2).size(), 1U);
  EXPECT_EQ(ran.take(), 1);
  EXPECT_TRUE(pool.age(patience / 2).empty());
  gate.put(true);
}

TEST(RealHost, RunsTasksWithoutThreadsOfItsOwnAndFlushesSubnormals) {
  const TemporaryFolder folder;
  RealHost host(
      test_cluster(),
      {.name = "a", .data = folder.path(), .threads = 0, .listener = listen_on({"127.0.0.1", 0})});
  volatile double tiny = std::numeric_limits<double>::min();
  std::thread::id done_on;
  host.compute({.work = [&] { tiny = tiny / 2; },
                .done =
                    [&](Duration) {
                      done_on = std::this_thread::get_id();
                      host.stop();
                    }});
  host.run();
  EXPECT_EQ(host.threads(), 0);
  EXPECT_TRUE(tiny == 0);
  EXPECT_EQ(done_on, std::this_thread::get_id());
}

}  // namespace
}  // namespace adhex::os
