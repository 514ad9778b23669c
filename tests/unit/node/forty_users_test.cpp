// Forty users with uneven traffic, while nodes are killed, paused and cut off. With
// ADHEX_SHARED_NODES=1000 it runs for twenty simulated minutes.
#include <gtest/gtest.h>

#include <cmath>
#include <cstdlib>

#include "unit/node/fake_cluster.hpp"

namespace adhex::node {
namespace {

int shared_nodes() {
  const char* given = std::getenv("ADHEX_SHARED_NODES");  // NOLINT(concurrency-mt-unsafe)
  return given == nullptr ? 40 : std::stoi(given);
}

/// Its unit is about a tenth of the cluster.
Job wide_job() { return job_taking(10, {4, 4, shared_nodes() / 60 + 1}); }

std::uint64_t memory_of_each_node() {
  control::Weight all;
  for (const control::Weight& block : placement::demand_of(wide_job()).blocks) all += block;
  return 10 * all.ample / shared_nodes();
}

class FortyUsers : public ::testing::Test, public FakeCluster {
 protected:
  FortyUsers() : FakeCluster({.nodes = nodes, .memory = memory_of_each_node()}) {}

  /// Each user comes as often as one over their rank. The first four bring mostly wide jobs.
  void submit_one() {
    const auto rank = static_cast<int>(std::pow(41, world.random.below(1000) / 1000.0));
    const bool is_wide = world.random.chance(rank <= 4 ? 0.6 : 0.1);
    const Job job = is_wide ? wide_job() : job_taking(0.2, {1, 1, 1});
    open[rank].push_back({submit({std::to_string(rank)}, job), is_wide, world.now()});
  }

  /// For up to ten seconds. Every fourth fault hits the leader.
  void harm(int turn) {
    const NodeName node = turn % 4 == 0 ? leader() : name(world.random.below(nodes));
    const Duration lasts = 1s + static_cast<int>(world.random.below(9000)) * 1ms;
    if (turn % 3 == 0) {
      kill(node);
      world.run_for(lasts);
      restart(node);
    } else if (turn % 3 == 1) {
      world.host(node).pause();
      world.run_for(lasts);
      world.host(node).resume();
    } else {
      for (int other = 0; other < nodes; ++other) {
        if (name(other) != node)
          world.network.cuts.insert({{node, name(other)}, {name(other), node}});
      }
      world.run_for(lasts);
      world.network.cuts.clear();
    }
  }

  /// From each queue's last job, so that an earlier one can't be released in between.
  void collect() {
    for (auto& [user, jobs] : open) {
      std::size_t released = 0;
      for (std::size_t place = jobs.size(); place-- > 0;) {
        const JobStatus job = status(jobs[place].id);
        EXPECT_TRUE(job.released || released == 0) << "job " << jobs[place].id << " was overtaken";
        if (!job.released) continue;
        ++released;
        EXPECT_EQ(job.summary.state, JobState::done);
        Duration& longest = longest_wait[jobs[place].is_wide];
        longest = std::max(longest, stage.starts[jobs[place].id].at(0).time - jobs[place].since);
      }
      jobs.erase(jobs.begin(), jobs.begin() + static_cast<std::ptrdiff_t>(released));
    }
    std::erase_if(open, [](const auto& of) { return of.second.empty(); });
  }

  static inline const int nodes = shared_nodes();
  struct Open {
    JobId id;
    bool is_wide;
    Duration since;
  };
  std::map<int, std::vector<Open>> open;
  std::map<bool, Duration> longest_wait;  ///< Until a start, by whether the job is wide.
};

TEST_F(FortyUsers, GetEveryResultInOrderAndNoneWaitsLong) {
  const Duration end = world.now() + (nodes < 1000 ? 4min : 20min);
  int turn = 0;
  while (world.now() < end) {
    for (int job = 0; job < 10; ++job) submit_one();
    world.run_for(5s);
    harm(++turn);
    world.run_for(10s);
    collect();
  }
  for (; !open.empty(); collect()) {
    ASSERT_LT(world.now(), end + 5min);
    world.run_for(10s);
  }
  fmt::print(
      "{} jobs and {} faults. The longest waits were {:.1f} s, and {:.1f} s for a wide job\n",
      10 * turn, turn, seconds(longest_wait[false]), seconds(longest_wait[true]));
  EXPECT_LT(longest_wait[false], 10s);
  EXPECT_LT(longest_wait[true], 2min);
}

}  // namespace
}  // namespace adhex::node
