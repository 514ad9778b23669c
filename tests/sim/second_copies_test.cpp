// Nothing is shown as saved unless the job's own pieces are on two machines, on a whole simulated
// cluster. The audit checks each shown step and each result against the disks.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "protocol/lasting_bytes.hpp"
#include "protocol/piece_calls.hpp"
#include "sim/sim_client.hpp"
#include "store/copy.hpp"

namespace adhex::sim {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::HasSubstr;

/// A gradient of about a minute, which saves often.
class SecondCopies : public testing::Test {
 protected:
  explicit SecondCopies(int machines = 6, int zones = 0)
      : cluster{world,
                {.machines = machines,
                 .slowness = 60 / estimated_seconds(workload.job),
                 .zones = zones}} {
    spdlog::set_level(spdlog::level::off);
    world.run_for(1s);
  }
  void TearDown() override { EXPECT_EQ(audit.violation(), ""); }

  template <class Call>
  typename Call::Reply ask(const Call& call) {
    const Answer answer = world.call_and_wait(cluster.leader()->name(), Service::jobs,
                                              {"ann", true}, jobs::encode_request(call));
    return jobs::read_reply<Call>(answer.reply.value()).value();
  }
  JobStatus status() { return ask(jobs::Status{1}); }
  std::pair<Phase, int> shown() {
    const Position saved = status().standing.saved.value_or(Position());
    return {saved.phase, saved.step};
  }

  template <class Condition>
  bool run_until(Condition condition, Duration limit = 5min) {
    for (const Duration end = world.now() + limit; !condition(); world.run_for(50ms)) {
      if (world.now() > end) return false;
    }
    return true;
  }
  void start_job() {
    jobs::Submit submit{.token = "job", .job = workload.job};
    submit.job.resources.save_every = workload.job.problem.round_steps;
    errand.emplace(client, workload, submit).start();
    ASSERT_TRUE(world.run_until([&] { return !audit.placements().empty(); }, 10s));
  }
  void finish_job() {
    ASSERT_TRUE(world.run_until([&] { return errand->finished(); }, 10min));
  }

  /// Until now only two disks have had room, of nodes that neither compute nor keep the records.
  void run_to_reverse_with_two_disks() {
    start_with_two_disks();
    ASSERT_TRUE(run_until([&] { return shown().first == Phase::reverse; }));
  }
  void start_with_two_disks() {
    start_job();
    const NodeName computes = audit.placements().front().front();
    for (SimNode& node : cluster.nodes()) {
      const bool is_needed =
          node.name() == computes || std::ranges::count(cluster.quorum().keepers, node.name()) > 0;
      if (!is_needed && holders.size() < 2) holders.push_back(&node);
    }
    world.run_for(3s);  // For the inputs' third copies.
    for (SimNode& node : cluster.nodes()) {
      if (std::ranges::count(holders, &node) == 0) node.host.disk().capacity = 0;
    }
  }
  void lose_both_holders() {
    for (SimNode* node : holders) {
      for (const auto& file : node->host.disk().files) audit.excuse(file.first, node->machine);
      cluster.kill(*node);
    }
    world.run_for(5s);
    for (SimNode& node : cluster.nodes()) node.host.disk().capacity = SimDisk::usual_capacity;
  }

