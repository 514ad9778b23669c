// Seeded faults against the guard: no acknowledged write is ever missing from a later answer, and
// once the faults end the records are served again without an operator.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "base/planted.hpp"
#include "model_cluster.hpp"

namespace adhex::etcd::test {
namespace {

using namespace std::chrono_literals;

struct Ending {
  bool right = true;
  bool served = true;
};

/// Each round spoils at most `bad_disks` disks, amid any number of other faults, and then heals.
class Faults {
 public:
  Faults(std::uint64_t seed, int bad_disks)
      : cluster_(seed, 3 + static_cast<int>(seed % 5), seed % 5 >= 2 && seed % 3 == 0 ? 5 : 3),
        random_(cluster_.world.random),
        bad_disks_(bad_disks) {
    cluster_.world.network.loss = 0.05;
    cluster_.world.network.duplication = 0.05;
    cluster_.world.network.reordering = 0.05;
    cluster_.world.network.lateness = 4s;
  }

  /// Every third node is in a second zone, and members must reach etcd's leader.
  void use_two_zones() {
    for (std::size_t index = 2; index < cluster_.nodes.size(); index += 3)
      cluster_.nodes[index].zone = "b";
    if (cluster_.begin() && cluster_.nodes[0].serves()) cluster_.nodes[0].replica->lead();
  }

  /// Most rounds begin with a power cut, after which a new machine or a clone stands in for a
  /// keeper.
  void use_stand_ins() { has_stand_ins_ = true; }

  Ending run() {
    for (int round = 0; round < 3; ++round) {
      spoiled_ = round == 0 ? bad_disks_ : 0;
      if (has_stand_ins_ && round > 0) cut_power_after_a_lag();
      for (int count = 0; count < 25; ++count) {
        strike();
        cluster_.world.run_for(random_.up_to(random_.chance(0.15) ? 20s : 1s));
      }
      if (!heal()) return {cluster_.wrong_answers == 0, false};
    }
    return {cluster_.wrong_answers == 0, true};
  }

 private:
  void strike() {
    const std::size_t index = random_.below(cluster_.nodes.size());
    ModelNode& node = cluster_.nodes[index];
    sim::Network& network = cluster_.world.network;
    old_disks_[index].push_back(node.disk);
    // clang-format off
    switch (random_.below(14)) {
      case 0: case 1: return ModelCluster::kill(node);
      case 2: case 3: return cluster_.start(node);
      case 4: return node.host.pause();
      case 5: if (node.replica) node.replica->crash(); return;
      case 6: network.mute.insert(node.host.name()); return;
      case 7: network.cuts.emplace(node.host.name(), random_.one_of(cluster_.nodes).host.name()); return;
      case 8: node.state = Member::State::draining; return;
      case 9: return spoil(node, old_disks_[index]);
      case 10: return cut_power(index);
      default: return end_faults();
    }
    // clang-format on
  }

  void cut_power(std::size_t index) {
    for (ModelNode& node : cluster_.nodes) ModelCluster::kill(node);
    spoil(cluster_.nodes[index], old_disks_[index]);
    for (ModelNode& node : cluster_.nodes) {
      if (random_.chance(0.7)) cluster_.start(node);
    }
  }

  /// One keeper lags, one has an old disk, and one is late. Any two of them may be the same.
  void cut_power_after_a_lag() {
    const std::vector<NodeName> keepers = cluster_.keepers();
    const auto any_keeper = [&]() -> ModelNode& {
      const auto name = [](const ModelNode& node) { return node.host.name(); };
      return *std::ranges::find(cluster_.nodes, random_.one_of(keepers), name);
    };
    ModelNode& spoilt = any_keeper();
    const ModelDisk old = spoilt.disk;
    ModelCluster::kill(any_keeper());
    cluster_.world.run_for(random_.up_to(3s));
    for (ModelNode& node : cluster_.nodes) ModelCluster::kill(node);
    spoil(spoilt, {old});
    stand_in_for(any_keeper());
  }

