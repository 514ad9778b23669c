// Seeded faults beyond what the keepers bear: any number of disks are swapped for empty ones, for
// snapshots and back again. The records may then fork or stop, but no node may give up a save.
// The checks read only the writes on the disks, and none of the lists by which the guards decide.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "base/planted.hpp"
#include "model_cluster.hpp"
#include "sim/sim_log.hpp"

namespace adhex::etcd::test {
namespace {

using namespace std::chrono_literals;

class Swaps {
 public:
  Swaps(std::uint64_t seed, bool gives_orders)
      : gives_orders_(gives_orders),
        keepers_(seed % 4 == 0 ? 5 : 3),
        cluster_(seed, keepers_ + static_cast<int>(seed % 3), keepers_),
        random_(cluster_.world.random) {
    cluster_.is_quiet = true;
    cluster_.on_answer = [this](const ModelNode&, const Contents& held) {
      if (!cluster_.is_quiet && held.roster.is_for_saving())
        saved_at_[held.writes.back()] = cluster_.world.now();
    };
  }

  /// What went wrong, if anything.
  std::string run() {
    const sim::SimLog log(cluster_.world, true);
    cluster_.begin();
    backup_ = cluster_.contents();
    for (const ModelNode& node : cluster_.nodes) spares_[node.host.name()] = {node.disk};
    for (int count = 0; count < 25 && wrong_.empty(); ++count) {
      strike(cluster_.nodes[random_.below(cluster_.nodes.size())]);
      pass(random_.up_to(random_.chance(0.4) ? 30s : 2s));
    }
    end_faults();
    pass(70s);
    if (wrong_.empty()) look_for_a_hidden_save();
    return wrong_;
  }

 private:
  void strike(ModelNode& node) {
    const NodeName& name = node.host.name();
    const auto fault = random_.below(14);
    spdlog::info("fault {} strikes {}", fault, name);
    // clang-format off
    switch (fault) {
      case 0: case 1: return ModelCluster::kill(node);
      case 2: return cluster_.start(node);
      case 3: return spares_[name].push_back(node.disk);
      case 4: return swap_disk(node);
      case 5: return cut_power();
      case 6: cluster_.world.network.mute = cluster_.world.network.deaf = {name}; return;
      case 7: return order(node);
      case 8: case 9: return save_a_job();
      case 10: case 11: return go_back_in_time();
      default: return end_faults();
    }
    // clang-format on
  }

  void save_a_job() {
    cluster_.is_quiet = false;
    pass(500ms);
    cluster_.is_quiet = true;
    if (random_.chance(0.2)) cut_power();
  }

  void swap_disk(ModelNode& node) {
    ModelCluster::kill(node);
    std::vector<ModelDisk>& spares = spares_[node.host.name()];
    const std::size_t index = random_.chance(0.85) ? random_.below(spares.size()) : spares.size();
    if (index == spares.size()) spares.emplace_back();
    spdlog::info("{} swaps its disk for spare {}", node.host.name(), index);
    std::swap(node.disk, spares[index]);
    held_[node.host.name()] = writes_on(node.disk);
  }

  void cut_power() {
    for (ModelNode& node : cluster_.nodes) ModelCluster::kill(node);
    for (ModelNode& node : cluster_.nodes) {
      if (random_.chance(0.25)) swap_disk(node);
      if (random_.chance(0.7)) cluster_.start(node);
    }
  }

  /// The listed keepers get other disks and start, and the remaining nodes stay off.
  void go_back_in_time() {
    for (ModelNode& node : cluster_.nodes) ModelCluster::kill(node);
    for (ModelNode& node : cluster_.nodes | std::views::take(keepers_)) {
      swap_disk(node);
      cluster_.start(node);
    }
    pass(8s);
    if (random_.chance(0.5)) save_a_job();
  }

  void order(ModelNode& node) {
    if (!gives_orders_ || !node.guard || !node.guard->is_open()) return;
    Override order{.id = random_.next(), .given_at = cluster_.world.now().count()};
    if (random_.chance(0.5)) order.seed = Seed::backup;
    if (order.seed == Seed::backup) order.backup = backup_.roster;
    if (!node.guard->obey(order, [](const auto&) {})) node.replica->backup = backup_;
  }