  const Workload workload = wide_workload(1, 1);
  World world{1};
  SimCluster cluster;
  Audit audit{cluster};
  SimClient client{cluster, audit, {"ann"}};
  std::optional<Errand> errand;
  std::vector<SimNode*> holders;
};

TEST_F(SecondCopies, NoLaterStepIsShownWhileACheckpointIsOnNoMachine) {
  run_to_reverse_with_two_disks();
  lose_both_holders();
  const auto before = shown();
  const std::size_t saves = audit.saves();
  ASSERT_TRUE(run_until([&] { return audit.saves() > saves + 1; }));
  world.run_for(3s);
  EXPECT_EQ(shown(), before);
  EXPECT_THAT(status().warnings, Contains(HasSubstr("not on two machines")));
}

TEST_F(SecondCopies, MapsThatWereLostSinceTheyWereWrittenAreWrittenAgain) {
  run_to_reverse_with_two_disks();
  world.run_for(1s);
  lose_both_holders();
  finish_job();
  EXPECT_TRUE(errand->outcome().saved);
  EXPECT_THAT(errand->outcome().recoveries, testing::IsEmpty());
}

TEST_F(SecondCopies, MapsThatWereNotLostTakeNoMoreRoomForBeingWrittenAgain) {
  run_to_reverse_with_two_disks();
  world.run_for(1s);
  const auto maps = [this] {
    std::set<std::string> names;
    for (const auto& [name, bytes] : holders[1]->host.disk().files) {
      if (name.find("precious") != std::string::npos &&
          name.find("activation") != std::string::npos)
        names.insert(name);
    }
    return names;
  };
  const std::set<std::string> early = maps();
  ASSERT_FALSE(early.empty());
  cluster.kill(*holders[0]);
  cluster.start(*holders[0]);
  finish_job();
  EXPECT_TRUE(errand->outcome().saved);
  EXPECT_EQ(maps(), early);
}

TEST_F(SecondCopies, TheStepThatStaysShownIsNotFreed) {
  run_to_reverse_with_two_disks();
  // The one disk that is left, and one more, take new saves. Neither can reach the other.
  SimNode& spare = cluster.add_machine();
  world.network.tap = [a = spare.name(), b = holders[1]->name()](const Message& message) {
    return !(message.from == a && message.to == b) && !(message.from == b && message.to == a);
  };
  cluster.kill(*holders[0]);
  world.run_for(3s);
  const auto before = shown();
  const std::size_t saves = audit.saves();
  cluster.start(spare);
  ASSERT_TRUE(run_until([&] { return audit.saves() > saves + 2; }));
  world.run_for(1s);
  EXPECT_EQ(shown(), before);
  world.network.tap = {};
  EXPECT_TRUE(run_until([&] { return shown() != before; }, 15s));
}

TEST_F(SecondCopies, AJobStaysWhereItIsWhileNoDiskHasRoomForItsResult) {
  start_job();
  // Each has room only for what is smaller than an array, whose file has over 160 bytes.
  for (SimNode& node : cluster.nodes()) {
    SimDisk& disk = node.host.disk();
    disk.capacity = disk.capacity - disk.free_bytes() + 150;
  }
  world.run_for(3min);
  EXPECT_THAT(status().standing.note, HasSubstr("too few disks have room"));
  EXPECT_EQ(status().epoch, 1U);
  for (SimNode& node : cluster.nodes()) node.host.disk().capacity = SimDisk::usual_capacity;
  finish_job();
}

/// Nobody can know of a loss before the limit of silence, so that step is shown with one copy left.
TEST_F(SecondCopies, AStepWhoseHolderDiesAsItIsRecordedIsSoonOnTwoMachinesAgain) {
  start_job();
  ASSERT_TRUE(run_until([&] { return shown().first == Phase::reverse; }));
  const auto before = shown();
  bool is_recording = false;
  world.network.tap = [&](const Message& message) {
    if (message.channel != Channel::cluster) return true;
    const control::Message decoded = control::decode_message(message.bytes);
    const auto* report = std::get_if<control::Report>(&decoded);
    if (report == nullptr || !std::holds_alternative<Progress>(report->call)) return true;
    return !std::exchange(is_recording, true);  // So that no later save frees this one.
  };
  ASSERT_TRUE(world.run_until([&] { return is_recording; }, 1min));
  const auto latest_save = [&](SimNode& node) {
    std::uint32_t save = 0;
    for (const auto& [name, bytes] : node.host.disk().files)
      save = std::max(save, store::FileName::parse(name).value().id.item.save);
    return node.name() == audit.placements().front().front() ? 0 : save;
  };
  const auto holder = std::ranges::max_element(cluster.nodes(), {}, latest_save);
  const auto files = holder->host.disk().files;
  cluster.cut_power(*holder);
  world.run_for(5s);
  std::size_t still_needed = 0;
  for (const auto& [name, bytes] : files) {
    const auto copies = std::ranges::count_if(cluster.nodes(), [&, &file = name](SimNode& node) {
      return node.node && node.host.disk().files.contains(file);
    });
    EXPECT_NE(copies, 1) << name;
    still_needed += copies > 0 && !store::FileName::parse(name).value().id.is_input();
  }
  EXPECT_GT(still_needed, 0U);
  EXPECT_NE(shown(), before);
  world.network.tap = {};
}

/// Each disk has this much room once the inputs have come.
class TightDisks : public SecondCopies {
 protected:
  TightDisks() : SecondCopies(2) {}

  void start_with_room(std::uint64_t bytes) {
    for (SimNode& node : cluster.nodes()) {
      SimDisk& disk = node.host.disk();
      disk.capacity = disk.capacity - disk.free_bytes() + lasting.inputs + bytes;
    }
    world.run_for(30s);
    start_job();
  }

