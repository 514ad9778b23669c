// Seeded faults that can fork the records: a cluster that grew from one listed host, disks from its
// time alone or from a release without marks, a fresh start that a node sleeps through, and orders
// that overlap or are cut off.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <cstdlib>

#include "base/planted.hpp"
#include "model_cluster.hpp"
#include "sim/sim_log.hpp"

namespace adhex::etcd::test {
namespace {

using namespace std::chrono_literals;

enum class Orders : std::uint8_t { none, restores, all };

/// Holds the records to what was acknowledged with two voters.
class Ledger {
 public:
  explicit Ledger(ModelCluster& cluster) : cluster_(cluster) {
    cluster.on_answer = std::bind_front(&Ledger::answered, this);
  }

  /// An order may set aside what was acknowledged before it ended.
  void order_began() { ++open_orders_; }
  void order_ended(bool may_have_set_back) {
    --open_orders_;
    if (may_have_set_back) risked_.merge(due_);
  }

  /// Call it once all is healed.
  void close_round() {
    if (open_orders_ > 0) risked_.merge(due_);
    open_orders_ = 0;
    const std::vector<int>& served = cluster_.contents().writes;
    std::set<int> aside;
    for (const ModelNode& node : cluster_.nodes) {
      for (const Contents& copy : node.disk.aside)
        aside.insert(copy.writes.begin(), copy.writes.end());
    }
    if (!std::ranges::includes(served, due_)) note("a write is lost");
    for (const int write : std::exchange(risked_, {})) {
      if (std::ranges::binary_search(served, write)) {
        due_.insert(write);
      } else if (!aside.contains(write)) {
        note("a write is neither served nor set aside");
      }
    }
  }

  void forget_all() { due_.clear(); }
  void note(const std::string& wrong) {
    if (first_wrong.empty()) first_wrong = wrong;
  }

  std::string first_wrong;

 private:
  void answered(const ModelNode& keeper, const Contents& held) {
    const bool is_whole = open_orders_ > 0 || std::ranges::includes(held.writes, due_);
    if (held.roster.voters() > 1) {
      if (!is_whole) note("two voters have answered without a write");
      due_.insert(held.writes.back());
    } else if (!is_whole) {
      for (const ModelNode& node : cluster_.nodes) {
        const bool knows_better = node.disk.known.voters() > 1 &&
                                  is_set_back(held.roster, node.disk.known) &&
                                  kin_of(held.roster, node.disk.known) != Kin::later;
        if (knows_better && node.guard && node.guard->follows(keeper.guard->line()))
          note("a node obeys a line that has lost");
      }
    }
  }

  ModelCluster& cluster_;
  std::set<int> due_;
  std::set<int> risked_;
  int open_orders_ = 0;
};

/// Each round spoils at most one disk, amid any number of other faults, and then heals.
class Forks {
 public:
  Forks(std::uint64_t seed, Orders orders)
      : seed_(seed),
        orders_(orders),
        listed_(seed % 4 == 3 ? 3 : 1),
        cluster_(seed, 3 + static_cast<int>(seed % 3), listed_, listed_),
        random_(cluster_.world.random),
        ledger_(cluster_) {
    cluster_.world.network.loss = 0.05;
    cluster_.world.network.duplication = 0.05;
    cluster_.world.network.reordering = 0.05;
    cluster_.world.network.lateness = 4s;
  }

  /// What went wrong, if anything.
  std::string run() {
    const sim::SimLog log(cluster_.world, true);
    bool goes_on = grow();
    if (goes_on && seed_ % 5 == 0) goes_on = drop_the_marks();
    if (goes_on && seed_ % 7 == 0 && cluster_.nodes.size() > 3) goes_on = start_afresh();
    for (int round = 0; goes_on && round < 3; ++round) {
      may_spoil_ = true;
      has_ordered_ = false;
      backups_.push_back(cluster_.contents());
      for (int count = 0; count < 20; ++count) {
        strike();
        cluster_.world.run_for(random_.up_to(random_.chance(0.25) ? 15s : 1s));
      }
      goes_on = heal();
    }
    return ledger_.first_wrong;
  }

 private:
  bool grow() {
    cluster_.takes_a_write();
    for (ModelNode& node : cluster_.nodes) {
      cluster_.start(node);
      for (int count = 0; count < 3; ++count) {
        cluster_.world.run_for(random_.up_to(1s));
        for (ModelNode& any : cluster_.nodes) new_disks_[&any].push_back(any.disk);
      }
    }
    return heal();
  }

