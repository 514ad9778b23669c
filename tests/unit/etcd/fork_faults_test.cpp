// Seeded faults that can fork the records: a cluster that grew from one listed host, disks from its
// time alone or from a release without marks, a fresh start that a node sleeps through, and orders
// that overlap or are cut off.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "base/planted.hpp"
#include "ledger.hpp"
#include "sim/sim_log.hpp"

namespace adhex::etcd::test {
namespace {

using namespace std::chrono_literals;

enum class Orders : std::uint8_t { none, restores, all };

enum class Twist : std::uint8_t {
  none,
  five_keepers,    ///< A round may begin with a power cut that spoils two disks.
  lost_founders,   ///< A node is cut off in the midst of its order, and its disk returns later.
  former_keepers,  ///< Keepers that were replaced long ago restart while the present ones are off.
  unnoted_orders,  ///< The keepers can't note an order, and restart while its node is away.
  parted_orders,   ///< Two nodes are cut off from the rest, and one of them gets an order.
};

/// Each round spoils no more disks than the keepers bear, amid any number of other faults, and then
/// heals.
class Forks {
 public:
  Forks(std::uint64_t seed, Orders orders, Twist twist = Twist::none)
      : seed_(seed),
        orders_(orders),
        twist_(twist),
        listed_(twist == Twist::five_keepers                      ? 5
                : seed % 4 == 3 || twist == Twist::former_keepers ? 3
                                                                  : 1),
        cluster_(
            seed,
            listed_ == 5 || twist == Twist::former_keepers ? 6 : 3 + static_cast<int>(seed % 3),
            listed_, listed_),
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
    if (goes_on && seed_ % 5 < 2) goes_on = upgrade(seed_ % 5 == 1);
    const bool is_made_afresh = seed_ % (twist_ == Twist::five_keepers ? 2 : 7) == 0;
    if (goes_on && is_made_afresh && cluster_.nodes.size() > 3) goes_on = start_afresh();
    for (int round = 0; goes_on && round < 3; ++round) {
      ledger_.may_spoil = true;
      backups_.push_back(cluster_.contents());
      if (twist_ == Twist::five_keepers && random_.chance(0.6)) spoil_two();
      if (twist_ == Twist::lost_founders && round < 2 && random_.chance(0.7)) lose_a_founder();
      if (twist_ == Twist::parted_orders) order_in_a_minority();
      if (twist_ == Twist::former_keepers || twist_ == Twist::unnoted_orders) {
        twist_ == Twist::former_keepers ? revive_former_keepers() : leave_an_order_unnoted();
        goes_on = heal();
        continue;
      }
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
    life_ = cluster_.roster().cluster_life;
    for (ModelNode& node : cluster_.nodes) {
      cluster_.start(node);
      for (int count = 0; count < 3; ++count) {
        cluster_.world.run_for(random_.up_to(1s));
        for (ModelNode& any : cluster_.nodes) new_disks_[&any].push_back(any.disk);
      }
    }
    return heal();
  }