  const LastingBytes lasting = lasting_bytes(workload.job);
};

TEST_F(TightDisks, AJobWhoseResultAloneHasRoomSavesNoStepAndEnds) {
  start_with_room(3 * lasting.outputs);
  world.run_for(10s);
  EXPECT_THAT(status().standing.note, HasSubstr("it saves no step"));
  finish_job();
  EXPECT_EQ(audit.saves(), 0U);
}

TEST_F(TightDisks, ItSavesOnceThereIsMore) {
  start_with_room(3 * lasting.outputs);
  for (SimNode& node : cluster.nodes()) node.host.disk().capacity = SimDisk::usual_capacity;
  EXPECT_TRUE(run_until([&] { return audit.saves() > 0; }));
  EXPECT_EQ(status().epoch, 1U);
  finish_job();
}

TEST_F(TightDisks, AJobSavesStepsIfOneHasRoomBesideItsResult) {
  std::uint64_t step = 0;
  for (const Footprint& block : footprints(workload.job)) step += block.disk_of_step;
  start_with_room((lasting.outputs + step) * 3 / 2);
  finish_job();
  EXPECT_GT(audit.saves(), 0U);
}

class AnyRoom : public TightDisks, public testing::WithParamInterface<int> {};

TEST_P(AnyRoom, AJobsOwnSavesNeverHoldUpItsResult) {
  start_with_room(GetParam() * lasting.outputs);
  finish_job();
}

INSTANTIATE_TEST_SUITE_P(TimesItsResult, AnyRoom, testing::Values(4, 5, 6, 7, 8, 10, 12, 16, 24));

/// The shown step's two holders are off, two other machines take later saves and are lost, and
/// every node that is left restarts.
class LaterSavesAreLost : public SecondCopies {
 protected:
  void SetUp() override {
    start_with_two_disks();
    ASSERT_TRUE(run_until([&] { return shown().first == Phase::reverse; }));
    for (SimNode* node : holders) switch_off(*node);
    const std::array others{&cluster.add_machine(), &cluster.add_machine()};
    for (SimNode* node : others) cluster.start(*node);
    const std::size_t saves = audit.saves();
    ASSERT_TRUE(run_until([&] { return audit.saves() > saves + 1; }));
    step = shown();
    for (SimNode* node : others) switch_off(*node);
    for (SimNode& node : cluster.nodes()) {
      if (!node.node) continue;
      cluster.kill(node);
      cluster.start(node);
    }
  }

  void switch_off(SimNode& node) {
    for (const auto& file : node.host.disk().files) audit.excuse(file.first, node.machine);
    cluster.kill(node);
  }

  /// Gives the steps from which its recoveries went on.
  std::vector<std::pair<Phase, int>> finish_with_the_holders() {
    for (SimNode* node : holders) cluster.start(*node);
    finish_job();
    std::vector<std::pair<Phase, int>> steps;
    for (const Recovery& recovery : errand->outcome().recoveries)
      steps.emplace_back(recovery.saved.phase, recovery.saved.step);
    return steps;
  }