  /// It uses up no bad disk, since the late machine returns, unless the other has got a seat.
  void stand_in_for(ModelNode& node) {
    ModelCluster::kill(node);
    const auto late = std::tuple(std::exchange(node.disk, {}), node.hardware, node.instance);
    node.instance += 2;
    if (random_.chance(0.3)) node.hardware += 2;
    end_faults();
    cluster_.world.run_for(3s + random_.up_to(5s));
    for (ModelNode& each : cluster_.nodes) ModelCluster::kill(each);
    if (node.disk.entered.seats.empty()) std::tie(node.disk, node.hardware, node.instance) = late;
  }

  /// Two old disks that look sound are more than the guard promises to notice; two empty are not.
  void spoil(ModelNode& node, const std::vector<ModelDisk>& old) {
    if (spoiled_ == bad_disks_) return;
    ++spoiled_;
    ModelCluster::kill(node);
    node.disk = bad_disks_ > 1 || random_.chance(0.3) ? ModelDisk{} : random_.one_of(old);
    cluster_.start(node);
  }

  void end_faults() {
    cluster_.world.network.mute.clear();
    cluster_.world.network.cuts.clear();
    for (ModelNode& node : cluster_.nodes) {
      node.host.resume();
      node.state = Member::State::up;
      cluster_.start(node);
    }
  }

  bool heal() {
    end_faults();
    cluster_.world.run_for(40s);
    return cluster_.takes_a_write(200s) &&
           cluster_.world.run_until([&] { return cluster_.roster().seats.size() >= 3; }, 200s);
  }

  ModelCluster cluster_;
  sim::Random& random_;
  int bad_disks_;
  int spoiled_ = 0;
  bool has_stand_ins_ = false;
  std::map<std::size_t, std::vector<ModelDisk>> old_disks_;
};

Ending run(std::uint64_t seed, int bad_disks) {
  spdlog::set_level(spdlog::level::off);
  return Faults(seed, bad_disks).run();
}

bool some_seed_catches(std::string_view bug, int bad_disks) {
  const PlantBug plant(bug);
  for (std::uint64_t seed = 0; seed < 2000; ++seed) {
    if (!run(seed, bad_disks).right) return true;
  }
  return false;
}

TEST(GuardFaults, OneOldOrEmptyDiskCostsNothing) {
  for (const std::uint64_t seed : seeds(60)) {
    const Ending ending = run(seed, 1);
    EXPECT_TRUE(ending.right) << "seed " << seed;
    EXPECT_TRUE(ending.served) << "seed " << seed;
  }
}

TEST(GuardFaults, NorDoesItInTwoZones) {
  spdlog::set_level(spdlog::level::off);
  for (const std::uint64_t seed : seeds(15)) {
    Faults faults(seed, 1);
    faults.use_two_zones();
    const Ending ending = faults.run();
    EXPECT_TRUE(ending.right) << "seed " << seed;
    EXPECT_TRUE(ending.served) << "seed " << seed;
  }
}

TEST(GuardFaults, NorDoesItAmongNewMachinesAndClones) {
  spdlog::set_level(spdlog::level::off);
  for (const std::uint64_t seed : seeds(25)) {
    Faults faults(seed, 1);
    faults.use_stand_ins();
    const Ending ending = faults.run();
    EXPECT_TRUE(ending.right) << "seed " << seed;
    EXPECT_TRUE(ending.served) << "seed " << seed;
  }
}

TEST(GuardFaults, TwoEmptyDisksNeverGiveAWrongAnswer) {
  for (const std::uint64_t seed : seeds(60)) {
    EXPECT_TRUE(run(seed, 2).right) << "seed " << seed;
  }
}

TEST(GuardFaults, AMajorityIsNotEnoughToFound) {
  EXPECT_TRUE(some_seed_catches("found-on-a-majority", 1));
}

TEST(GuardFaults, BadDisksMustBeCounted) { EXPECT_TRUE(some_seed_catches("trust-bad-disks", 2)); }

}  // namespace
}  // namespace adhex::etcd::test