  void end_faults() {
    cluster_.world.network.mute = cluster_.world.network.deaf = {};
    for (ModelNode& node : cluster_.nodes) cluster_.start(node);
  }

  static std::set<int> writes_on(const ModelDisk& disk) {
    std::set<int> writes;
    for (const auto* held : {&disk.copy, &disk.member}) {
      if (*held) writes.insert((*held)->writes.begin(), (*held)->writes.end());
    }
    return writes;
  }

  /// Whether it was saved, and no order has been carried out since.
  bool is_due(int write) const {
    const auto saved = saved_at_.find(write);
    return saved != saved_at_.end() && std::ranges::none_of(cluster_.etcd(), [&](const auto& one) {
             return one.second.setback && one.second.setback->at >= saved->second;
           });
  }

  /// Whether the records that the node has joined have that write.
  bool is_followed(const ModelNode& node, int write) const {
    const Contents& joined = cluster_.etcd().at(node.disk.known.past.founder).contents;
    return std::ranges::binary_search(joined.writes, write);
  }

  void pass(Duration span) {
    for (; span > Duration{} && wrong_.empty(); span -= 250ms) {
      cluster_.world.run_for(std::min<Duration>(span, 250ms));
      for (const ModelNode& node : cluster_.nodes) {
        std::set<int>& held = held_[node.host.name()];
        for (const int write : std::exchange(held, writes_on(node.disk))) {
          if (held.contains(write) || !is_due(write) || is_followed(node, write)) continue;
          wrong_ = fmt::format("{} has given up write {}", node.host.name(), write);
          spdlog::info("{}", wrong_);
        }
      }
    }
  }

  /// With all nodes up, records that are served without a warning must have every save.
  void look_for_a_hidden_save() {
    const auto warns = [](const ModelNode& node, const char* text) {
      return node.guard->health().warning.find(text) != std::string::npos;
    };
    const bool is_served = cluster_.takes_a_write(100s);
    for (const ModelNode& node : cluster_.nodes) {
      spdlog::info("{} says: {}", node.host.name(), node.guard->health().warning);
      if (warns(node, "have forked") || (!is_served && warns(node, "too much is lost"))) return;
    }
    if (!is_served) wrong_ = "nothing is served, and no way out is named";
    for (const auto& [node, held] : held_) {
      for (const int write : held) {
        if (is_due(write) && !std::ranges::binary_search(cluster_.contents().writes, write))
          wrong_ = fmt::format("write {} is on {}, and is not served", write, node);
      }
    }
  }

  bool gives_orders_;
  int keepers_;
  ModelCluster cluster_;
  sim::Random& random_;
  Contents backup_;
  std::map<int, Duration> saved_at_;
  std::map<NodeName, std::vector<ModelDisk>> spares_;
  std::map<NodeName, std::set<int>> held_;
  std::string wrong_;
};

void expect_no_swap_to_lose(bool gives_orders) {
  spdlog::set_level(seeds(20).size() == 1 ? spdlog::level::info : spdlog::level::off);
  for (const std::uint64_t seed : seeds(20))
    EXPECT_EQ(Swaps(seed, gives_orders).run(), "") << "seed " << seed;
}

TEST(SwapFaults, NoNodeGivesUpASave) { expect_no_swap_to_lose(false); }

TEST(SwapFaults, NorOneThatCameAfterTheLastOrder) { expect_no_swap_to_lose(true); }

// In both, a keeper's copy has a save that the restart lacks, and that its `known` does not show.
TEST(SwapFaults, ARestartThatAKeeperMustRefuseIsNotTriedForEver) {
  spdlog::set_level(spdlog::level::off);
  EXPECT_EQ(Swaps(864, false).run(), "");
  EXPECT_EQ(Swaps(182, true).run(), "");
}

TEST(SwapFaults, OneWouldIfLaterRecordsAlwaysWon) {
  spdlog::set_level(spdlog::level::off);
  const PlantBug plant("later-records-win");
  const auto is_caught = [](int seed) {
    return Swaps(seed, false).run().find("given up") != std::string::npos;
  };
  EXPECT_TRUE(std::ranges::any_of(std::views::iota(0, 100), is_caught));
}

}  // namespace
}  // namespace adhex::etcd::test
