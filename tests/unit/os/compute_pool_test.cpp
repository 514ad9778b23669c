#include "os/compute_pool.hpp"

#include <gmock/gmock.h>

#include <latch>
#include <limits>

#include "base/polling.hpp"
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

TEST_F(OneThread, UsageTellsItsProcessorTimeFromTheCallersAndFromOtherThreads) {
  const auto burn = [](double wanted) {
    const auto used = [] { return processor_seconds(CLOCK_THREAD_CPUTIME_ID).value(); };
    for (const double start = used(); used() < start + wanted;) continue;
  };
  const Usage before = pool.usage();
  pool.add({.work = [&] { burn(0.1); }, .group = 1});
  add(1, 1, 1);
  std::jthread(burn, 0.2).join();
  burn(0.05);
  ran.take();
  const Usage after = pool.usage();
  EXPECT_NEAR(after.pool - before.pool, 0.1, 0.04);
  EXPECT_NEAR(after.background - before.background, 0.2, 0.04);
  EXPECT_NEAR(after.event_own + after.event_system - before.event_own - before.event_system, 0.05,
              0.04);
  EXPECT_GE(after.job_tasks, 0.1);
}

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

TEST_F(OneThread, KeepsAnOverdueTasksOwnerForItsCallback) {
  auto owner = std::make_shared<int>();
  const std::weak_ptr<int> watched = owner;
  pool.add({.work =
                [this] {
                  ran.put(0);
                  gate.take();
                },
            .overdue = [] {},
            .owner = std::move(owner)});
  ran.take();
  std::vector<Callback> overdue = pool.age(Task().patience());
  gate.put(true);
  pool.stop();
  EXPECT_FALSE(watched.expired());
  overdue.clear();
  EXPECT_TRUE(watched.expired());
}

TEST_F(OneThread, TurnsFromEndlessShortTasksToAnotherGroup) {
  std::function<Task()> endless = [&] {
    return Task{.work = [] {},
                .group = 1,
                .then = [&](Duration) { return Sequel{{endless()}}; },
                .thread = 0};
  };
  hold(1);
  pool.add(endless());
  gate.put(true);
  for (int label = 1; label < 4; ++label) {
    add(label, 2, 0);
    EXPECT_EQ(ran.take(), label);
  }
  pool.stop();
}

TEST(FrozenThread, LeavesNoTaskWaitingForEver) {
  Inbox<bool> frozen;
  Inbox<bool> thawed;
  ComputePool pool(1, [&](const Task& /*task*/, Duration /*spent*/) {
    frozen.put(true);
    thawed.take();
  });
  pool.add({.work = [] {}});
  frozen.take();
  int overdue = 0;
  pool.add({.work = [] { ADD_FAILURE(); }, .overdue = [&] { ++overdue; }});
  EXPECT_TRUE(pool.age(Task().patience()).empty());  // It had worked until just now.
  EXPECT_TRUE(pool.age(Task().patience() / 2).empty());
  for (const Callback& callback : pool.age(Task().patience())) callback();
  EXPECT_EQ(overdue, 1);
  thawed.put(true);
}

TEST(TaskQueues, GiveAThreadItsOwnTasksBeforeItTakesFromTheLongestQueue) {
  TaskQueues queues(3);
  for (const auto& [thread, rank] : {std::pair{0, 9}, {1, 1}, {2, 3}, {2, 2}}) {
    queues.push({.rank = rank, .thread = thread});
  }
  queues.push({.rank = 10});
  for (const int rank : {10, 9, 2}) EXPECT_EQ(queues.pop(0).value().rank, rank);
  EXPECT_EQ(queues.pop(2).value().rank, 3);
  EXPECT_FALSE(queues.empty());
  EXPECT_EQ(queues.pop(2).value().rank, 1);
  EXPECT_TRUE(queues.empty());
}

// Each task starts two more, so threads keep falling asleep and waking. A lost one would hang it.
TEST(Sequels, AllRunWhicheverThreadTheyAreFor) {
  constexpr int trees = 200;
  constexpr int nodes = 63;
  std::atomic<int> left = 0;
  Inbox<bool> ended;
  std::function<Task(int)> task = [&](int node) {
    const auto then = [&, node](Duration) {
      if (--left == 0) ended.put(true);
      return 2 * node + 1 < nodes ? Sequel{{task(2 * node + 1), task(2 * node + 2)}} : Sequel();
    };
    return Task{.work = [] {},
                .then = then,
                .thread = node % 7 == 0 ? std::nullopt : std::optional(node % 4)};
  };
  ComputePool pool(4, [](const Task&, Duration) {});
  for (int tree = 0; tree < trees; ++tree) {
    left = nodes;
    pool.add(task(0));
    ended.take();
  }
  EXPECT_EQ(left, 0);
}

/// Runs `work` as the only task of a pool, and returns the time that the pool says it took.
Duration run_alone(int threads, const Callback& work) {
  Inbox<Duration> finished;
  ComputePool pool(threads, [&](const Task&, Duration spent) { finished.put(spent); });
  pool.add({.work = work});
  return finished.take();
}

TEST(Helpers, RunLegsSideBySideAndTheTaskIsChargedForThem) {
  constexpr std::chrono::milliseconds nap(20);
  std::latch all_running(3);
  const Duration spent = run_alone(3, [&] {
    EXPECT_EQ(Crew::runners(), 3);
    share_parts(3, [&](int) {
      all_running.arrive_and_wait();
      std::this_thread::sleep_for(nap);
    });
  });
  EXPECT_GE(spent, 3 * nap);
}

