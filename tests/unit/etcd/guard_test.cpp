// The guard's rules, one story each, on the model of etcd.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "model_cluster.hpp"

namespace adhex::etcd::test {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

class GuardStory : public testing::Test {
 protected:
  void begin(int size, int keepers = 3) {
    spdlog::set_level(spdlog::level::off);
    cluster.emplace(story_seed(), size, keepers);
    ASSERT_TRUE(cluster->begin());
  }
  void begin_on_one_machine() {
    spdlog::set_level(spdlog::level::off);
    cluster.emplace(story_seed(), 2, 1);
    node(1).machine = "n0";
    ASSERT_TRUE(cluster->begin());
  }
  void TearDown() override { EXPECT_EQ(cluster->wrong_answers, losses_accepted); }

  ModelNode& node(int index) { return cluster->nodes[index]; }
  std::string warning(int index) { return node(index).guard->health().warning; }
  void pass(Duration span) { cluster->world.run_for(span); }
  void kill(std::initializer_list<int> indices) {
    for (const int index : indices) ModelCluster::kill(node(index));
  }
  void start(std::initializer_list<int> indices) {
    for (const int index : indices) cluster->start(node(index));
  }
  void empty(std::initializer_list<int> indices) {
    kill(indices);
    for (const int index : indices) node(index).disk = {};
  }

  void move_to_machine_of(int index, int other) {
    node(index).address = node(other).address;
    node(index).hardware = node(other).hardware;
    node(index).instance = node(other).instance;
  }
  /// Only n0 and n1 get the last writes. Then the power is cut, and n1 has an old disk.
  void leave_the_last_writes_to_n0(int size) {
    spdlog::set_level(spdlog::level::off);
    cluster.emplace(story_seed(), size, 3, 3);
    ASSERT_TRUE(cluster->begin());
    const ModelDisk old = node(1).disk;
    kill({2});
    ASSERT_TRUE(cluster->takes_a_write());
    kill({0, 1});
    node(1).disk = old;
  }

