// One user's many jobs beside another's one, on a whole simulated cluster. The audit judges them.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "protocol/footprint.hpp"
#include "protocol/lasting_bytes.hpp"
#include "sim/sim_client.hpp"

namespace adhex::sim {
namespace {

using namespace std::chrono_literals;

class TwoUsers {
 public:
  explicit TwoUsers(const ClusterShape& shape) : cluster(world, shape) {
    spdlog::set_level(spdlog::level::off);
  }

  /// To a queue of its own.
  Errand& submit(SimClient& user, const Workload& workload) {
    const std::string name = std::to_string(errands_.size());
    errands_.emplace_back(user, workload, jobs::Submit{name, "/" + name, workload.job}).start();
    return errands_.back();
  }

  void finish(const Errand& errand) {
    EXPECT_TRUE(world.run_until([&] { return errand.finished(); }, 5min));
    EXPECT_EQ(audit.violation(), "");
  }

  World world{1};
  SimCluster cluster;
  Audit audit{cluster};
  SimClient ann{cluster, audit, {"ann"}};
  SimClient bob{cluster, audit, {"bob"}};

 private:
  std::deque<Errand> errands_;
};

TEST(SharedCluster, AJobThatNeedsAllMemoryStartsAmidAStreamOfOthers) {
  const Workload wide = wide_workload(1, 3);
  const Workload narrow = wide_workload(2, 2);
  const auto least = [](const Job& job) {
    Footprint all;
    for (const Footprint& block : footprints(job)) all += block;
    return all.least();
  };
  // None of the others fits beside it. With its very least, it would recompute for many minutes.
  const std::uint64_t memory = least(wide.job) + least(narrow.job) / 2;
  TwoUsers users(
      {.most_threads = 1, .memory = memory, .slowness = 40 / estimated_seconds(narrow.job)});
  const Errand* hers = nullptr;
  for (int job = 0; job < 24; ++job) {
    users.submit(users.bob, narrow);
    users.world.run_for(25s);
    if (job == 4) hers = &users.submit(users.ann, wide);
  }
  users.finish(*hers);
}

TEST(SharedCluster, InputsOfManyQueuesLeaveARunningJobItsRoom) {
  const Workload large = banded_workload(1);
  std::vector<Workload> others;
  for (std::uint64_t seed = 2; seed < 26; ++seed) others.push_back(banded_workload(seed));
  TwoUsers users({.machines = 2, .slowness = 10 / estimated_seconds(large.job)});
  for (SimNode& node : users.cluster.nodes())
    node.host.disk().whole = node.host.disk().capacity = 12 * lasting_bytes(large.job).inputs;
  users.world.run_for(15s);
  const Errand& hers = users.submit(users.ann, large);
  users.world.run_for(1s);
  for (const Workload& other : others) {
    users.world.run_for(20ms);
    users.submit(users.bob, other);
  }
  users.finish(hers);
}

}  // namespace
}  // namespace adhex::sim