TEST(Helpers, AreDeservedByATasksShareOfTheWork) {
  const std::array shares{0.74, 0.14, 0.12, 0.0};
  std::array<int, 4> deserved{};
  std::latch all_running(4);
  std::latch all_asked(5);
  ComputePool pool(4, [](const Task&, Duration) {});
  for (std::size_t i = 0; i < shares.size(); ++i) {
    const auto ask = [&, i] {
      all_running.arrive_and_wait();
      deserved[i] = Crew::deserved();
      all_asked.arrive_and_wait();
    };
    pool.add({.work = ask, .share = shares[i]});
  }
  all_asked.arrive_and_wait();
  EXPECT_EQ(deserved, (std::array{3, 1, 1, 1}));
}

TEST(Helpers, KeepEachStageBehindItsLeaderAndAfterItsForerunners) {
  constexpr int followers = 9;
  constexpr int steps = 200;
  std::vector<Pipeline::Stage> stages(followers + 2, {.steps = steps, .head_start = 3});
  for (int stage = 1; stage < followers; ++stage) stages[stage].leader = stage - 1;
  stages.back().after = {followers - 1, followers};
  for (const int threads : {1, 2, 4}) {
    std::vector<int> visits(steps);
    int aside = 0;
    run_alone(threads, [&] {
      share_stages(stages, [&](int stage, int step) {
        if (stage % 3 == 0 && step % 50 == 0)
          std::this_thread::sleep_for(std::chrono::milliseconds(1));
        if (stage < followers) {
          EXPECT_EQ(visits[step]++, stage);
        } else if (stage == followers) {
          EXPECT_EQ(aside++, step);
        } else {
          EXPECT_EQ(visits.back() + aside++, followers + steps + step);
        }
      });
    });
    EXPECT_THAT(visits, testing::Each(followers));
    EXPECT_EQ(aside, 2 * steps);
  }
}

TEST(Helpers, LeaveAStageWhoseLeaderStallsForOtherWork) {
  std::latch follower_has_begun(1);
  std::latch other_work_is_done(1);
  const std::vector<Pipeline::Stage> stages{{.steps = 2}, {.steps = 2, .leader = 0}};
  Inbox<bool> finished;
  ComputePool pool(2, [&](const Task&, Duration) { finished.put(true); });
  const auto stall = [&](int stage, int step) {
    if (stage == 0 && step == 1) other_work_is_done.wait();
    if (stage == 1 && step == 0) follower_has_begun.count_down();
  };
  pool.add({.work = [&] { share_stages(stages, stall); }});
  follower_has_begun.wait();
  pool.add({.work = [&] { other_work_is_done.count_down(); }});
  EXPECT_TRUE(finished.take() && finished.take());
}

TEST(Helpers, IncludeAThreadThatWaitsForItsOwnLastStage) {
  std::latch first_has_two_threads(3);
  std::latch second_has_two_threads(3);
  const std::vector<Pipeline::Stage> two(2);
  Inbox<bool> finished;
  ComputePool pool(3, [&](const Task&, Duration) { finished.put(true); });
  const auto first = [&](int stage, int /*step*/) {
    first_has_two_threads.arrive_and_wait();
    if (stage == 1) second_has_two_threads.arrive_and_wait();
  };
  const auto second = [&](int /*part*/) { second_has_two_threads.arrive_and_wait(); };
  pool.add({.work = [&] { share_stages(two, first); }});
  first_has_two_threads.arrive_and_wait();
  pool.add({.work = [&] { share_parts(2, second); }});
  EXPECT_TRUE(finished.take() && finished.take());
}

TEST(Helpers, HandTheFirstFailureToTheTaskAndDropWhatFollowsIt) {
  std::latch all_running(3);
  const std::vector<Pipeline::Stage> stages{{}, {}, {}, {.leader = 1}};
  const auto work = [&](int stage, int /*step*/) {
    ASSERT_LT(stage, 3);
    all_running.arrive_and_wait();
    if (stage == 1) throw std::bad_alloc();
    if (stage == 2) throw std::bad_cast();
  };
  run_alone(3, [&] { EXPECT_THROW(share_stages(stages, work), std::bad_alloc); });
}

TEST(Helpers, AreReplacedWithATaskThatOutlastsThePatience) {
  Inbox<bool> running;
  std::latch gate(1);
  const auto stick = [&](int) {
    running.put(true);
    gate.wait();
  };
  ComputePool pool(2, [](const Task&, Duration) {});
  pool.add({.work = [&] { share_parts(2, stick); }});
  running.take();
  running.take();
  EXPECT_EQ(pool.age(Task().patience()).size(), 2U);
  gate.count_down();
}

void stop_beside_an_endless_task(const std::filesystem::path& folder) {
  RealHost host(test_cluster(),
                {.name = "a", .data = folder, .listener = listen_on({"127.0.0.1", 0})});
  host.end_process_after_stop(std::chrono::milliseconds(100));
  host.compute({.work = [&] {
    host.stop();
    std::this_thread::sleep_for(hang);
  }});
  host.run();
  std::_Exit(EXIT_FAILURE);
}

TEST(RealHostDeathTest, EndsItsProcessThoughATaskNeverDoes) {
  const TemporaryFolder folder;
  EXPECT_EXIT(stop_beside_an_endless_task(folder.path()), testing::ExitedWithCode(0), "");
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