  std::optional<ModelCluster> cluster;
  int losses_accepted = 0;
};

TEST_F(GuardStory, EveryNodeLearnsOfTheFirstKeepers) {
  begin(6);
  EXPECT_THAT(node(5).guard->health().keepers, UnorderedElementsAre("n0", "n1", "n2"));
  EXPECT_THAT(warning(5), IsEmpty());
  EXPECT_FALSE(node(5).guard->is_keeper());
}

TEST_F(GuardStory, AKeeperThatHasLostItsNameWithItsDiskStopsNoRestart) {
  for (const int keepers : {2, 3}) {
    cluster.emplace(story_seed(), keepers + 1, keepers, keepers);
    ASSERT_TRUE(cluster->begin());
    kill({0, 1, 2});
    move_to_machine_of(keepers, 0);
    start({1, 2, keepers});
    EXPECT_TRUE(cluster->takes_a_write(30s)) << keepers;
  }
}

TEST_F(GuardStory, AKeeperThatHasLostItsNameMayRestartAgainBeforeAllAreBack) {
  cluster.emplace(story_seed(), 4, 3, 3);
  ASSERT_TRUE(cluster->begin());
  kill({0, 1, 2});
  move_to_machine_of(3, 0);
  start({1, 3});
  pass(10s);
  ASSERT_FALSE(node(3).disk.known.seats.empty());
  kill({3});
  start({2, 3});
  EXPECT_TRUE(cluster->takes_a_write(30s));
}

TEST_F(GuardStory, ANewMachineAtALateKeepersAddressDoesNotStandInForIt) {
  leave_the_last_writes_to_n0(4);
  node(3).address = std::exchange(node(0).address, "elsewhere");
  start({1, 2, 3});
  EXPECT_FALSE(cluster->takes_a_write());
  start({0});
  EXPECT_TRUE(cluster->takes_a_write());
}

TEST_F(GuardStory, NorDoesOneThatTakesTheNameWhichIsListedForThatAddress) {
  leave_the_last_writes_to_n0(3);
  const ModelDisk late = std::exchange(node(0).disk, {});
  node(0).hardware += 2;
  start({0, 1, 2});
  EXPECT_FALSE(cluster->takes_a_write());
  EXPECT_THAT(warning(1), HasSubstr("wait for n0. Another machine takes a keeper's place only"));
  kill({0});
  node(0).disk = late;
  start({0});  // Its disk is evidence enough, on any machine.
  EXPECT_TRUE(cluster->takes_a_write());
}

TEST_F(GuardStory, NorDoesACloneWithThatKeepersHardwareAddresses) {
  for (const int clone : {0, 3}) {  // It takes the listed name, or names itself.
    leave_the_last_writes_to_n0(4);
    const ModelDisk late = std::exchange(node(0).disk, {});
    move_to_machine_of(clone, 0);
    node(clone).instance += 2;
    start({clone, 1, 2});
    EXPECT_FALSE(cluster->takes_a_write());
    kill({clone});
    node(0).disk = late;
    start({0});
    EXPECT_TRUE(cluster->takes_a_write());
    EXPECT_EQ(cluster->wrong_answers, 0);
  }
}

TEST_F(GuardStory, SeatsThatNameNoInstanceStillBearAnEmptiedDisk) {
  begin(3);
  kill({1, 2});
  empty({0});
  pass(1s);
  for (ModelNode& each : cluster->nodes) {
    each.disk.edit_rosters([](Roster& roster) {
      for (Seat& seat : roster.seats) seat.instance = 0;
    });
  }
  start({0, 1, 2});
  ASSERT_TRUE(cluster->takes_a_write(30s));
  EXPECT_EQ(std::ranges::count(cluster->roster().seats, 0U, &Seat::instance), 0);
}

TEST_F(GuardStory, ANewMachineThatIsGivenAKeepersNameFillsItsSeat) {
  begin(3);
  empty({0});
  kill({1, 2});
  node(0).hardware += 2;
  node(0).is_named = true;
  start({0, 1, 2});
  EXPECT_TRUE(cluster->takes_a_write(30s));
}

TEST_F(GuardStory, TheFolderOfAReplacedMachineDoesNotFillItsSuccessorsSeat) {
  begin(3);
  node(0).has_had_name = true;
  kill({0});
  const ModelDisk retired = std::exchange(node(0).disk, {});
  node(0).hardware += 2;
  start({0});
  cluster->pass_to_calm(30s);
  ASSERT_TRUE(node(0).guard->is_keeper());
  kill({0, 1, 2});
  pass(1s);
  node(0).disk = retired;
  node(0).hardware -= 2;
  start({0, 1, 2});
  EXPECT_FALSE(cluster->takes_a_write(100s));
  EXPECT_TRUE(node(0).guard->is_impostor());
  empty({0});  // As in a new container, with a folder that has lost its records.
  start({0});
  EXPECT_TRUE(cluster->takes_a_write());
}

TEST_F(GuardStory, OneThatOnlyTookThatNameKeepsNoFourOfFiveWaiting) {
  begin(5, 5);
  kill({1, 2, 3, 4});
  empty({0});
  node(0).hardware += 2;
  start({0, 1, 2, 3, 4});
  EXPECT_FALSE(cluster->takes_a_write(55s));
  EXPECT_TRUE(cluster->takes_a_write(30s));
}

TEST_F(GuardStory, ItStaysOutWhileThatKeeperHasItsSeat) {
  begin(3);
  kill({1, 2});
  empty({0});
  node(0).hardware += 2;
  start({0, 1, 2});
  EXPECT_FALSE(cluster->takes_a_write(100s));
  EXPECT_FALSE(node(1).guard->is_impostor());
  EXPECT_TRUE(node(0).guard->is_impostor());
  EXPECT_EQ(node(0).guard->name_of_its_machine(), std::nullopt);
}

TEST_F(GuardStory, ButItReplacesAKeeperThatStaysSilentInAClusterThatServes) {
  begin(3);
  empty({0});
  node(0).hardware += 2;
  node(0).address = "@old";  // The keeper may still run, where no view leads yet.
  start({0});
  pass(8s);
  EXPECT_TRUE(node(0).guard->is_impostor());
  pass(20s);
  EXPECT_TRUE(node(0).guard->is_keeper());
  EXPECT_FALSE(node(0).guard->is_impostor());
}

TEST_F(GuardStory, AnEmptiedKeeperThatTookAnothersNameFindsItsOwn) {
  begin(3);
  kill({1, 2});
  empty({0});
  node(0).hardware = node(0).instance = node(1).hardware;
  start({0, 2});
  pass(10s);
  EXPECT_EQ(node(0).guard->name_of_its_machine(), "n1");
  start({1});  // It was only late, on the same machine.
  pass(2s);
  EXPECT_EQ(node(0).guard->name_of_its_machine(), std::nullopt);
}

TEST_F(GuardStory, TwoOfThreeRestartIfTheThirdIsBackWithAHungDisk) {
  begin(3);
  kill({0, 1, 2});
  pass(1s);
  start({0, 1, 2});
  node(0).replica->hangs = true;
  EXPECT_FALSE(cluster->takes_a_write(55s));
  EXPECT_TRUE(cluster->takes_a_write(30s));
  kill({0});
  start({0});
  pass(30s);
  EXPECT_TRUE(node(0).guard->is_keeper());
}

TEST_F(GuardStory, ALateThirdStillGetsItsMinuteToReadItsDisk) {
  leave_the_last_writes_to_n0(3);
  start({1, 2});
  pass(100s);
  start({0});
  node(0).replica->hangs = true;
  EXPECT_FALSE(cluster->takes_a_write(50s));
  kill({0});
  start({0});
  EXPECT_TRUE(cluster->takes_a_write());
}

TEST_F(GuardStory, TwoOfThreeWaitForAHungDiskIfOneOfThemHasLostItsOwn) {
  begin(3);
  kill({0, 1, 2});
  empty({1});
  start({0, 1, 2});
  node(0).replica->hangs = true;
  EXPECT_FALSE(cluster->takes_a_write(100s));
}

TEST_F(GuardStory, AnotherNodeOfALateKeepersMachineDoesNotStandInForIt) {
  leave_the_last_writes_to_n0(4);
  node(3).hardware = node(0).hardware;
  node(3).instance = node(0).instance;
  start({1, 2, 3});
  EXPECT_FALSE(cluster->takes_a_write());
}

TEST_F(GuardStory, SeatsThatNameNoMachineRestartAndThenNameTheirs) {
  begin(3);
  kill({0, 1, 2});
  pass(1s);
  for (ModelNode& each : cluster->nodes) {
    each.disk.edit_rosters([](Roster& roster) {
      for (Seat& seat : roster.seats) seat.machine = 0;
    });
  }
  start({0, 1, 2});
  ASSERT_TRUE(cluster->takes_a_write(30s));
  EXPECT_EQ(std::ranges::count(cluster->roster().seats, 0U, &Seat::machine), 0);
}

TEST_F(GuardStory, ANewNodeOnAKeepersMachineCountsAsABadDisk) {
  begin(4);
  empty({0, 1, 3});
  kill({2});
  move_to_machine_of(3, 0);
  start({1, 2, 3});
  EXPECT_FALSE(cluster->takes_a_write());
  EXPECT_THAT(warning(2), HasSubstr("the records of n0, n1 are gone"));
}

TEST_F(GuardStory, AnOldNodeThatGetsAKeepersAddressDoesNotStandInForIt) {
  begin(4);
  kill({0, 1, 2, 3});
  node(3).address = node(0).address;
  start({1, 2, 3});
  EXPECT_FALSE(cluster->takes_a_write());
}

TEST_F(GuardStory, ALeaderOfEtcdThatGetsNothingConfirmedMakesWay) {
  begin(3);
  const std::int64_t generation = node(0).disk.entered.position.generation;
  node(1).replica->lead_in_vain();
  const Duration start = cluster->world.now();
  ASSERT_TRUE(cluster->takes_a_write());
  EXPECT_LT(cluster->world.now() - start, 8s);
  EXPECT_EQ(node(0).disk.entered.position.generation, generation);
}

TEST_F(GuardStory, ALeaderOfEtcdStaysIfItsDiskHangsAfterOneLookInVain) {
  begin(3);
  cluster->set_lucky(true);
  node(1).replica->lead_in_vain();
  node(1).replica->hangs_after_a_look = true;
  pass(10s);
  EXPECT_TRUE(node(1).guard->is_keeper());
}

TEST_F(GuardStory, AKeeperThatAnswersButDoesNotServeGivesUpItsSeat) {
  begin(4);
  cluster->set_lucky(true);
  sim::World& world = cluster->world;
  world.network.mute = {"n1"};
  world.network.tap = [&](const sim::Message& message) {  // Only its etcd is cut off.
    world.deliver(message);
    return false;
  };
  pass(8s);
  EXPECT_THAT(cluster->keepers(), UnorderedElementsAre("n0", "n2", "n3"));
  EXPECT_TRUE(node(1).guard->health().lagging);
  kill({0});
  EXPECT_TRUE(cluster->takes_a_write(1s));
}

TEST_F(GuardStory, ThreeKeepersServeWhileACutMovesFromOneToAnother) {
  begin(3);
  sim::Network& network = cluster->world.network;
  network.mute = network.deaf = {"n2"};
  pass(30s);
  network.mute = network.deaf = {"n1"};
  EXPECT_TRUE(cluster->takes_a_write(3s));
}

TEST_F(GuardStory, ALoneKeeperSaysWhatItRisksAndRestartsAlone) {
  begin_on_one_machine();
  EXPECT_THAT(warning(1), HasSubstr("only n0 keeps the records"));
  kill({0, 1});
  start({0});
  EXPECT_TRUE(cluster->takes_a_write());
}

TEST_F(GuardStory, ALoneKeepersOldDiskIsFoundOutByAWitness) {
  begin_on_one_machine();
  const ModelDisk old = node(0).disk;
  pass(10s);
  kill({0});
  node(0).disk = old;
  start({0});
  EXPECT_FALSE(cluster->takes_a_write());
  EXPECT_THAT(warning(0), HasSubstr("older than what was once served"));
}

TEST_F(GuardStory, RecordsThatNameNoLifeGetTheSameAtEachUpgrade) {
  begin(3);
  std::set<std::uint64_t> ids;
  for (int upgrade = 0; upgrade < 2; ++upgrade) {
    kill({0, 1, 2});
    pass(1s);  // Messages on their way name the life.
    for (ModelNode& each : cluster->nodes) {
      ModelDisk& disk = each.disk;
      disk.entered.cluster_life = disk.known.cluster_life = {};
      for (auto* held : {&disk.copy, &disk.member}) {
        if (*held) (*held)->roster.cluster_life = {};
      }
    }
    start({0, 1, 2});
    ASSERT_TRUE(cluster->takes_a_write());
    EXPECT_TRUE(cluster->roster().cluster_life.inherited);
    ids.insert(cluster->roster().cluster_life.id);
  }
  EXPECT_EQ(ids.size(), 1U);
}

TEST_F(GuardStory, AnEmptyKeeperRejoinsTheSameGeneration) {
  begin(3);
  empty({0});
  start({0});
  pass(10s);
  EXPECT_TRUE(node(0).guard->is_keeper());
  EXPECT_EQ(cluster->generation(), 1);
}

/// An operator who restarts the keepers in turn goes by the status.
TEST_F(GuardStory, TwoOfFiveMayBeCutOffAsSoonAsARestartedKeeperIsSaidToServe) {
  for (Duration delay{}; delay < 500ms; delay += 70ms) {
    SCOPED_TRACE(delay.count());
    begin(7, 5);
    pass(delay);
    kill({1});
    start({1});
    cluster->announce("n2");
    const auto is_whole = [&] {
      return warning(2).empty() && node(2).guard->health().keepers.size() == 5;
    };
    ASSERT_TRUE(cluster->world.run_until(is_whole, 10s));
    cluster->world.network.mute = cluster->world.network.deaf = {"n0", "n3"};
    EXPECT_TRUE(cluster->takes_a_write(5s));
    EXPECT_EQ(cluster->wrong_answers, 0);
  }
}

TEST_F(GuardStory, ARestartedKeeperIsNamedAlsoByOneWhoseOwnCallHasFailed) {
  for (const bool fails_first : {false, true}) {
    begin(7, 5);
    cluster->set_lucky(true);
    sim::World& world = cluster->world;
    const auto fail_a_call = [&] {
      world.network.mute = {"n2"};
      world.network.tap = [&](const sim::Message& message) {  // Only its etcd is cut off.
        world.deliver(message);
        return false;
      };
      pass(1s);
    };
    pass(2s);
    if (fails_first) fail_a_call();
    kill({1});
    start({1});
    node(1).host.pause();
    cluster->announce("n0");
    if (!fails_first) fail_a_call();
    EXPECT_THAT(warning(2), testing::AnyOf(HasSubstr("n1 is becoming a keeper"),
                                           HasSubstr("only 3 keepers are left")));
  }
}

TEST_F(GuardStory, ASecondDamagedKeeperWaitsUntilTheFirstHasItsSeatAgain) {
  begin(3);
  const std::int64_t generation = cluster->generation();
  const Life first = cluster->roster().seats[1].life;
  for (const int index : {1, 2}) node(index).replica->damage();
  ASSERT_TRUE(cluster->world.run_until([&] { return !node(1).guard->is_keeper(); }, 10s));
  ASSERT_TRUE(cluster->world.run_until([&] { return !node(0).disk.known.has(first); }, 10s));
  node(1).host.pause();
  pass(2s);
  EXPECT_TRUE(node(2).serves());
  node(1).host.resume();
  pass(20s);
  EXPECT_EQ(cluster->generation(), generation);
  EXPECT_EQ(cluster->keepers().size(), 3U);
  EXPECT_FALSE(node(1).replica->is_damaged() || node(2).replica->is_damaged());
}

TEST_F(GuardStory, LostAndDrainingKeepersAreReplaced) {
  begin(5);
  kill({0});
  node(1).state = Member::State::draining;
  pass(40s);
  EXPECT_THAT(cluster->keepers(), UnorderedElementsAre("n2", "n3", "n4"));
  EXPECT_EQ(cluster->generation(), 1);
}

// Both removals were chosen on the same basis, as by two keepers that tend at once.
TEST_F(GuardStory, TwoRemovalsAtOnceLeaveTwoVoters) {
  begin(3);
  std::optional<Standing> basis;
  while (!basis || !basis->roster) {
    node(2).replica->inspect([&](Standing standing) { basis = std::move(standing); });
    pass(1s);
  }
  int done = 0;
  for (const int index : {0, 1}) {
    node(2).replica->change({Change::Kind::remove, basis->roster->seats[index]}, *basis,
                            [&](const auto& roster) { done += roster.has_value(); });
  }
  std::size_t fewest = 3;
  const auto watch = [&] {
    fewest = std::min(fewest, node(2).replica->voters());
    return false;
  };
  cluster->world.run_until(watch, 10s);
  EXPECT_LE(done, 1);
  EXPECT_EQ(fewest, 2);
}

TEST_F(GuardStory, DrainingNeverLeavesTheRecordsOnOneDisk) {
  begin(3);
  node(0).state = node(1).state = Member::State::draining;
  cluster->pass_to_calm(40s);
  EXPECT_THAT(cluster->keepers(), UnorderedElementsAre(testing::_, "n2"));
  EXPECT_THAT(warning(2), HasSubstr("only 2 keepers are left"));
}

TEST_F(GuardStory, TheRosterFollowsTheNumberOfMachines) {
  begin(16, 1);
  pass(30s);
  EXPECT_EQ(cluster->keepers().size(), 5);
  for (int index = 2; index < 16; ++index) node(index).state = Member::State::left;
  pass(60s);
  EXPECT_THAT(cluster->keepers(), UnorderedElementsAre("n0", "n1"));
  node(0).state = Member::State::draining;
  pass(60s);
  EXPECT_THAT(cluster->keepers(), testing::ElementsAre("n1"));
}

TEST_F(GuardStory, WithoutAQuorumAllMustReturn) {
  begin(4);
  kill({1, 2});
  start({1});
  EXPECT_FALSE(cluster->takes_a_write());
  EXPECT_THAT(warning(1), HasSubstr("n2"));
  start({2});
  cluster->set_lucky(true);
  EXPECT_TRUE(cluster->takes_a_write());
  EXPECT_EQ(cluster->generation(), 2);
}

TEST_F(GuardStory, ANewcomerIsNotTakenForASecondEmptyDisk) {
  begin(4);
  kill({0});
  ASSERT_TRUE(cluster->world.run_until([&] { return !node(3).disk.entered.seats.empty(); }, 60s));
  ASSERT_FALSE(node(3).disk.member);
  kill({2, 3});
  empty({1});
  start({1, 2, 3});
  EXPECT_TRUE(cluster->takes_a_write());
}

TEST_F(GuardStory, FormerKeepersDoNotReviveTheirRoster) {
  begin(6);
  const ModelDisk old = node(0).disk;
  for (const int index : {1, 2, 0}) {
    kill({index});
    pass(30s);
  }
  ASSERT_THAT(cluster->keepers(), UnorderedElementsAre("n3", "n4", "n5"));
  kill({3, 4, 5});
  node(0).disk = old;
  start({0, 1, 2});
  EXPECT_FALSE(cluster->takes_a_write());
  start({3, 4, 5});
  EXPECT_TRUE(cluster->takes_a_write());
}

TEST_F(GuardStory, EmptyKeepersDoNotStartASecondHistory) {
  begin(7);
  kill({3, 4, 5, 6});
  empty({0, 1, 2});
  start({0, 1, 2});
  EXPECT_FALSE(cluster->takes_a_write());
  start({3, 4, 5, 6});
  EXPECT_FALSE(cluster->takes_a_write());
  EXPECT_THAT(warning(0), HasSubstr("too much is lost"));
  EXPECT_THAT(warning(6), HasSubstr("too much is lost"));
}

TEST_F(GuardStory, OnlyTheOperatorAcceptsALoss) {
  begin(3);
  EXPECT_THAT(node(2).guard->obey({}).value().what(), HasSubstr("being served"));
  empty({0, 1});
  start({0, 1});
  EXPECT_FALSE(cluster->takes_a_write());
  EXPECT_THAT(warning(0), HasSubstr("n0, n1 are gone"));
  EXPECT_THAT(node(0).guard->obey({}).value().what(), HasSubstr("n2 has a newer copy"));
  EXPECT_FALSE(node(2).guard->obey({}));
  node(2).replica->is_lucky = true;
  pass(20s);
  EXPECT_EQ(cluster->keepers().size(), 3);
  EXPECT_LE(losses_accepted = cluster->wrong_answers, 1);
}

}  // namespace
}  // namespace adhex::etcd::test
