// Faults at instants that real processes can't be made to hit, on a whole simulated cluster.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "base/planted.hpp"
#include "sim/disk_faults.hpp"
#include "sim/sim_client.hpp"
#include "store/copy.hpp"
#include "worker/router.hpp"

namespace adhex::sim {
namespace {

using namespace std::chrono_literals;
using halo::Pass;
using testing::HasSubstr;

constexpr int machines = 5;

/// One gradient of 27 blocks, which saves at every round and takes about ten seconds.
class Scene {
 public:
  explicit Scene(std::uint64_t seed, std::optional<std::uint64_t> memory = {}) : world(seed) {
    spdlog::set_level(spdlog::level::off);
    jobs::Submit submit{.token = "one", .job = workload().job};
    submit.job.resources.save_every = submit.job.problem.round_steps;
    submit.job.resources.memory_per_node = memory;
    errand.emplace(client_, workload(), std::move(submit));
    errand->start();
  }

  static const Workload& workload() {
    static const Workload workload = wide_workload(1, 3);
    return workload;
  }

  /// Runs until a node sends ghosts of this pass and step, and returns that message.
  Message run_to(Pass pass, int step) {
    std::optional<Message> seen;
    world.network.tap = [&](const Message& message) {
      if (seen || message.channel != Channel::ghosts) return true;
      const auto body = worker::decode_ghosts(message.bytes).body;
      const auto* delivery = std::get_if<worker::Delivery>(&body);
      if (delivery == nullptr || delivery->messages.empty()) return true;
      const halo::Occasion& occasion = delivery->messages[0].name.occasion;
      if (occasion.pass == pass && occasion.step == step) seen = message;
      return true;
    };
    world.run_until([&] { return seen.has_value(); }, 10min);
    world.network.tap = {};
    return seen.value();
  }

  SimNode& node(const NodeName& name) {
    return *std::ranges::find(cluster.nodes(), name, &SimNode::name);
  }

  /// The last node of the job's first placement that does not lead.
  SimNode& last_worker() {
    const std::vector<NodeName> nodes = audit.placements().at(0);
    const auto leads = [&](const NodeName& name) { return name == cluster.leader()->name(); };
    return node(*std::find_if_not(nodes.rbegin(), nodes.rend(), leads));
  }

  bool holds_a_result() {
    return std::ranges::any_of(cluster.nodes(), [](const SimNode& node) {
      return std::ranges::any_of(node.host.disk().files, [](const auto& file) {
        return file.first.starts_with("pieces-1/precious") &&
               file.first.find("-grad_") != std::string::npos;
      });
    });
  }

  void drain(const SimNode& node) {
    operator_.ask(jobs::ChangeNode{node.name(), jobs::ChangeNode::Action::drain},
                  [](jobs::Done) {});
  }

  void resume(const SimNode& node) {
    operator_.ask(jobs::ChangeNode{node.name(), jobs::ChangeNode::Action::resume},
                  [](jobs::Done) {});
  }

  bool is_drained(const SimNode& node) {
    std::optional<ClusterStatus> status;
    operator_.ask(jobs::GetCluster{}, [&](const ClusterStatus& answer) { status = answer; });
    world.run_until([&] { return status.has_value(); }, 1min);
    return std::ranges::any_of(status.value().nodes, [&](const NodeStatus& listed) {
      return listed.member.name == node.name() && listed.note.starts_with("drained");
    });
  }

  Fingerprint finish() {
    EXPECT_TRUE(world.run_until([&] { return errand->finished(); }, 30min));
    EXPECT_EQ(audit.violation(), "");
    EXPECT_TRUE(errand->has_gradient());
    return errand->fingerprint();
  }

  /// Also expects that one fault has sent the job back behind no saved step.
  void expect_undisturbed_result() {
    static const Fingerprint undisturbed = Scene(0).finish();
    EXPECT_TRUE(finish() == undisturbed);
    EXPECT_EQ(audit.fallbacks(), 0U);
  }

  World world;
  SimCluster cluster{
      world, {.machines = machines, .slowness = 10 * machines / estimated_seconds(workload().job)}};
  Audit audit{cluster};
  std::optional<Errand> errand;