  /// As if all so far had run on a release without them.
  bool drop_the_marks() {
    const auto drop = [](ModelDisk& disk) {
      disk.known.marks = disk.entered.marks = {};
      if (disk.copy) disk.copy->roster.marks = {};
      if (disk.member) disk.member->roster.marks = {};
    };
    for (ModelNode& node : cluster_.nodes) {
      ModelCluster::kill(node);
      drop(node.disk);
      std::ranges::for_each(old_disks_[&node], drop);
    }
    outlast_late_messages();
    return heal();
  }

  bool start_afresh() {
    ModelNode& sleeper = cluster_.nodes.back();
    sleeper.host.pause();
    for (ModelNode& node : cluster_.nodes) {
      if (&node == &sleeper) continue;
      ModelCluster::kill(node);
      node.disk = {};
    }
    outlast_late_messages();
    ledger_.forget_all();
    began_afresh_ = true;
    old_disks_.clear();
    for (ModelNode& node : cluster_.nodes) cluster_.start(node);
    cluster_.world.run_for(20s);
    return heal();
  }

  void outlast_late_messages() { cluster_.world.run_for(2 * cluster_.world.network.lateness); }

  void strike() {
    ModelNode& node = cluster_.nodes[random_.below(cluster_.nodes.size())];
    sim::Network& network = cluster_.world.network;
    new_disks_[&node].push_back(node.disk);
    const auto fault = random_.below(14);
    spdlog::info("fault {} strikes {}", fault, node.host.name());
    // clang-format off
    switch (fault) {
      case 0: return ModelCluster::kill(node);
      case 1: case 2: return cluster_.start(node);
      case 3: return node.host.pause();
      case 4: if (node.replica) node.replica->crash(); return;
      case 5: network.mute.insert(node.host.name()); network.deaf.insert(node.host.name()); return;
      case 6: network.cuts.emplace(node.host.name(), random_.one_of(cluster_.nodes).host.name()); return;
      case 7: return spoil();
      case 8: return cut_power();
      case 9: return order(node);
      case 10: for (ModelNode& any : cluster_.nodes) order(any); return;
      default: return end_faults();
    }
    // clang-format on
  }

  void cut_power() {
    for (ModelNode& node : cluster_.nodes) ModelCluster::kill(node);
    spoil();
    for (ModelNode& node : cluster_.nodes) {
      if (random_.chance(0.4)) cluster_.start(node);
    }
  }

  /// An order begins with one voter, so its node's disk is the only one for a while.
  void spoil() {
    if (!std::exchange(may_spoil_, false)) return;
    ModelNode& node =
        cluster_.nodes[random_.chance(0.7) ? 0 : random_.below(cluster_.nodes.size())];
    ModelCluster::kill(node);
    spdlog::info("the disk of {} is spoiled", node.host.name());
    const std::vector<ModelDisk>& old = old_disks_[&node];
    const std::size_t ages =
        random_.chance(0.5) ? std::min<std::size_t>(old.size(), 6) : old.size();
    node.disk = old.empty() || random_.chance(0.3) ? ModelDisk{} : old[random_.below(ages)];
    cluster_.start(node);
  }

  void order(ModelNode& node) {
    if (orders_ == Orders::none || !node.guard || node.host.paused() || !node.guard->is_open())
      return;
    if (orders_ == Orders::all && random_.chance(0.5)) return accept_loss(node);
    const Contents& backup = random_.one_of(backups_);
    const Override restore{.seed = Seed::backup, .backup = backup.roster, .id = random_.next()};
    const auto ended = [this](const std::optional<Failure>& failure) {
      spdlog::info("the restore ends: {}", failure ? failure->what() : "done");
      // One that fails as it founds may have been seeded, and take effect later.
      if (!failure || !std::string(failure->what()).starts_with("the records were not"))
        ledger_.order_ended(!failure);
    };
    if (node.guard->obey(restore, ended)) return;
    node.replica->backup = backup;
    ordered();
  }

  /// The operator may be wrong that the others are gone, so it risks all until the round is over.
  void accept_loss(ModelNode& node) {
    if (!node.guard->obey({.id = random_.next()})) ordered();
  }

  void ordered() {
    ledger_.order_began();
    has_ordered_ = true;
  }

  void end_faults() {
    cluster_.world.network.mute.clear();
    cluster_.world.network.deaf.clear();
    cluster_.world.network.cuts.clear();
    for (ModelNode& node : cluster_.nodes) {
      node.host.resume();
      cluster_.start(node);
    }
  }