  std::pair<Phase, int> step;
};

TEST_F(LaterSavesAreLost, TheJobGoesOnFromTheShownOne) {
  const auto steps = finish_with_the_holders();
  EXPECT_THAT(steps, Contains(step));
  EXPECT_THAT(steps, testing::Each(testing::Key(Phase::reverse)));
}

TEST_F(LaterSavesAreLost, ItReturnsThereIfTheHoldersComeLate) {
  ASSERT_TRUE(run_until([&] { return audit.fallbacks() == 2; }));
  EXPECT_EQ(finish_with_the_holders().back(), step);
}

class FourMachines : public SecondCopies {
 protected:
  FourMachines() : SecondCopies(4) {}
};

TEST_F(FourMachines, ALostResultShowsAsRefusedUntilACopyReturns) {
  start_job();
  finish_job();
  world.run_for(10s);
  const Outcome& outcome = errand->outcome();
  const Manifest& manifest = outcome.manifest;
  const PieceId piece = manifest.piece(*manifest.find(outcome.outputs.front().item), 0);
  const auto is_its_file = [&](const auto& file) {
    return store::FileName::parse(file.first).value().id == piece;
  };
  std::vector<std::pair<SimNode*, std::pair<std::string, Bytes>>> copies;
  for (SimNode& node : cluster.nodes()) {
    auto& files = node.host.disk().files;
    const auto file = std::ranges::find_if(files, is_its_file);
    if (file == files.end()) continue;
    audit.excuse(file->first, node.machine);
    copies.emplace_back(&node, *file);
    files.erase(file);
  }
  const auto state = [this] { return ask(jobs::Status{.id = 1, .look = true}).summary.state; };
  const auto fetch = [&] {
    world.call_and_wait(cluster.leader()->name(), Service::pieces, {"ann", true},
                        encode(PieceRequest(GetPiece{piece})));
    return state() == JobState::refused;
  };
  ASSERT_TRUE(run_until(fetch, 30s));
  const auto warns = Contains(HasSubstr("a part of the result of job 1"));
  EXPECT_THAT(ask(jobs::GetCluster{}).warnings, warns);

  SimNode& silent = cluster.nodes().back();  // It is no keeper.
  cluster.kill(silent);
  EXPECT_FALSE(run_until([&] { return state() != JobState::refused; }, 15s));
  SimNode& leader = *cluster.leader();
  cluster.kill(leader);
  cluster.start(leader);
  world.run_for(10s);
  EXPECT_EQ(state(), JobState::refused) << "under a new leader";
  EXPECT_THAT(ask(jobs::GetCluster{}).warnings, warns);
  cluster.start(silent);
  for (const auto& [node, file] : copies) node->host.disk().files.insert(file);
  EXPECT_TRUE(run_until([&] { return state() == JobState::done; }, 15s));
  EXPECT_THAT(ask(jobs::GetCluster{}).warnings, testing::Not(warns));
}

TEST_F(FourMachines, AFileThatHangsIsNamedAndHoldsNoOtherNodesDrain) {
  start_job();
  finish_job();
  world.run_for(10s);
  SimNode& leaving = cluster.nodes().back();  // It is no keeper.
  ASSERT_FALSE(leaving.host.disk().files.empty());
  const std::string file = leaving.host.disk().files.begin()->first;
  SimNode& faulty = *std::ranges::find_if(
      cluster.nodes(), [&](SimNode& node) { return node.host.disk().keeps(file); });
  const std::string other = faulty.host.disk().files.rbegin()->first;
  ASSERT_NE(other, file);
  // Each call has the disk read another file, so it does not hang as a whole.
  const auto note_of = [&](const SimNode& node) {
    world.call_and_wait(faulty.name(), Service::pieces, {"ann", true},
                        encode(PieceRequest(GetPiece{store::FileName::parse(other).value().id})));
    const std::vector<NodeStatus> nodes = ask(jobs::GetCluster{}).nodes;
    const auto name_of = [](const NodeStatus& status) { return status.member.name; };
    return std::ranges::find(nodes, node.name(), name_of)->note;
  };
  faulty.host.disk().stuck = {file};
  ask(jobs::ChangeNode{leaving.name()});
  EXPECT_TRUE(run_until([&] { return note_of(leaving).starts_with("drained"); }, 2min));
  EXPECT_TRUE(run_until([&] { return note_of(faulty).find(file) != std::string::npos; }, 15s));
}

class TwoMachines : public SecondCopies {
 protected:
  TwoMachines() : SecondCopies(2) {}