 private:
  SimClient client_{cluster, audit, {"ann"}};
  SimClient operator_{cluster, audit, {"root", true}};
};

TEST(TimedFaults, ANodeIsKilledInARecomputationWithMemoryFull) {
  for (std::uint64_t seed = 0; seed < 5; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    Scene scene(seed, tight_memory(Scene::workload().job, machines - 1, random));
    scene.cluster.kill(scene.node(scene.run_to(Pass::recomputation, 2).from));
    scene.expect_undisturbed_result();
    EXPECT_FALSE(scene.errand->outcome().recoveries.empty());
  }
}

TEST(TimedFaults, ALinkIsCutOneWayForGood) {
  for (const Pass pass : {Pass::forward, Pass::reverse}) {
    for (std::uint64_t seed = 0; seed < 5; ++seed) {
      SCOPED_TRACE(seed);
      Scene scene(seed);
      const Message message = scene.run_to(pass, 8);
      scene.world.network.cuts.emplace(message.from, message.to);
      scene.expect_undisturbed_result();
      EXPECT_FALSE(scene.errand->outcome().recoveries.empty());
    }
  }
}

/// Some pairs hold both copies of a piece.
TEST(TimedFaults, TwoMachinesThatAreAwayForTwentySecondsCostNoSavedStep) {
  for (int first = 0; first < machines; ++first) {
    for (int second = 0; second < first; ++second) {
      SCOPED_TRACE(fmt::format("n{} and n{}", first, second));
      Scene scene(1);
      scene.run_to(Pass::reverse, 8);
      for (const int node : {first, second}) scene.cluster.cut_power(scene.cluster.nodes()[node]);
      scene.world.run_for(20s);
      for (const int node : {first, second}) scene.cluster.start(scene.cluster.nodes()[node]);
      scene.expect_undisturbed_result();
    }
  }
}

TEST(TimedFaults, WhenBothHoldersStayAwayTheJobFallsBack) {
  Scene scene(1);
  scene.run_to(Pass::reverse, 8);
  for (const char* name : {"n3", "n4"}) scene.cluster.cut_power(scene.node(name));
  EXPECT_TRUE(scene.finish() == Scene(0).finish());
  EXPECT_GT(scene.audit.fallbacks(), 0U);
}

/// Three machines lack the memory for the job, so it is in no epoch until two more have come.
TEST(TimedFaults, TimeWithoutWorkDoesNotLengthenTheWaitForHolders) {
  Footprint all;
  for (const Footprint& block : footprints(Scene::workload().job)) all += block;
  Scene scene(1, all.least() / 4);  // Only all five machines hold it.
  scene.run_to(Pass::reverse, 8);
  for (const char* name : {"n3", "n4"}) scene.cluster.cut_power(scene.node(name));
  scene.world.run_for(20min);
  ASSERT_EQ(scene.audit.fallbacks(), 0U);
  for (int added = 0; added < 2; ++added) scene.cluster.start(scene.cluster.add_machine());
  EXPECT_TRUE(scene.world.run_until([&] { return scene.audit.fallbacks() > 0; }, 2min));
  EXPECT_TRUE(scene.finish() == Scene(0).finish());
}

/// Holds a driver's save back until the job has a new epoch. Returns the audit's violation.
std::string after_a_save_of_an_ended_epoch() {
  Scene scene(1);
  scene.run_to(Pass::reverse, 8);
  std::optional<Message> held;
  bool has_new_epoch = false;
  scene.world.network.tap = [&](const Message& message) {
    if (message.channel != Channel::cluster) return true;
    const control::Message decoded = control::decode_message(message.bytes);
    const auto* report = std::get_if<control::Report>(&decoded);
    if (report == nullptr) return true;
    has_new_epoch = has_new_epoch || report->epoch > 1;
    if (report->epoch > 1 || !std::holds_alternative<Progress>(report->call)) return true;
    held = message;
    return false;
  };
  EXPECT_TRUE(scene.world.run_until([&] { return held.has_value(); }, 1min));
  scene.cluster.kill(scene.node(held.value().from == "n4" ? "n3" : "n4"));
  EXPECT_TRUE(scene.world.run_until([&] { return has_new_epoch; }, 1min));
  scene.world.network.tap = {};
  scene.world.deliver(held.value());
  scene.world.run_for(100ms);
  if (scene.audit.violation().empty()) scene.expect_undisturbed_result();
  return scene.audit.violation();
}

TEST(TimedFaults, ASaveThatArrivesAfterItsEpochIsNotRecorded) {
  EXPECT_EQ(after_a_save_of_an_ended_epoch(), "");
  const PlantBug bug("missing-epoch-check");
  EXPECT_EQ(after_a_save_of_an_ended_epoch(), "job 1 recorded a save of epoch 1, which had ended");
}

void substitute_every_piece(Scene& scene, SimNode& node) {
  DiskFaults faults(scene.cluster, scene.audit);
  int substituted = 0;
  for (const auto& [file, bytes] : node.host.disk().files)
    substituted += faults.substitute(node, file) ? 1 : 0;
  EXPECT_GT(substituted, 0);
}

TEST(OtherBytesUnderAPiecesName, AreNotLoadedFromASave) {
  for (const Pass pass : {Pass::forward, Pass::reverse}) {
    Scene scene(1);
    scene.run_to(pass, 8);
    SimNode& node = scene.node("n4");
    scene.cluster.kill(node);
    substitute_every_piece(scene, node);
    scene.cluster.start(node);
    scene.expect_undisturbed_result();
    ASSERT_EQ(scene.errand->outcome().recoveries.size(), 1U);
    EXPECT_GT(scene.errand->outcome().recoveries[0].saved.step, 0);
  }
}

TEST(OtherBytesUnderAPiecesName, AreNotHandedToAClient) {
  for (const bool trusting : {false, true}) {
    Scene scene(1);
    const Fingerprint result = scene.finish();
    scene.world.run_for(10s);
    for (const char* name : {"n3", "n4"}) substitute_every_piece(scene, scene.node(name));
    const PlantBug bug(trusting ? "name-is-trusted" : "");
    scene.errand->fetch();
    EXPECT_EQ(scene.finish() == result, !trusting);
  }
}

TEST(ASecondDrain, IsNotEndedByTheNodesWordOfTheFirst) {
  Scene scene(1);
  scene.run_to(Pass::forward, 8);
  SimNode& node = scene.node("n4");
  const auto drain_fully = [&] {
    scene.drain(node);
    for (int look = 0; look < 600 && !scene.is_drained(node); ++look) scene.world.run_for(500ms);
    ASSERT_TRUE(scene.is_drained(node) && node.host.disk().files.empty());
  };
  drain_fully();
  scene.world.network.tap = [&](const Message& message) {
    return message.from != node.name() || message.channel != Channel::cluster ||
           !std::holds_alternative<control::Join>(control::decode_message(message.bytes));
  };
  scene.resume(node);
  ASSERT_TRUE(scene.world.run_until([&] { return !node.host.disk().files.empty(); }, 5min));
  scene.drain(node);
  scene.world.run_for(100ms);
  for (const bool believes : {false, true}) {
    const PlantBug bug(believes ? "any-drain-counts" : "");
    EXPECT_EQ(scene.is_drained(node), believes);
  }
  scene.world.network.tap = {};
  drain_fully();
  scene.cluster.destroy(node);
  scene.expect_undisturbed_result();
}

/// Or a job that went back to one save for ever would never be called stuck.
TEST(Audit, RoundsOfAnEpochThatRecordsNoSaveAreNoAdvance) {
  Scene scene(1);
  scene.run_to(Pass::reverse, 8);
  int saves_withheld = 0;
  scene.world.network.tap = [&](const Message& message) {
    if (message.channel != Channel::cluster) return true;
    const control::Message decoded = control::decode_message(message.bytes);
    const auto* report = std::get_if<control::Report>(&decoded);
    if (report == nullptr || report->epoch == 1) return true;
    if (std::holds_alternative<Progress>(report->call)) ++saves_withheld;
    return std::holds_alternative<control::NoCall>(report->call);  // Nor does its result pass.
  };
  scene.cluster.kill(scene.node("n4"));
  ASSERT_TRUE(scene.world.run_until([&] { return saves_withheld > 0; }, 1min));
  const Duration computing = scene.world.now();
  scene.world.run_for(1min);
  EXPECT_LT(scene.audit.last_advance(), computing);
  scene.world.network.tap = {};
  scene.expect_undisturbed_result();
}

TEST(DiskFaults, ACopyWhoseRemovalAHungDiskDelaysIsNotTakenForTheLastOne) {
  Scene scene(1);
  scene.finish();
  scene.world.run_for(2min);
  SimNode& hung = scene.node("n4");
  const std::string file = hung.host.disk().files.begin()->first;
  const PieceId id = store::FileName::parse(file).value().id;
  hung.host.disk().set_hung(true);
  hung.host.disk().remove(file);
  DiskFaults faults(scene.cluster, scene.audit);
  for (const char* name : {"n0", "n1", "n2", "n3"}) faults.damage(scene.node(name), 1);
  const auto is_holder = [&](const SimNode& node) {
    const SimDisk::Files& files = node.host.disk().files;
    return &node != &hung && files.contains(file) && store::from_file(id, files.at(file));
  };
  EXPECT_EQ(std::ranges::count_if(scene.cluster.nodes(), is_holder), 1);
}

/// From the result's first file until its client has it, the same run is struck ever later.
TEST(TimedFaults, TheDriverOrTheLeaderLosesPowerAtEachInstantOfTheRelease) {
  for (const bool leader : {false, true}) {
    int recomputed = 0;
    for (Duration delay{};; delay += 500us + delay / 4) {
      SCOPED_TRACE(delay.count());
      Scene scene(1);
      ASSERT_TRUE(scene.world.run_until([&] { return scene.holds_a_result(); }, 10min));
      SimNode& driver = scene.node(scene.audit.placements().at(0).front());
      scene.world.run_for(delay);
      if (scene.errand->finished()) break;
      scene.cluster.cut_power(leader ? *scene.cluster.leader() : driver);
      scene.expect_undisturbed_result();
      recomputed += scene.errand->outcome().recoveries.empty() ? 0 : 1;
    }
    EXPECT_TRUE(leader || recomputed > 0);
  }
}

/// From a pause that nobody notices to one that ends the epoch.
TEST(TimedFaults, APausedNodeMayWakeAtAnyInstantOfItsReplacement) {
  int unnoticed = 0;
  int replaced = 0;
  // The silence begins with the last heartbeat, up to a quarter of a second before the pause.
  for (Duration pause = 1100ms; pause < 4s; pause += 100ms) {
    SCOPED_TRACE(pause.count());
    Scene scene(1);
    scene.run_to(Pass::reverse, 8);
    SimHost& stalled = scene.last_worker().host;
    stalled.pause();
    scene.world.run_for(pause);
    stalled.resume();
    scene.expect_undisturbed_result();
    ++(scene.errand->outcome().recoveries.empty() ? unnoticed : replaced);
  }
  EXPECT_GT(unnoticed, 0);
  EXPECT_GT(replaced, 0);
}

/// The limit is 1.5 s of silence, so this pause begins just as the leader hears from the node.
TEST(TimedFaults, APauseJustShortOfTheLimitEndsNoEpoch) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    SCOPED_TRACE(seed);
    Scene scene(seed);
    scene.run_to(Pass::reverse, 8);
    SimHost& stalled = scene.last_worker().host;
    const SimHost& leader = scene.cluster.leader()->host;
    const auto is_heard = [&] { return leader.last_heard(stalled.name()) == leader.now(); };
    ASSERT_TRUE(scene.world.run_until(is_heard, 1s));
    stalled.pause();
    scene.world.run_for(1400ms);
    stalled.resume();
    scene.expect_undisturbed_result();
    EXPECT_THAT(scene.errand->outcome().recoveries, testing::IsEmpty());
  }
}