  bool anyone_warns(std::string_view text) const {
    return std::ranges::any_of(cluster_.nodes, [&](const ModelNode& node) {
      return node.guard->health().warning.find(text) != std::string::npos;
    });
  }

  bool is_whole() const {
    const Roster& roster = cluster_.roster();
    return roster.voters() >= 3 && std::ranges::all_of(cluster_.nodes, [&](const ModelNode& node) {
             return node.disk.known.marks == roster.marks;
           });
  }

  /// Only an order can leave the records on one disk, or on both sides of a cut.
  bool heal() {
    end_faults();
    cluster_.world.run_for(40s);
    const bool may_fork =
        listed_ == 1 ? has_ordered_ || began_afresh_ : has_ordered_ && orders_ == Orders::all;
    began_afresh_ = false;
    if (may_fork && anyone_warns("have forked")) return false;
    // Any write to the model may fail, so the operator may have to go round again.
    for (std::size_t turn = 0; has_ordered_ && !may_spoil_ && turn < 20; ++turn) {
      if (cluster_.takes_a_write(30s)) break;
      accept_loss(cluster_.nodes[turn % cluster_.nodes.size()]);
    }
    if (!cluster_.takes_a_write(200s)) ledger_.note("nothing is served");
    if (!cluster_.world.run_until([&] { return is_whole(); }, 200s)) ledger_.note("lines remain");
    cluster_.world.run_for(5s);
    ledger_.close_round();
    // An order that nobody has heard of takes effect whenever its disk returns, and one of two
    // voters of a lost line stays apart. Neither is a mere old disk.
    const auto revives_a_line = [&](const ModelDisk& disk) {
      return kin_of(disk.entered, cluster_.roster()) == Kin::later ||
             (are_rivals(disk.known, cluster_.roster()) && disk.known.voters() == 2);
    };
    for (auto& [node, disks] : std::exchange(new_disks_, {})) {
      std::erase_if(disks, revives_a_line);
      old_disks_[node].insert(old_disks_[node].end(), disks.begin(), disks.end());
    }
    return ledger_.first_wrong.empty();
  }

  std::uint64_t seed_;
  Orders orders_;
  int listed_;
  ModelCluster cluster_;
  sim::Random& random_;
  Ledger ledger_;
  bool may_spoil_ = false;
  bool has_ordered_ = false;
  bool began_afresh_ = false;
  std::vector<Contents> backups_;
  std::map<ModelNode*, std::vector<ModelDisk>> old_disks_;
  std::map<ModelNode*, std::vector<ModelDisk>> new_disks_;  ///< Of this round.
};

std::uint64_t from_environment(const char* name, std::uint64_t otherwise) {
  const char* wanted = std::getenv(name);
  return wanted != nullptr ? std::stoull(wanted) : otherwise;
}

void expect_all_seeds_to_hold(Orders orders) {
  const std::uint64_t first = from_environment("ADHEX_GUARD_FIRST_SEED", 0);
  const std::uint64_t count = from_environment("ADHEX_GUARD_SEEDS", 40);
  spdlog::set_level(count == 1 ? spdlog::level::info : spdlog::level::off);
  for (std::uint64_t seed = first; seed < first + count; ++seed) {
    EXPECT_EQ(Forks(seed, orders).run(), "") << "seed " << seed;
  }
}

bool some_seed_catches(std::string_view bug, Orders orders) {
  spdlog::set_level(spdlog::level::off);
  const PlantBug plant(bug);
  for (std::uint64_t seed = 0; seed < 2000; ++seed) {
    if (Forks(seed, orders).run().find("write") != std::string::npos) return true;
  }
  return false;
}

TEST(ForkFaults, OneOldOrEmptyDiskCostsAGrownClusterNothing) {
  expect_all_seeds_to_hold(Orders::none);
}

TEST(ForkFaults, WhatIsAcknowledgedAfterARestoreStays) {
  expect_all_seeds_to_hold(Orders::restores);
}

TEST(ForkFaults, WhatAnOrderDropsIsSetAside) { expect_all_seeds_to_hold(Orders::all); }

TEST(ForkFaults, PositionsAreNotEnough) {
  EXPECT_TRUE(some_seed_catches("compare-by-position", Orders::none));
}

TEST(ForkFaults, ALineThatCanRestartMustNotGiveWay) {
  EXPECT_TRUE(some_seed_catches("follow-whoever-serves", Orders::none));
}

TEST(ForkFaults, AnOrderMustAsk) {
  EXPECT_TRUE(some_seed_catches("order-asks-nobody", Orders::restores));
}

}  // namespace
}  // namespace adhex::etcd::test