  /// Both copies of each piece with this in its name. Returns the last.
  PieceId damage(const std::string& part) {
    std::optional<store::FileName> last;
    for (SimNode& node : cluster.nodes()) {
      for (const auto& [name, bytes] : node.host.disk().files) {
        if (name.find(part) == std::string::npos) continue;
        audit.excuse(name, node.machine);
        node.host.disk().damage(name);
        last = store::FileName::parse(name);
      }
    }
    return last.value().id;
  }
};

TEST_F(SecondCopies, ARepeatedSubmissionWaitsForTwoMachinesAsANewOneDoes) {
  start_job();
  jobs::Submit submit{.token = "job", .job = workload.job};
  submit.job.resources.save_every = workload.job.problem.round_steps;
  EXPECT_EQ(ask(submit).id, 1U);
  for (SimNode& node : cluster.nodes()) {
    if (&node != cluster.leader())
      ask(jobs::ChangeNode{node.name(), jobs::ChangeNode::Action::drain});
  }
  const Answer answer = world.call_and_wait(cluster.leader()->name(), Service::jobs, {"ann", true},
                                            jobs::encode_request(submit));
  EXPECT_FALSE(jobs::read_reply<jobs::Submit>(answer.reply.value()));
}

TEST_F(TwoMachines, AWriteThatHangsHoldsNoResult) {
  start_job();
  SimDisk& disk = cluster.nodes().back().host.disk();
  disk.next_to_stick = "precious-";
  finish_job();
  EXPECT_EQ(disk.stuck.size(), 1U);
  EXPECT_EQ(status().summary.state, JobState::done);
}

TEST_F(TwoMachines, StatusWarnsOfAResultAsSoonAsItsCopiesAreFoundDamaged) {
  start_job();
  finish_job();
  world.run_for(10s);
  world.call_and_wait("n0", Service::pieces, {"ann", true},
                      encode(PieceRequest(GetPiece{damage("activation")})));
  world.run_for(10s);
  EXPECT_THAT(ask(jobs::GetCluster{}).warnings, Contains(HasSubstr("the result of job 1")));
}

TEST_F(TwoMachines, NoLaterStepIsShownOnceACheckpointIsFoundDamaged) {
  start_job();
  ASSERT_TRUE(run_until([&] { return shown().first == Phase::reverse; }));
  world.call_and_wait("n0", Service::pieces, {"ann", true},
                      encode(PieceRequest(GetPiece{damage("samples")})));
  world.run_for(1s);
  const auto before = shown();
  const std::size_t saves = audit.saves();
  ASSERT_TRUE(run_until([&] { return audit.saves() > saves + 1; }));
  EXPECT_EQ(shown(), before);
}

TEST_F(TwoMachines, MapsWhoseDamageNobodyHasFoundAreWrittenAgain) {
  start_job();
  ASSERT_TRUE(run_until([&] { return shown().first == Phase::reverse; }));
  damage("activation");
  finish_job();
  EXPECT_THAT(errand->outcome().recoveries, testing::IsEmpty());
}

/// n0 and n2 are in one zone, and n1 is the other.
class TwoZones : public SecondCopies {
 protected:
  TwoZones() : SecondCopies(3, 2) {}

  void expect_nothing_saved_until_there_is_room() {
    world.run_for(3s);
    const auto before = shown();
    const auto gets_further = [&] {
      return errand->finished() || (shown() != before && shown().first != Phase::loading);
    };
    EXPECT_FALSE(run_until(gets_further, 3min));
    EXPECT_THAT(ask(jobs::GetCluster{}).warnings, Contains(HasSubstr("only one zone has room")));
    lone.host.disk().capacity = SimDisk::usual_capacity;
    EXPECT_TRUE(run_until([&] { return errand->finished(); }, 15s)) << "it has computed on";
  }

  SimNode& lone = cluster.nodes().at(1);
};

TEST_F(TwoZones, NothingIsSavedWhileOneIsFull) {
  start_job();
  ASSERT_TRUE(run_until([&] { return shown().first == Phase::forward; }));
  lone.host.disk().capacity = 0;
  expect_nothing_saved_until_there_is_room();
}

TEST_F(TwoZones, NorOnceOneHasComeBackFull) {
  cluster.kill(lone);
  world.run_for(5s);
  start_job();
  ASSERT_TRUE(run_until([&] { return shown().first == Phase::forward; }));
  lone.host.disk().capacity = 0;
  cluster.start(lone);
  expect_nothing_saved_until_there_is_room();
}

class UnlistedDisk : public SecondCopies, public testing::WithParamInterface<bool> {
 protected:
  UnlistedDisk() : SecondCopies(3) {}

  /// The parameter says whether listings hang or fail.
  void restart_with_it(SimNode& node) {
    cluster.kill(node);
    (GetParam() ? node.host.disk().ends_listings : node.host.disk().lists) = false;
    cluster.start(node);
  }
};

TEST_P(UnlistedDisk, HoldsNeitherALeaderNorAJob) {
  SimNode& faulty = cluster.nodes().front();
  restart_with_it(faulty);
  for (int turn = 0; turn < 30; ++turn) {
    ASSERT_TRUE(run_until([&] { return cluster.leader() != nullptr; }));
    if (cluster.leader() == &faulty) break;
    SimNode& leader = *cluster.leader();
    cluster.kill(leader);
    world.run_for(5s);
    cluster.start(leader);
  }
  ASSERT_EQ(cluster.leader(), &faulty);
  world.run_for(15s);
  EXPECT_THAT(ask(jobs::GetCluster{}).nodes.front().note, HasSubstr("defective"));
  start_job();
  finish_job();
}

INSTANTIATE_TEST_SUITE_P(SecondCopies, UnlistedDisk, testing::Bool());

}  // namespace
}  // namespace adhex::sim