TEST(TimedFaults, FullDisksDelayTheResultAndAreNamed) {
  Scene scene(1);
  scene.run_to(Pass::reverse, 8);
  for (SimNode& node : scene.cluster.nodes()) node.host.disk().capacity = 0;
  scene.world.run_for(5min);
  EXPECT_FALSE(scene.errand->status().released);
  EXPECT_THAT(scene.errand->status().standing.note, HasSubstr("its disk is full"));
  for (SimNode& node : scene.cluster.nodes()) node.host.disk().capacity = SimDisk::usual_capacity;
  scene.expect_undisturbed_result();
}

/// The other disks lose all that it holds, and at first have no room to take it back.
TEST(TimedFaults, TheLastHolderOfAResultIsDrainedOnlyOnceOthersHoldIt) {
  Scene scene(1);
  const Fingerprint result = scene.finish();
  scene.world.run_for(2min);
  SimNode& last = scene.node("n4");
  ASSERT_FALSE(last.host.disk().files.empty());
  for (SimNode& node : scene.cluster.nodes()) {
    if (&node == &last) continue;
    scene.cluster.kill(node);
    for (const auto& [name, bytes] : last.host.disk().files) node.host.disk().files.erase(name);
    node.host.disk().capacity = 0;
    scene.cluster.start(node);
  }
  scene.drain(last);
  for (int look = 0; look < 60; ++look) {
    scene.world.run_for(2s);
    ASSERT_FALSE(scene.is_drained(last)) << look;
  }
  for (SimNode& node : scene.cluster.nodes()) node.host.disk().capacity = SimDisk::usual_capacity;
  for (int look = 0; !scene.is_drained(last); ++look) {
    ASSERT_LT(look, 600);
    scene.world.run_for(500ms);
  }
  scene.cluster.cut_power(last);
  last.gone = true;
  last.host.disk().files.clear();
  scene.errand->fetch();
  EXPECT_TRUE(scene.finish() == result);
  scene.world.run_for(5min);
  EXPECT_EQ(scene.audit.untidiness(false), "");
}