  /// As if all so far had run on a release that counted no saves, or on one without marks too.
  bool upgrade(bool had_marks) {
    const auto drop = [&](ModelDisk& disk) {
      disk.edit_rosters([&](Roster& roster) {
        const bool has_saved =
            roster.past.saves.contains(roster.past.founder) || roster.voters() > 1;
        roster.past = {};
        if (!had_marks) roster.marks.clear();
        if (has_saved && !roster.marks.empty()) roster.past.saved_in = {roster.marks.back()};
        roster.unfold();
      });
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
    former_life_ = life_;
    for (ModelNode& node : cluster_.nodes) cluster_.start(node);
    cluster_.world.run_for(20s);
    cluster_.takes_a_write();
    life_ = cluster_.roster().cluster_life;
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

  void spoil() {
    if (!std::exchange(ledger_.may_spoil, false)) return;
    if (lost_founder_ && random_.chance(0.7)) return bring_back_the_founder();
    spoil(cluster_.nodes[random_.chance(0.7) ? 0 : random_.below(cluster_.nodes.size())]);
  }

  void spoil_two() {
    if (cluster_.roster().voters() < 5) return;
    ledger_.may_spoil = false;
    for (ModelNode& node : cluster_.nodes) ModelCluster::kill(node);
    for (int count = 0; count < 2; ++count) spoil(cluster_.nodes[random_.below(5)]);
    ledger_.let_serve(former_life_);
    end_faults();
  }

  /// As the manual says, an empty node takes its place.
  void lose_a_founder() {
    ModelNode& node = cluster_.nodes[random_.below(cluster_.nodes.size())];
    if (!node.serves() || lost_founder_) return;
    order(node);
    cluster_.world.run_until([&] { return !node.serves(); }, 10s);
    cluster_.world.run_for(random_.up_to(500ms));
    spdlog::info("{} is cut off", node.host.name());
    cluster_.world.network.mute = cluster_.world.network.deaf = {node.host.name()};
    cluster_.world.run_for(random_.up_to(20s));
    ModelCluster::kill(node);
    ledger_.may_spoil = false;
    lost_founder_ = {&node, std::exchange(node.disk, {})};
    end_faults();
  }

  ModelNode& node_of(const Seat& seat) { return cluster_.nodes.at(seat.node.back() - '0'); }

  void kill_all() {
    for (ModelNode& node : cluster_.nodes) ModelCluster::kill(node);
    outlast_late_messages();
  }

  /// The nodes that are off come back one by one, and a job may be saved in between.
  void start_in_turn() {
    const bool stays_quiet = random_.chance(0.6);
    for (int count = 0; count < 10; ++count) {
      cluster_.is_quiet = stays_quiet || random_.chance(0.5);
      cluster_.world.run_for(random_.up_to(random_.chance(0.4) ? 15s : 1s));
      cluster_.start(cluster_.nodes[random_.below(cluster_.nodes.size())]);
    }
    end_faults();
    cluster_.world.run_for(20s);
    cluster_.is_quiet = false;
    if (stays_quiet && first_to_warn("have forked") != nullptr)
      ledger_.note("a side that has saved nothing stays apart");
  }

  /// Two keepers of three are replaced in turn. Later the third gets back its disk of before, and
  /// so does the second unless it gets an empty one. So only one present keeper has a bad disk.
  void revive_former_keepers() {
    std::vector<Seat> seats = cluster_.roster().seats;
    std::swap(seats.front(), seats[random_.below(seats.size())]);
    ModelNode& stayer = node_of(seats.at(0));
    ModelNode& second = node_of(seats.at(2));
    const ModelDisk stayers_disk = stayer.disk;
    const ModelDisk seconds_disk = random_.chance(0.5) ? second.disk : ModelDisk{};
    for (const Seat& seat : {seats.at(1), seats.at(2)}) {
      ModelCluster::kill(node_of(seat));
      cluster_.world.run_for(30s);
    }
    if (random_.chance(0.5)) {
      kill_all();
      for (ModelNode& node : cluster_.nodes) {
        if (&node != &node_of(seats.at(1)) && &node != &second) cluster_.start(node);
      }
      cluster_.world.run_for(20s);
    }
    kill_all();
    ledger_.may_spoil = false;
    ledger_.let_sides_part();
    stayer.disk = stayers_disk;
    second.disk = seconds_disk;
    for (const Seat& seat : seats) cluster_.start(node_of(seat));
    start_in_turn();
  }

  /// A keeper that gave the order has a snapshot of its disk, or an empty one, in the meantime.
  void leave_an_order_unnoted() {
    kill_all();
    ModelNode& giver = cluster_.nodes[random_.below(cluster_.nodes.size())];
    ModelDisk stand_in = random_.chance(0.5) ? giver.disk : ModelDisk{};
    const bool is_keeper = cluster_.roster().has(giver.host.name());
    for (ModelNode& node : cluster_.nodes) {
      if (&node != &giver && !cluster_.roster().has(node.host.name())) continue;
      cluster_.start(node);
      if (&node != &giver) node.replica->take_no_writes();
    }
    cluster_.is_quiet = true;
    cluster_.world.run_for(200ms);
    order(giver);
    cluster_.world.run_until([&] { return giver.serves(); }, 100s);
    kill_all();
    cluster_.is_quiet = false;
    ledger_.may_spoil = false;
    ledger_.let_sides_part();
    if (is_keeper) std::swap(giver.disk, stand_in);
    for (ModelNode& node : cluster_.nodes) {
      if (&node != &giver || is_keeper) cluster_.start(node);
    }
    cluster_.world.run_for(random_.up_to(30s));
    if (is_keeper || random_.chance(0.5)) kill_all();
    if (is_keeper) giver.disk = stand_in;
    start_in_turn();
  }

  void bring_back_the_founder() {
    const auto [node, disk] = *std::exchange(lost_founder_, std::nullopt);
    spdlog::info("{} gets back the disk of its order", node->host.name());
    ModelCluster::kill(*node);
    node->disk = disk;
    cluster_.start(*node);
  }

  void spoil(ModelNode& node) {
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
    const Contents& backup = random_.one_of(backups_);
    Override order{.seed = Seed::backup, .backup = backup.roster, .id = random_.next()};
    if (orders_ == Orders::all && random_.chance(0.5)) order = {.id = order.id};
    order.given_at = cluster_.world.now().count();
    const auto ended = [](const std::optional<Failure>& failure) {
      spdlog::info("the order ends: {}", failure ? failure->what() : "done");
    };
    if (!node.guard->obey(order, ended)) node.replica->backup = backup;
  }

  void order_in_a_minority() {
    auto& nodes = cluster_.nodes;
    auto& cuts = cluster_.world.network.cuts;
    for (const ModelNode& one : nodes | std::views::drop(nodes.size() - 2)) {
      for (const ModelNode& other : nodes | std::views::take(nodes.size() - 2)) {
        cuts.emplace(one.host.name(), other.host.name());
        cuts.emplace(other.host.name(), one.host.name());
      }
    }
    cluster_.world.run_for(random_.up_to(10s));
    order(nodes[nodes.size() - 1 - random_.below(2)]);
    cluster_.world.run_for(30s);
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

  const ModelNode* first_to_warn(std::string_view text) const {
    const auto warns = [&](const ModelNode& node) {
      return node.guard->health().warning.find(text) != std::string::npos;
    };
    const auto found = std::ranges::find_if(cluster_.nodes, warns);
    return found == cluster_.nodes.end() ? nullptr : &*found;
  }

  bool is_whole() const {
    const Roster& roster = cluster_.roster();
    return roster.voters() >= 3 && std::ranges::all_of(cluster_.nodes, [&](const ModelNode& node) {
             return node.disk.known.marks == roster.marks;
           });
  }

  /// Of the present life, the latest roster of the line that most nodes follow.
  Roster wanted_line() const {
    const auto weight = [&](const ModelNode& node) {
      const Roster& line = node.disk.known;
      const auto follows = [&](const ModelNode& any) { return !are_rivals(any.disk.known, line); };
      return std::pair(line.cluster_life == life_, std::ranges::count_if(cluster_.nodes, follows));
    };
    Roster wanted = std::ranges::max_element(cluster_.nodes, {}, weight)->disk.known;
    for (const ModelNode& node : cluster_.nodes) {
      const Roster& known = node.disk.known;
      if (!are_rivals(known, wanted) && is_later(known, wanted)) wanted = known;
    }
    return wanted;
  }

  /// No machine is new here, so the manual leaves three causes: records from before a fresh start,
  /// an order while keepers were merely away, and a restart that could not hear of later records. A
  /// restore hears most keepers that it knows of, so it needs a bad disk too. Both sides must have
  /// saved something that the other never knew of.
  bool may_fork(const Roster& unwanted, const Roster& wanted) const {
    const auto has_left = [&](const Marks& one, const Marks& other) {
      return ledger_.has_rashly_left(one, other) ||
             (!ledger_.may_spoil && ledger_.was_ordered_since(one, other) &&
              ledger_.has_grown_since(one, other));
    };
    const bool both_have_saved = !includes(unwanted.past.saves, wanted.past.saves) &&
                                 !includes(wanted.past.saves, unwanted.past.saves);
    return unwanted.cluster_life == former_life_ ||
           (both_have_saved && (ledger_.may_be_apart() || has_left(unwanted.marks, wanted.marks) ||
                                has_left(wanted.marks, unwanted.marks)));
  }

  /// An order that has not heard of all saves gives way, and its nodes have then lost their copies.
  /// A restore hears of all saves unless a disk is bad.
  bool has_undone_an_order(const Roster& line) const {
    return std::ranges::any_of(cluster_.etcd(), [&](const auto& generation) {
      const std::optional<ModelSetback>& order = generation.second.setback;
      return order && order->at > healed_at_ &&
             (order->seed != Seed::backup || !ledger_.may_spoil) &&
             std::ranges::count(line.marks, generation.first) == 0 &&
             !includes(generation.second.contents.roster.past.saves, line.past.saves);
    });
  }

  /// Disks from before a fresh start hold up no more than empty ones, given three keepers.
  void expect_the_others_to_restart(const Roster& wanted) {
    std::size_t bad = 0;
    for (const ModelNode& node : cluster_.nodes) {
      const Roster& line = node.disk.known;
      if (are_rivals(line, wanted) && line.cluster_life != former_life_) return;
      // It may have stopped before it noted that only two are left.
      const auto& copy = node.disk.copy;
      if (copy && !are_rivals(copy->roster, wanted) && is_later(copy->roster, wanted) &&
          copy->roster.seats.size() < 3)
        return;
      const auto seat = std::ranges::find(wanted.seats, node.host.name(), &Seat::node);
      bad += seat != wanted.seats.end() && seat->disk != node.disk.identity;
    }
    if (wanted.voters() < 3 || bad > bad_disks_survived(wanted)) return;
    const auto is_served = [&] {
      return cluster_.takes_a_write(1s) && !are_rivals(cluster_.roster(), wanted);
    };
    for (int second = 0; !is_served(); ++second) {
      if (second == 1000) return ledger_.note("former disks hold up the restart");
    }
  }

  /// As the warning says.
  void end_the_fork() {
    const Roster wanted = wanted_line();
    expect_the_others_to_restart(wanted);
    std::vector<ModelNode*> unwanted;
    for (ModelNode& node : cluster_.nodes) {
      const Roster& line = node.disk.known;
      if (!are_rivals(line, wanted)) continue;
      if (!may_fork(line, wanted)) ledger_.note("the records have forked");
      unwanted.push_back(&node);
    }
    if (unwanted.empty()) ledger_.note("a fork is warned of that has ended");
    for (ModelNode* node : unwanted) {
      spdlog::info("the records of {} are moved away", node->host.name());
      ModelCluster::kill(*node);
      ledger_.move_away(std::exchange(node->disk, {}), wanted);
    }
    outlast_late_messages();
    for (ModelNode* node : unwanted) {
      cluster_.start(*node);
      cluster_.world.run_for(20s);
    }
  }

  /// On the node that the warning names. The order fails if the model fails its write.
  void accept_the_loss(const ModelNode& warner) {
    const std::string warning = warner.guard->health().warning;
    ModelNode& node = cluster_.nodes.at(warning.back() - '0');
    spdlog::info("the operator reads: {}", warning);
    const auto ended = [this, &node](const std::optional<Failure>& failure) {
      spdlog::info("the order ends: {}", failure ? failure->what() : "done");
      if (!failure || std::string_view(failure->what()).ends_with("could not be written to it"))
        return ledger_.vouch_for(node.disk.entered.marks.back());
      ledger_.note("the advice is refused");
    };
    const Override order{.id = random_.next(), .given_at = cluster_.world.now().count()};
    if (const auto refusal = node.guard->obey(order, ended)) ended(refusal);
  }

  /// The operator does only what `status` says. It may say that too much is lost only if a disk was
  /// lost while it had the one vote, the operator has emptied some, or an order was undone.
  bool heal() {
    end_faults();
    cluster_.world.run_for(40s);
    const bool has_forked = first_to_warn("have forked") != nullptr;
    if (has_forked) end_the_fork();
    while (const ModelNode* warner = first_to_warn("too much is lost")) {
      if (!has_forked && (ledger_.may_spoil || warner->disk.known.voters() > 1) &&
          !has_undone_an_order(warner->disk.known))
        ledger_.note("too much is said to be lost");
      if (!ledger_.first_wrong.empty() || ++losses_accepted_ > 10) break;
      accept_the_loss(*warner);
      cluster_.world.run_for(30s);
    }
    if (!cluster_.takes_a_write(200s)) ledger_.note("nothing is served");
    if (!cluster_.world.run_until([&] { return is_whole(); }, 200s)) ledger_.note("lines remain");
    cluster_.world.run_for(5s);
    ledger_.close_round();
    healed_at_ = cluster_.world.now();
    for (auto& [node, disks] : std::exchange(new_disks_, {}))
      old_disks_[node].insert(old_disks_[node].end(), disks.begin(), disks.end());
    return ledger_.first_wrong.empty();
  }

  std::uint64_t seed_;
  Orders orders_;
  Twist twist_;
  int listed_;
  ModelCluster cluster_;
  sim::Random& random_;
  Ledger ledger_;
  int losses_accepted_ = 0;
  Duration healed_at_{};
  ClusterLife life_;
  std::optional<ClusterLife> former_life_;
  std::vector<Contents> backups_;
  std::optional<std::pair<ModelNode*, ModelDisk>> lost_founder_;
  std::map<ModelNode*, std::vector<ModelDisk>> old_disks_;
  std::map<ModelNode*, std::vector<ModelDisk>> new_disks_;  ///< Of this round.
};

void expect_all_seeds_to_hold(Orders orders, Twist twist = Twist::none, int count = 40) {
  spdlog::set_level(seeds(count).size() == 1 ? spdlog::level::info : spdlog::level::off);
  for (const std::uint64_t seed : seeds(count)) {
    EXPECT_EQ(Forks(seed, orders, twist).run(), "") << "seed " << seed;
  }
}

bool some_seed_catches(std::string_view bug, Orders orders, Twist twist = Twist::none) {
  spdlog::set_level(spdlog::level::off);
  const PlantBug plant(bug);
  for (std::uint64_t seed = 0; seed < 2000; ++seed) {
    if (Forks(seed, orders, twist).run().find("write") != std::string::npos) return true;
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

// In the first, two orders hear of each other only at second hand. In the other, a node gives a
// second order after the line of its first has been left.
TEST(ForkFaults, NoOrderWaitsInVain) {
  spdlog::set_level(spdlog::level::off);
  EXPECT_EQ(Forks(241, Orders::all).run(), "");
  EXPECT_EQ(Forks(626, Orders::restores).run(), "");
}

TEST(ForkFaults, AnOrderThatListsAnUnconfirmedWriteGivesWay) {
  spdlog::set_level(spdlog::level::off);
  EXPECT_EQ(Forks(1228, Orders::restores, Twist::unnoted_orders).run(), "");
}

TEST(ForkFaults, AnOrderThatReplacedNoCopySpoilsNoDisk) {
  spdlog::set_level(spdlog::level::off);
  EXPECT_EQ(Forks(20230, Orders::all).run(), "");
}

TEST(ForkFaults, FiveKeepersBearTwoBadDisks) {
  expect_all_seeds_to_hold(Orders::none, Twist::five_keepers);
}

TEST(ForkFaults, ARestoreWhoseNodeIsLostDropsNothingLater) {
  expect_all_seeds_to_hold(Orders::restores, Twist::lost_founders);
}

TEST(ForkFaults, FormerKeepersEraseNoSave) {
  expect_all_seeds_to_hold(Orders::none, Twist::former_keepers, 15);
}

TEST(ForkFaults, AnUnnotedRestoreErasesNoLaterSave) {
  expect_all_seeds_to_hold(Orders::restores, Twist::unnoted_orders);
}

TEST(ForkFaults, LaterRecordsMustHaveTheSavesOfThoseThatTheyReplace) {
  EXPECT_TRUE(some_seed_catches("later-records-win", Orders::none, Twist::former_keepers));
  EXPECT_TRUE(some_seed_catches("later-records-win", Orders::restores, Twist::unnoted_orders));
}

TEST(ForkFaults, PositionsAreNotEnough) {
  EXPECT_TRUE(some_seed_catches("compare-by-position", Orders::none));
}

TEST(ForkFaults, ALineThatCanRestartMustNotGiveWay) {
  EXPECT_TRUE(some_seed_catches("follow-whoever-serves", Orders::none));
}

TEST(ForkFaults, ARestoreInAMinorityDropsNothingLater) {
  expect_all_seeds_to_hold(Orders::restores, Twist::parted_orders, 15);
}

TEST(ForkFaults, AnOrderMustAsk) {
  EXPECT_TRUE(some_seed_catches("order-asks-nobody", Orders::restores, Twist::parted_orders));
}

}  // namespace
}  // namespace adhex::etcd::test