TEST(TimedFaults, AComputationThatNeverEndsIsDoneAgain) {
  Scene scene(1);
  scene.node(scene.run_to(Pass::reverse, 8).from).host.tasks_to_hang = 1;
  scene.expect_undisturbed_result();
  EXPECT_THAT(scene.errand->outcome().recoveries.at(0).cause, HasSubstr("never ended"));
}

TEST(TimedFaults, AMachineOnWhichEveryComputationHangsCostsOnlyTime) {
  Scene scene(1);
  scene.node(scene.run_to(Pass::reverse, 8).from).host.tasks_to_hang = 1'000'000;
  scene.expect_undisturbed_result();
}

/// As a firewall that resets long messages. Probes and questions pass.
TEST(TimedFaults, ALinkThatLosesAllGhostsCostsOnlyTime) {
  for (std::uint64_t seed = 0; seed < 3; ++seed) {
    Scene scene(seed);
    const Message link = scene.run_to(Pass::reverse, 8);
    scene.world.network.tap = [&](const Message& message) {
      return message.channel != Channel::ghosts || message.from != link.from ||
             message.to != link.to ||
             std::holds_alternative<worker::Query>(worker::decode_ghosts(message.bytes).body);
    };
    scene.expect_undisturbed_result();
    EXPECT_THAT(scene.errand->outcome().recoveries.at(0).cause, HasSubstr(link.from));
  }
}

/// Something else keeps coming over the link, so the peer is always heard.
TEST(TimedFaults, SoDoesOneThatLosesTheQuestionsToo) {
  Scene scene(1);
  const Message link = scene.run_to(Pass::reverse, 8);
  scene.world.network.tap = [&](Message& message) {
    if (message.channel == Channel::ghosts && message.from == link.from && message.to == link.to)
      message.channel = Channel::records;
    return true;
  };
  scene.expect_undisturbed_result();
}

TEST(TimedFaults, AJobWhoseComputationsNeverEndIsRefused) {
  Scene scene(1);
  scene.run_to(Pass::reverse, 8);
  for (SimNode& node : scene.cluster.nodes()) node.host.tasks_to_hang = 1'000'000;
  ASSERT_TRUE(scene.world.run_until([&] { return scene.errand->finished(); }, 1h));
  EXPECT_EQ(scene.errand->status().summary.state, JobState::refused);
  EXPECT_THAT(scene.errand->status().summary.reason, HasSubstr("never ended"));
}

}  // namespace
}  // namespace adhex::sim
