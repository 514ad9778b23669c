// Forks of the records and the operator's orders, one story each, on the model of etcd.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "base/planted.hpp"
#include "model_cluster.hpp"

namespace adhex::etcd::test {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

MATCHER_P(Has, writes, "") { return std::ranges::includes(arg, writes); }

/// As release 0.3.0 would have written it, with or without a restore and some restarts since.
void make_older(Roster& roster, bool was_restored) {
  if (roster.seats.empty()) return;
  if (was_restored) {
    roster.marks.insert(roster.marks.end(), {7, 9});
    roster.position.generation += setback_leap + 10;
  }
  roster.past = {.saved_in = {roster.marks.back()}};
  roster.unfold();
}

class Lines : public testing::Test {
 protected:
  using Indices = std::initializer_list<int>;
  using Outcome = std::shared_ptr<std::optional<std::string>>;

  void begin(int size, int keepers = 3, int listed = 0) {
    spdlog::set_level(spdlog::level::off);
    cluster.emplace(story_seed(), size, keepers, listed);
    ASSERT_TRUE(cluster->begin());
  }
  /// Returns the first machine's disk from its time alone.
  ModelDisk grow_from_one() {
    begin(3, 1, 1);
    ModelDisk alone = node(0).disk;
    start({1, 2});
    pass(20s);
    EXPECT_EQ(cluster->keepers().size(), 3U);
    return alone;
  }

  ModelNode& node(int index) { return cluster->nodes[index]; }
  std::string warning(int index) { return node(index).guard->health().warning; }
  void pass(Duration span) { cluster->world.run_for(span); }
  void kill(Indices indices) {
    for (const int index : indices) ModelCluster::kill(node(index));
  }
  void start(Indices indices) {
    for (const int index : indices) cluster->start(node(index));
  }
  void empty(Indices indices) {
    kill(indices);
    for (const int index : indices) node(index).disk = {};
  }
  void cut_off(const std::set<NodeName>& nodes) {
    cluster->world.network.mute = cluster->world.network.deaf = nodes;
  }
  /// What a write that is acknowledged from now on shows.
  std::vector<int> served() {
    EXPECT_TRUE(cluster->takes_a_write());
    return cluster->contents().writes;
  }
  /// As served(), and waits until this keeper has it too. Only a majority has a write at first.
  std::vector<int> served_and_held_by(int index) {
    std::vector<int> writes = served();
    const auto& member = node(index).disk.member;
    const auto holds = [&] { return member && std::ranges::includes(member->writes, writes); };
    EXPECT_TRUE(cluster->world.run_until(holds, 10s));
    return writes;
  }
  /// All keepers serve, and the orders of these nodes will not fail by chance.
  void calm_down(Indices ordering) {
    cluster->pass_to_calm(5s);
    for (const int index : ordering) node(index).replica->is_lucky = true;
  }

  /// The outcome is empty text if it is carried out, and else the refusal.
  Outcome give(int index, const std::optional<Contents>& backup) {
    const auto outcome = std::make_shared<std::optional<std::string>>();
    const auto obeyed = [outcome](const auto& failure) {
      *outcome = failure ? failure->what() : "";
    };
    node(index).replica->backup = backup.value_or(Contents{});
    const Override order{.seed = backup ? Seed::backup : Seed::doubtful_copy,
                         .backup = node(index).replica->backup.roster,
                         .id = cluster->world.random.next(),
                         .given_at = cluster->world.now().count()};
    if (const auto refusal = node(index).guard->obey(order, obeyed)) obeyed(refusal);
    return outcome;
  }
  std::string wait_for(const Outcome& outcome) {
    cluster->world.run_until([&] { return outcome->has_value(); }, 100s);
    return outcome->value_or("it has no answer");
  }
  /// Any write to the model may fail, and the operator then tries again.
  std::string carry_out(int index, const std::optional<Contents>& backup) {
    const std::string outcome = wait_for(give(index, backup));
    if (!outcome.ends_with("could not be written to it")) return outcome;
    pass(1s);
    return carry_out(index, backup);
  }
  std::string restore(int index, const Contents& backup) { return carry_out(index, backup); }
  std::string accept_loss(int index) { return carry_out(index, {}); }

  /// Nothing is saved meanwhile, and all nodes are then switched off.
  std::string restore_quietly(int index) {
    cluster->is_quiet = true;
    std::string outcome = restore(index, cluster->contents());
    for (ModelNode& each : cluster->nodes) ModelCluster::kill(each);
    pass(1s);
    cluster->is_quiet = false;
    return outcome;
  }

  /// n3 and n4 take the seats of n1 and n2, and save what is returned. All are then off, n0 has its
  /// disk of before, and n2 an empty one.
  std::vector<int> replace_two_keepers_and_bring_back_their_time() {
    begin(5);
    const ModelDisk snapshot = node(0).disk;
    for (const int index : {1, 2}) {
      kill({index});
      pass(30s);
    }
    std::vector<int> writes = served();
    kill({0, 1, 3, 4});
    empty({2});
    pass(1s);
    node(0).disk = snapshot;
    return writes;
  }

  /// Gives the order to n0 or n1 while the founder's word is on its way there. Returns which.
  int restore_as_a_restart_begins() {
    const auto founds = [](const ModelNode& any) {
      return any.guard && !any.guard->line().marks.empty();
    };
    cluster->set_lucky(true);
    EXPECT_TRUE(
        cluster->world.run_until([&] { return std::ranges::any_of(cluster->nodes, founds); }, 80s));
    const int index = founds(node(0)) ? 1 : 0;
    give(index, cluster->contents());
    return index;
  }

  /// Returns what the lone one, n1, has saved.
  std::vector<int> let_a_lone_keeper_meet_two_empty_ones() {
    begin(3, 1, 1);
    start({1});
    pass(20s);
    std::vector<int> writes = served();
    empty({0});
    pass(5s);
    EXPECT_EQ(accept_loss(1), "");
    kill({1});
    start({0, 2});
    pass(20s);
    start({1});
    pass(20s);
    return writes;
  }

  std::optional<ModelCluster> cluster;
};

TEST_F(Lines, AFirstMachineThatStartsEmptyGivesWay) {
  grow_from_one();
  const std::vector<int> writes = served();
  kill({1, 2});
  empty({0});
  start({0});
  EXPECT_THAT(served(), Not(Has(writes)));
  const Line alone = node(0).guard->line();
  start({1});
  EXPECT_FALSE(node(1).guard->follows(alone));
  pass(10s);
  EXPECT_FALSE(cluster->takes_a_write(10s));
  start({2});
  EXPECT_THAT(served(), Has(writes));
  EXPECT_THAT(node(0).disk.aside, Not(IsEmpty()));
}

TEST_F(Lines, AlsoIfAnOrderWasCarriedOutOnItMeanwhile) {
  grow_from_one();
  const std::vector<int> writes = served();
  kill({1, 2});
  empty({0});
  pass(1s);
  start({0});
  served();
  calm_down({0});
  ASSERT_EQ(restore(0, cluster->contents()), "");
  start({1, 2});
  cluster->pass_to_calm(30s);
  EXPECT_THAT(served(), Has(writes));
  EXPECT_THAT(warning(0), IsEmpty());
}

TEST_F(Lines, ADiskFromItsTimeAloneLosesHoweverOftenItRestarts) {
  const ModelDisk alone = grow_from_one();
  const std::vector<int> writes = served();
  kill({0, 1, 2});
  pass(1s);  // A message on its way would tell it better.
  node(0).disk = alone;
  for (int restart = 0; restart < 3; ++restart) {
    kill({0});
    start({0});
    served();
  }
  start({1, 2});
  EXPECT_FALSE(node(1).guard->follows(node(0).guard->line()));
  pass(10s);
  EXPECT_THAT(served(), Has(writes));
}

TEST_F(Lines, ASecondKeeperThatHadNoTimeToNoteItsVoteStillHasTheRecords) {
  begin(2, 1, 1);
  const ModelDisk alone = node(0).disk;
  start({1});
  pass(20s);
  const std::vector<int> writes = served();
  kill({0, 1});
  pass(1s);  // A message on its way would tell it better.
  node(0).disk = alone;
  node(1).disk.known = alone.known;
  start({0});
  served();
  start({1});
  pass(20s);
  EXPECT_THAT(served(), Has(writes));
}

TEST_F(Lines, OneWhoseVoteReachedOnlyItsOwnDiskHasSavedNothing) {
  begin(3, 1, 1);
  start({1});
  ModelDisk first;
  const auto has_its_vote = [&] {
    const auto& member = node(1).disk.member;
    if (member && member->roster.voters() == 2) return true;
    first = node(0).disk;
    return false;
  };
  ASSERT_TRUE(cluster->world.run_until(has_its_vote, 20s));
  kill({0, 1});
  pass(1s);
  node(0).disk = first;
  start({0, 2});
  pass(20s);
  const std::vector<int> writes = served();
  start({1});
  cluster->pass_to_calm(30s);
  EXPECT_THAT(served(), Has(writes));
  EXPECT_EQ(cluster->keepers().size(), 3U);
}

TEST_F(Lines, ASleeperJoinsAClusterThatWasMadeAfresh) {
  begin(4);
  const Line old = node(0).guard->line();
  node(3).host.pause();
  empty({0, 1, 2});
  start({0, 1, 2});
  pass(10s);
  node(3).host.resume();
  cluster->pass_to_calm(10s);
  EXPECT_FALSE(node(0).guard->follows(old));
  EXPECT_TRUE(node(3).guard->follows(node(0).guard->line()));
  EXPECT_THAT(warning(0), IsEmpty());
}

TEST_F(Lines, TwoThatHaveBothSavedStayApartAndSaySo) {
  begin(5, 1, 1);
  start({1, 2});
  pass(20s);
  kill({1, 2});
  empty({0});
  start({0, 3, 4});
  pass(20s);
  const std::vector<int> writes = served();
  const Marks first = node(1).disk.known.marks;
  // The first side may restart too, while n0 does not serve for a moment.
  int answers = 0;
  cluster->on_answer = [&](const ModelNode& keeper, const Contents& held) {
    if (&keeper == &node(1) || &keeper == &node(2)) return;
    ++answers;
    EXPECT_THAT(held.writes, Has(writes));
  };
  start({1, 2});
  pass(30s);
  answers = 0;
  EXPECT_TRUE(cluster->world.run_until([&] { return answers > 0; }, 60s));
  EXPECT_EQ(node(1).disk.known.marks, first);
  for (const int index : {0, 1}) EXPECT_THAT(warning(index), HasSubstr("have forked"));
}

TEST_F(Lines, TheLastSoundKeeperDoesNotJoinWhatOneEmptyDiskHasStarted) {
  grow_from_one();
  const Marks marks = node(2).disk.known.marks;
  kill({2});
  empty({0, 1});
  start({0, 1});
  pass(10s);
  start({2});
  pass(20s);
  EXPECT_EQ(node(2).disk.known.marks, marks);
  for (const int index : {0, 2}) EXPECT_THAT(warning(index), HasSubstr("have forked"));
}

TEST_F(Lines, NorOnceTheyRestartAboveAnEarlierRestore) {
  grow_from_one();
  ASSERT_EQ(restore(0, cluster->contents()), "");
  pass(20s);
  const Marks marks = node(2).disk.known.marks;
  kill({2});
  empty({0, 1});
  start({0, 1});
  pass(10s);
  start({2});
  pass(20s);
  kill({0, 1});
  start({0, 1});
  pass(20s);
  EXPECT_EQ(node(2).disk.known.marks, marks);
  EXPECT_THAT(warning(2), HasSubstr("have forked"));
}

TEST_F(Lines, NorOneThatWasAddedToThreeListedOnes) {
  begin(4, 3, 3);
  start({3});
  node(0).state = Member::State::draining;
  pass(30s);
  const Marks marks = node(3).disk.known.marks;
  ASSERT_TRUE(node(3).serves());
  kill({3});
  empty({0, 1, 2});
  node(0).state = Member::State::up;
  start({0, 1, 2});
  pass(10s);
  start({3});
  pass(20s);
  EXPECT_EQ(node(3).disk.known.marks, marks);
  for (const int index : {0, 3}) EXPECT_THAT(warning(index), HasSubstr("have forked"));
}

TEST_F(Lines, KeepersThatStartedOnWrongFoldersMayGetTheirOwnBackInTurn) {
  begin(3);
  const std::vector<int> writes = served();
  kill({0, 1, 2});
  std::vector<ModelDisk> own;
  for (ModelNode& each : cluster->nodes) own.push_back(std::exchange(each.disk, {}));
  start({0, 1, 2});
  for (const int index : {0, 1, 2}) {
    pass(20s);
    kill({index});
    node(index).disk = own[index];
    start({index});
  }
  cluster->pass_to_calm(20s);
  EXPECT_THAT(warning(0), IsEmpty());
  EXPECT_THAT(served(), Has(writes));
}

TEST_F(Lines, ALoneKeeperWithSavedWritesStaysApartFromTwoEmptyOnes) {
  const std::vector<int> writes = let_a_lone_keeper_meet_two_empty_ones();
  for (const int index : {0, 1}) EXPECT_THAT(warning(index), HasSubstr("have forked"));
  empty({0, 2});
  EXPECT_THAT(served(), Has(writes));
}

TEST_F(Lines, IfItForgotWhatWasSavedItWouldJoinThem) {
  const PlantBug plant("forget-what-was-saved");
  const std::vector<int> writes = let_a_lone_keeper_meet_two_empty_ones();
  EXPECT_THAT(warning(1), Not(HasSubstr("have forked")));
  EXPECT_THAT(served(), Not(Has(writes)));
}

TEST_F(Lines, TheLossOfTheOneVoterAfterARestoreOrADrainIsNamed) {
  for (const bool restores : {false, true}) {
    begin(2, 1, 1);
    start({1});
    pass(20s);
    const std::vector<int> writes = served();
    if (restores) {
      ASSERT_EQ(restore(0, cluster->contents()), "");
    } else {
      node(1).state = Member::State::draining;
    }
    const auto knows = [&] { return node(1).disk.known.voters() == 1; };
    ASSERT_TRUE(cluster->world.run_until(knows, 60s));
    kill({1});
    empty({0});
    start({0});
    served();
    start({1});
    pass(20s);
    EXPECT_THAT(warning(0), testing::AllOf(HasSubstr("too much is lost"), HasSubstr("on n1")));
    ASSERT_EQ(accept_loss(1), "");
    EXPECT_THAT(served(), Has(writes));
  }
}

TEST(LoneLines, OneThatHasMovedOnBeatsTheFirstKeepersWithAsManyMarks) {
  const auto alone = [](const NodeName& node, Life mark) {
    const Seat seat{node, "", mark, mark};
    const Roster roster{{1, 1}, {seat}, {mark}, {mark}};
    return Report{seat, Report::State::serving, mark, {.known = roster, .disk = mark}};
  };
  for (const Life mark : {1, 9}) {
    const Reports reports{{"n0", alone("n0", mark)}, {"n1", alone("n1", 5)}};
    EXPECT_EQ(settle("n0", {.keepers = {"n0"}}, reports, {}, {}).kind, Standoff::Kind::gives_way);
    EXPECT_EQ(settle("n1", {.keepers = {"n0"}}, reports, {}, {}).kind, Standoff::Kind::apart);
  }
}

TEST_F(Lines, AFormerKeeperThatIsNotListedIsAskedForItsCopy) {
  begin(2, 1, 1);
  start({1});
  pass(20s);
  node(1).state = Member::State::draining;
  pass(60s);
  empty({0});
  pass(5s);
  node(0).disk.known = node(1).disk.known;
  start({0});
  pass(10s);
  EXPECT_THAT(warning(0), HasSubstr("on n1"));
  EXPECT_THAT(accept_loss(0), HasSubstr("n1 has a newer copy"));
}

// Once another machine has its name, nobody asks it.
TEST_F(Lines, ALoneKeeperAsksMembersThatAreDown) {
  begin(2, 1, 1);
  ++node(1).incarnation;
  node(1).host.start();
  bool is_asked = false;
  node(1).host.listen(Channel::records, [&](const NodeName&, const Bytes&) { is_asked = true; });
  EXPECT_TRUE(cluster->world.run_until([&] { return is_asked; }, 60s));
}

TEST_F(Lines, AnOrderThatHasClosedTheRecordsIsCarriedThrough) {
  begin(3);
  kill({2});
  node(0).replica->backup = cluster->contents();
  const auto still_serves = [this] { return node(0).guard->is_keeper(); };
  std::string outcome = "it has no answer";
  ASSERT_FALSE(node(0).guard->obey(
      {.seed = Seed::backup, .backup = cluster->roster(), .is_wanted = still_serves},
      [&](const auto& failure) { outcome = failure ? failure->what() : ""; }));
  pass(20s);
  if (outcome.ends_with("could not be written to it")) outcome = restore(0, cluster->contents());
  EXPECT_EQ(outcome, "");
  EXPECT_TRUE(cluster->takes_a_write());
}

TEST_F(Lines, NorIsItEndedByOneThatIsThenRefused) {
  begin(3);
  calm_down({0});
  kill({2});
  node(0).replica->backup = cluster->contents();
  ASSERT_FALSE(node(0).guard->obey({.seed = Seed::backup, .backup = cluster->roster(), .id = 2}));
  ASSERT_TRUE(cluster->world.run_until([&] { return !node(1).guard->is_keeper(); }, 20s));
  const auto never = [] { return false; };
  ASSERT_FALSE(node(1).guard->obey(
      {.seed = Seed::backup, .backup = cluster->roster(), .id = 1, .is_wanted = never}));
  EXPECT_TRUE(cluster->takes_a_write());
}

TEST_F(Lines, AKeeperThatKnowsOfAnEarlierRestoreJoinsTheLaterOneUnlessItHasSavedSince) {
  for (const bool has_saved : {false, true}) {
    begin(3);
    cluster->is_quiet = true;
    const Contents backup = cluster->contents();
    ASSERT_EQ(restore(0, backup), "");
    cluster->is_quiet = !has_saved;
    pass(20s);
    const std::vector<int> earlier = served_and_held_by(2);
    kill({2});
    empty({0, 1});
    start({0, 1});
    pass(5s);
    ASSERT_EQ(restore(0, backup), "");
    cluster->is_quiet = false;
    pass(20s);
    const std::vector<int> writes = served();
    kill({0, 1});
    start({2, 0, 1});
    pass(20s);
    EXPECT_THAT(served(), Has(writes));
    EXPECT_EQ(cluster->keepers().size(), has_saved ? 2U : 3U);
    if (has_saved) {
      EXPECT_THAT(warning(0), HasSubstr("have forked"));
      EXPECT_THAT(node(2).disk.copy.value().writes, Has(earlier));
    } else {
      EXPECT_GT(node(2).disk.aside.back().roster.position.generation, setback_leap);
    }
  }
}

TEST_F(Lines, AKeeperThatARestoreReplacedServesNothing) {
  begin(3, 2, 2);
  const Contents backup = cluster->contents();
  kill({0});
  pass(5s);
  EXPECT_THAT(restore(1, backup), HasSubstr("accept-loss"));
  ASSERT_EQ(accept_loss(1), "");
  ASSERT_EQ(restore(1, backup), "");
  start({2});
  pass(20s);
  const std::vector<int> writes = served();
  kill({1, 2});
  start({0});
  EXPECT_FALSE(cluster->takes_a_write(100s));
  start({1, 2});
  EXPECT_THAT(served(), Has(writes));
}

TEST_F(Lines, ARestoreThatNobodyHeardOfDoesNotReturnWithItsDisk) {
  begin(3);
  give(0, cluster->contents());
  const auto is_seeded = [&] {
    const auto& member = node(0).disk.member;
    return member && member->roster.marks.size() == 2 && !member->roster.seats.empty();
  };
  ASSERT_TRUE(cluster->world.run_until(is_seeded, 20s));
  kill({0});
  const ModelDisk own = std::exchange(node(0).disk, {});
  start({0});
  pass(20s);
  const std::vector<int> writes = served();
  kill({0, 1, 2});
  node(0).disk = own;
  start({0, 1, 2});
  pass(30s);
  EXPECT_THAT(served(), Has(writes));
}

TEST_F(Lines, NorIfItCameJustAsARestartGaveItsNodeASeat) {
  begin(3);
  kill({0, 1, 2});
  start({0, 1, 2});
  const int index = restore_as_a_restart_begins();
  const auto is_seeded = [&] {
    const auto& member = node(index).disk.member;
    return member && member->roster.voters() == 1;
  };
  ASSERT_TRUE(cluster->world.run_until(is_seeded, 20s));
  kill({index});
  const ModelDisk own = std::exchange(node(index).disk, {});
  start({index});
  pass(20s);
  const std::vector<int> writes = served();
  kill({0, 1, 2});
  node(index).disk = own;
  start({0, 1, 2});
  pass(30s);
  EXPECT_THAT(served(), Has(writes));
}

TEST_F(Lines, NorDoesItOverruleTheLastCopyOfTheRecordsThatPassedIt) {
  begin(3);
  calm_down({0});
  give(0, cluster->contents());
  const auto is_seeded = [&] {
    const auto& member = node(0).disk.member;
    return member && member->roster.marks.size() == 2 && !member->roster.seats.empty();
  };
  ASSERT_TRUE(cluster->world.run_until(is_seeded, 20s));
  kill({0});
  const ModelDisk own = std::exchange(node(0).disk, {});
  start({0});
  pass(20s);
  const std::vector<int> writes = served_and_held_by(2);
  kill({2});
  empty({0, 1});
  pass(10s);
  node(0).disk = own;
  start({0, 1});
  pass(20s);
  start({2});
  pass(30s);
  ASSERT_THAT(warning(2), HasSubstr("have forked"));
  empty({0, 1});
  start({0, 1});
  pass(10s);
  ASSERT_EQ(accept_loss(2), "");
  EXPECT_THAT(served(), Has(writes));
}

TEST_F(Lines, NorOfALaterOrderThatNeverHeardOfIt) {
  begin(3);
  kill({2});
  ASSERT_EQ(restore(0, cluster->contents()), "");
  kill({0});
  const ModelDisk own = std::exchange(node(0).disk, {});
  empty({1});
  pass(10s);
  start({2});
  pass(5s);
  ASSERT_EQ(accept_loss(2), "");
  start({0, 1});
  pass(20s);
  const std::vector<int> writes = served_and_held_by(2);
  const Marks marks = node(2).disk.known.marks;
  kill({2});
  empty({0, 1});
  pass(10s);
  node(0).disk = own;
  start({0, 1});
  pass(20s);
  start({2});
  pass(30s);
  ASSERT_EQ(node(2).disk.known.marks, marks);
  EXPECT_THAT(warning(2), HasSubstr("have forked"));
  empty({0, 1});
  start({0, 1});
  pass(10s);
  ASSERT_EQ(accept_loss(2), "");
  EXPECT_THAT(served(), Has(writes));
}

TEST_F(Lines, ARestoreThatNoOtherKeeperCouldNoteDoesNotReturnEither) {
  begin(3);
  calm_down({0});
  for (const int index : {1, 2}) node(index).replica->notes_fail = true;
  give(0, cluster->contents());
  const auto is_seeded = [&] {
    const auto& member = node(0).disk.member;
    return member && member->roster.voters() == 1;
  };
  ASSERT_TRUE(cluster->world.run_until(is_seeded, 20s));
  kill({0});
  const ModelDisk own = std::exchange(node(0).disk, {});
  start({0});
  pass(20s);
  const std::vector<int> writes = served();
  kill({0, 1, 2});
  node(0).disk = own;
  start({0, 1, 2});
  pass(30s);
  EXPECT_THAT(served(), Has(writes));
}

TEST_F(Lines, NorIfASnapshotOfItsDiskStoodIn) {
  begin(3);
  kill({0, 1, 2});
  const ModelDisk snapshot = node(0).disk;
  start({0, 1});
  calm_down({0});
  node(1).replica->take_no_writes();
  ASSERT_THAT(restore_quietly(0), HasSubstr("replaced only on n0"));
  const ModelDisk own = std::exchange(node(0).disk, snapshot);
  start({0, 1, 2});
  const std::vector<int> writes = served();
  kill({0, 1, 2});
  node(0).disk = own;
  start({0, 1, 2});
  pass(30s);
  EXPECT_THAT(served(), Has(writes));
  EXPECT_EQ(cluster->keepers().size(), 3U);
}

TEST_F(Lines, NorIfItWasGivenOnANodeThatIsNoKeeper) {
  begin(4);
  kill({0, 1, 2});
  start({0, 1});
  calm_down({3});
  for (const int index : {0, 1}) node(index).replica->take_no_writes();
  ASSERT_THAT(restore_quietly(3), HasSubstr("replaced only on n3"));
  start({0, 1, 2});
  const std::vector<int> writes = served();
  start({3});
  cluster->pass_to_calm(30s);
  EXPECT_THAT(served(), Has(writes));
  EXPECT_THAT(warning(3), IsEmpty());
}

TEST_F(Lines, FormerKeepersAskEveryNodeBeforeTheyRestart) {
  const std::vector<int> writes = replace_two_keepers_and_bring_back_their_time();
  const std::size_t generations = cluster->etcd().size();
  cluster->world.network.deaf = {"n3", "n4"};
  cluster->world.network.mute = {"n3", "n4"};
  start({0, 1, 2, 3, 4});
  pass(2s);
  EXPECT_EQ(cluster->etcd().size(), generations);
  cut_off({});
  EXPECT_THAT(served(), Has(writes));
  EXPECT_EQ(cluster->wrong_answers, 0);
}

TEST_F(Lines, IfTheyRestartUnheardTheyGiveWayUnlessTheyHaveSaved) {
  for (const bool has_saved : {false, true}) {
    const std::vector<int> writes = replace_two_keepers_and_bring_back_their_time();
    cluster->is_quiet = !has_saved;
    start({0, 1, 2});
    const std::vector<int> stale = served();
    ASSERT_THAT(stale, Not(Has(writes)));
    const Line stale_line = node(0).guard->line();
    start({3, 4});
    EXPECT_FALSE(node(3).guard->follows(stale_line));
    cluster->pass_to_calm(30s);
    if (has_saved) {
      for (const int index : {0, 3}) EXPECT_THAT(warning(index), HasSubstr("have forked"));
      EXPECT_THAT(node(1).disk.member.value().writes, Has(stale));
      empty({0, 1, 2});
      start({0, 1, 2});
      cluster->pass_to_calm(30s);
    }
    EXPECT_THAT(served(), Has(writes));
    EXPECT_THAT(warning(0), IsEmpty());
    EXPECT_FALSE(node(1).guard->follows(stale_line));
  }
}

TEST_F(Lines, AlsoIfThatRestartIsTheFirstAfterAReleaseThatCountedNoSaves) {
  const std::vector<int> writes = replace_two_keepers_and_bring_back_their_time();
  for (ModelNode& each : cluster->nodes) {
    each.disk.edit_rosters([](Roster& roster) {
      roster.past = {.saved_in = {roster.marks.begin(), roster.marks.end()}};
      roster.unfold();
    });
  }
  cluster->is_quiet = true;
  start({0, 1, 2});
  ASSERT_THAT(served(), Not(Has(writes)));
  start({3, 4});
  cluster->pass_to_calm(30s);
  EXPECT_THAT(served(), Has(writes));
  EXPECT_THAT(warning(0), IsEmpty());
}

// The leap of that restore looks like that of a return to the older release.
TEST_F(Lines, OrIfTheirDisksAreFromBeforeARestoreByThatRelease) {
  for (const bool has_saved : {false, true}) {
    const std::vector<int> writes = replace_two_keepers_and_bring_back_their_time();
    for (const int index : {0, 1, 3, 4}) {
      node(index).disk.edit_rosters([&](Roster& roster) { make_older(roster, index >= 3); });
    }
    cluster->is_quiet = !has_saved;
    start({0, 1, 2});
    pass(10s);
    const std::vector<int> stale = served();
    start({3, 4});
    cluster->pass_to_calm(30s);
    if (has_saved) {
      for (const int index : {0, 3}) EXPECT_THAT(warning(index), HasSubstr("have forked"));
      EXPECT_THAT(served(), Has(stale));
      EXPECT_THAT(node(3).disk.copy.value().writes, Has(writes));
    } else {
      EXPECT_THAT(served(), Has(writes));
      EXPECT_THAT(warning(0), IsEmpty());
    }
  }
}

// They have the very disks of their seats on the other side, as after a return to that release.
TEST_F(Lines, NorDoDisksWithSuchARestoreReplaceWhatWasSavedSince) {
  for (const int swapped : {1, 2}) {
    begin(3);
    kill({0, 1, 2});
    pass(1s);
    std::vector<ModelDisk> restored;
    for (ModelNode& each : cluster->nodes) {
      restored.push_back(each.disk);
      restored.back().edit_rosters([](Roster& roster) { make_older(roster, true); });
      each.disk.edit_rosters([](Roster& roster) { make_older(roster, false); });
    }
    start({0, 1, 2});
    pass(10s);
    const std::vector<int> writes = served_and_held_by(2);
    kill({0, 1, 2});
    for (int index = 0; index < swapped; ++index) node(index).disk = restored[index];
    start({0, 1, 2});
    cluster->pass_to_calm(30s);
    EXPECT_THAT(warning(2), HasSubstr("have forked"));
    EXPECT_THAT(node(2).disk.copy.value().writes, Has(writes));
  }
}

// A node that could not follow its leader any more would drop its jobs, and count as restarted.
TEST_F(Lines, ADiskThatIsLostWhileAKeeperLeavesPartsNoNodeFromItsLeader) {
  begin(4);
  const Line before = node(0).guard->line();
  const std::int64_t generation = cluster->generation();
  kill({1});
  empty({2});
  start({1, 2});
  pass(20s);
  served();
  ASSERT_GT(cluster->generation(), generation);
  EXPECT_TRUE(node(3).guard->follows(before));
  EXPECT_TRUE(node(0).guard->line().is_continuous_with(before));
}

TEST_F(Lines, ARestartWithAnEmptiedDiskSetsNothingAside) {
  begin(3);
  for (const int emptied : {-1, 0, 1, -1}) {
    kill({0, 1, 2});
    if (emptied >= 0) empty({emptied});
    start({0, 1, 2});
    cluster->set_lucky(true);
    pass(10s);
    served();
  }
  for (const int index : {0, 1, 2}) EXPECT_THAT(node(index).disk.aside, IsEmpty());
}

TEST_F(Lines, KeepersThatServeStayThoughANodeHasTakenThemForDead) {
  begin(4);
  const Contents backup = cluster->contents();
  const std::vector<int> writes = served();
  kill({3});
  Roster& other = node(3).disk.known;
  other.marks = {7};
  other.seats = {{"n3", "here", 7, node(3).disk.identity}};
  other.past = {.saved_in = {7}, .order = 7};
  node(3).disk.entered = other;
  node(3).disk.copy = Contents{other};
  start({3});
  pass(30s);
  for (const int index : {0, 1, 2}) EXPECT_EQ(node(index).disk.known.marks, backup.roster.marks);
  kill({3});
  EXPECT_THAT(served(), Has(writes));
}

TEST_F(Lines, OfTwoLoneKeepersOfAnOlderReleaseTheLaterStays) {
  begin(2, 1, 1);
  const std::vector<int> writes = served();
  kill({0});
  pass(10s);
  const Roster old = cluster->roster();
  const auto unmark = [&](int index, std::int64_t generation, std::vector<int> held) {
    ModelDisk& disk = node(index).disk;
    disk.identity = 1 + index;
    const Seat seat{node(index).host.name(), "here", disk.identity, disk.identity};
    disk.known = disk.entered = {{generation}, {seat}, old.cluster_life};
    disk.member.reset();
    disk.copy = Contents{.roster = disk.known, .writes = std::move(held)};
  };
  unmark(0, 1 + setback_leap, writes);
  unmark(1, 1, {});
  start({1});
  served();
  kill({1});
  pass(10s);
  start({0});
  served();
  start({1});
  pass(30s);
  EXPECT_THAT(served(), Has(writes));
  EXPECT_EQ(cluster->keepers().size(), 2U);
}

TEST_F(Lines, ARestoreThatIsCutOffOnceItHasClosedTheRecordsFoundsNothing) {
  begin(3);
  calm_down({0});
  const Outcome outcome = give(0, cluster->contents());
  const auto is_closed = [](const auto& generation) { return generation.second.closed; };
  ASSERT_TRUE(cluster->world.run_until(
      [&] { return std::ranges::any_of(cluster->etcd(), is_closed); }, 20s));
  cut_off({"n0"});
  EXPECT_THAT(wait_for(outcome), HasSubstr("no answer from n1, n2"));
  EXPECT_EQ(node(0).disk.entered.marks.size(), 1U);
  cut_off({});
  served();
  EXPECT_EQ(cluster->wrong_answers, 0);
}

TEST_F(Lines, AKeeperThatMissedARestoreByAReleaseWithoutMarksJoins) {
  const auto upgrade = [this](Indices keepers, std::int64_t leap) {
    kill({0, 1, 2});
    pass(10s);
    Contents unmarked = cluster->contents();
    Roster& roster = unmarked.roster;
    roster = {{roster.position.generation + leap}, roster.seats, roster.cluster_life};
    if (keepers.size() == 2)
      std::erase_if(roster.seats, [](const Seat& seat) { return seat.node == "n2"; });
    for (const int index : keepers) {
      ModelDisk& disk = node(index).disk;
      disk.known = disk.entered = roster;
      disk.member = unmarked;
      disk.copy.reset();
    }
    start(keepers);
    pass(10s);
    served();
  };
  for (const std::int64_t leap : {setback_leap + 1, std::int64_t{1}}) {
    begin(3);
    upgrade({0, 1, 2}, 0);
    node(2).disk.aside.clear();
    upgrade({0, 1}, leap);
    start({2});
    pass(30s);
    const bool was_restored = leap > setback_leap;
    EXPECT_EQ(cluster->keepers().size(), was_restored ? 3U : 2U);
    EXPECT_EQ(node(2).disk.aside.empty(), !was_restored);
  }
}

/// Their rosters are as in that story, but their disks never saw the upgrade.
TEST_F(Lines, ButNotIfThatRestoreCameBeforeTheUpgrade) {
  begin(3);
  kill({0, 1, 2});
  pass(10s);
  const Contents first = cluster->contents();
  const auto put_old_disk = [&](int index, std::int64_t leap) {
    Contents unmarked = first;
    Roster& roster = unmarked.roster;
    roster = {{roster.position.generation + leap}, roster.seats, roster.cluster_life};
    ModelDisk& disk = node(index).disk;
    disk = {.member = unmarked, .entered = roster, .known = roster, .identity = disk.identity};
  };
  for (const int index : {0, 1, 2}) put_old_disk(index, 0);
  start({0, 1, 2});
  pass(10s);
  const std::vector<int> writes = served_and_held_by(2);
  kill({0, 1, 2});
  for (const int index : {0, 1}) put_old_disk(index, 2 * setback_leap);
  start({0, 1, 2});
  pass(40s);
  EXPECT_THAT(warning(2), HasSubstr("have forked"));
  EXPECT_THAT(node(2).disk.copy.value_or(Contents{}).writes, Has(writes));
}

TEST_F(Lines, NorIfAllHaveSinceGoneOnFromSnapshotsOfThisRelease) {
  begin(3);
  kill({0, 1, 2});
  pass(10s);
  std::array restored{node(0).disk, node(1).disk};
  for (ModelDisk& disk : restored)
    disk.edit_rosters([](Roster& roster) { make_older(roster, true); });
  start({0, 1, 2});
  pass(10s);
  const std::vector<int> writes = served_and_held_by(2);
  kill({0, 1, 2});
  for (const int index : {0, 1}) node(index).disk = restored.at(index);
  start({0, 1, 2});
  pass(40s);
  EXPECT_THAT(warning(2), HasSubstr("have forked"));
  EXPECT_THAT(node(2).disk.copy.value_or(Contents{}).writes, Has(writes));
}

TEST_F(Lines, ASecondMachineThatMissedOneJoinsTheLoneKeeper) {
  begin(2, 1, 1);
  const auto upgrade = [this](std::int64_t leap) {
    kill({0, 1});
    pass(10s);
    Contents unmarked = cluster->contents();
    Roster& roster = unmarked.roster;
    roster = {{roster.position.generation + leap}, {roster.seats.front()}, roster.cluster_life};
    node(0).disk.known = node(0).disk.entered = roster;
    node(0).disk.member = unmarked;
    node(0).disk.copy.reset();
    start({0});
    pass(10s);
  };
  upgrade(0);
  start({1});
  pass(20s);
  upgrade(setback_leap + 1);
  const std::vector<int> writes = served();
  start({1});
  pass(30s);
  EXPECT_THAT(served(), Has(writes));
  EXPECT_EQ(cluster->keepers().size(), 2U);
}

TEST_F(Lines, AnOrderOnRecordsWithoutMarksNotesTheirGeneration) {
  begin(3);
  kill({0, 1, 2});
  pass(1s);
  Contents unmarked = cluster->contents();
  Roster& roster = unmarked.roster;
  roster = {{2 + setback_leap}, roster.seats, roster.cluster_life};
  node(0).disk.known = node(0).disk.entered = roster;
  node(0).disk.member = unmarked;
  start({0});
  calm_down({0});
  ASSERT_EQ(accept_loss(0), "");
  served();
  EXPECT_EQ(cluster->roster().past.taken_over, 2 + setback_leap);
}

TEST_F(Lines, ARestoreSavesNothingUntilAKeeperKnowsThatItWasFounded) {
  for (const bool is_forgotten : {false, true}) {
    begin(4);
    calm_down({0});
    give(0, cluster->contents());
    ASSERT_TRUE(cluster->world.run_until([&] { return node(0).disk.entered.voters() == 1; }, 20s));
    cut_off({"n1", "n2"});
    pass(100s);
    EXPECT_EQ(cluster->roster().voters(), 1U);
    EXPECT_THAT(warning(0), HasSubstr("until n1, n2 can hear"));
    EXPECT_THAT(node(0).guard->health().replaced, testing::IsSupersetOf({"n1", "n2"}));
    if (is_forgotten) {
      node(1).state = node(2).state = Member::State::left;
    } else {
      cut_off({});
    }
    pass(30s);
    EXPECT_EQ(cluster->roster().voters(), is_forgotten ? 2U : 3U);
  }
}

TEST_F(Lines, NorIsItConfirmedUntilThen) {
  for (const bool heals : {false, true}) {
    begin(3);
    calm_down({0});
    const Outcome outcome = give(0, cluster->contents());
    ASSERT_TRUE(cluster->world.run_until([&] { return node(0).disk.entered.voters() == 1; }, 20s));
    cut_off({"n1", "n2"});
    pass(8s);
    EXPECT_FALSE(outcome->has_value());
    if (heals) cut_off({"n2"});
    EXPECT_EQ(wait_for(outcome).starts_with("the records are replaced only on n0"), !heals);
    EXPECT_EQ(wait_for(outcome).empty(), heals);
  }
}

TEST_F(Lines, NorWhileItIsOnlyInTheOtherKeepersMemory) {
  for (const bool has_noted : {false, true}) {
    begin(4);
    kill({2});
    cluster->set_lucky(true);
    const Outcome outcome = give(0, cluster->contents());
    const auto stops_now = [&] {
      return has_noted ? node(1).disk.entered.voters() == 1 : !node(0).guard->is_keeper();
    };
    ASSERT_TRUE(cluster->world.run_until(stops_now, 20s));
    node(1).replica->hangs = true;
    EXPECT_THAT(wait_for(outcome), HasSubstr("replaced only on n0"));
    EXPECT_FALSE(cluster->roster().is_for_saving());
    start({2});  // Its disk will do, though it was off as the order came.
    EXPECT_TRUE(cluster->world.run_until([&] { return cluster->roster().is_for_saving(); }, 150s));
  }
}

TEST_F(Lines, NorIfANewMachineAnswersInALateKeepersName) {
  begin(3);
  kill({0, 2});
  empty({1});
  node(1).hardware += 2;
  start({0, 1});
  calm_down({0});
  EXPECT_THAT(restore(0, cluster->contents()), HasSubstr("there is no answer from n1, n2"));
  start({2});
  pass(10s);
  node(2).replica->hangs = true;
  EXPECT_THAT(restore(0, cluster->contents()), HasSubstr("replaced only on n0"));
  EXPECT_FALSE(cluster->roster().is_for_saving());
}

TEST_F(Lines, NorIfAnEarlierOrderHadReplacedItsOwnNode) {
  begin(2, 2);
  const Contents backup = cluster->contents();
  calm_down({0, 1});
  node(1).replica->hangs = true;
  ASSERT_THAT(restore(0, backup), HasSubstr("replaced only on n0"));
  kill({0, 1});
  pass(1s);
  start({0, 1});
  cluster->set_lucky(true);
  node(0).replica->hangs = true;
  pass(5s);
  const Outcome second = give(1, backup);
  pass(60s);  // For n0 to note the order.
  EXPECT_THAT(wait_for(second), HasSubstr("replaced only on n1"));
}

TEST_F(Lines, NorUntilMostOfFiveKnowOfAnOrderOnAnotherNode) {
  begin(6, 5);
  kill({0, 1, 2, 3, 4});
  pass(1s);
  start({0, 1, 2});
  calm_down({5});
  node(2).replica->hangs = true;
  EXPECT_THAT(restore(5, cluster->contents()), HasSubstr("replaced only on n5"));
}

TEST_F(Lines, NorUntilTwoOfFiveKeepersKnow) {
  begin(8, 5);
  calm_down({0});
  cut_off({"n3", "n4"});
  give(0, cluster->contents());
  ASSERT_TRUE(cluster->world.run_until([&] { return node(0).disk.entered.voters() == 1; }, 20s));
  cut_off({"n2", "n3", "n4"});
  pass(100s);
  // With empty disks in n0 and n1, which five keepers bear, the others would restart without it.
  EXPECT_FALSE(cluster->roster().is_for_saving());
  EXPECT_THAT(warning(0), HasSubstr("until n2, n3, n4 can hear"));
  cut_off({"n3", "n4"});
  pass(30s);
  EXPECT_TRUE(cluster->roster().is_for_saving());
}

TEST_F(Lines, NorIfItIsGivenAgain) {
  begin(4);
  calm_down({0});
  const auto backup = cluster->contents();
  give(0, backup);
  ASSERT_TRUE(cluster->world.run_until([&] { return node(0).disk.entered.voters() == 1; }, 20s));
  cut_off({"n1", "n2"});
  pass(30s);
  const auto first = cluster->roster().past.order;
  give(0, backup);
  pass(100s);
  ASSERT_NE(cluster->roster().past.order, first);
  EXPECT_EQ(cluster->roster().voters(), 1U);
  cut_off({});
  pass(30s);
  EXPECT_EQ(cluster->roster().voters(), 3U);
}

TEST_F(Lines, ANodeThatIsCutOffRestoresNothing) {
  for (const int index : {0, 4}) {
    begin(5);
    cut_off({node(index).host.name()});
    pass(6s);
    EXPECT_THAT(restore(index, cluster->contents()), HasSubstr("accept-loss"));
    cut_off({});
    pass(20s);
    EXPECT_EQ(cluster->wrong_answers, 0);
  }
}

TEST_F(Lines, OfRestoresAtOnceOneIsCarriedOut) {
  begin(3);
  calm_down({0, 1, 2});
  const Contents backup = cluster->contents();
  const std::vector<Outcome> outcomes{give(0, backup), give(1, backup), give(2, backup)};
  const auto worked = [&](const Outcome& outcome) { return wait_for(outcome).empty(); };
  EXPECT_EQ(std::ranges::count_if(outcomes, worked), 1);
  served();
  cluster->wrong_answers = 0;
  pass(20s);
  EXPECT_EQ(cluster->wrong_answers, 0);
}

TEST_F(Lines, KeepersWaitForANodeThatIsCutOffAsItRestores) {
  begin(4);
  calm_down({3});
  const Contents backup = cluster->contents();
  kill({0, 1, 2});
  pass(5s);
  start({0, 1});
  const Outcome outcome = give(3, backup);
  ASSERT_TRUE(cluster->world.run_until([&] { return node(3).disk.entered.has("n3"); }, 20s));
  cut_off({"n3"});
  kill({0, 1});
  start({0, 1, 2});
  ASSERT_THAT(wait_for(outcome),
              HasSubstr("replaced only on n3, since there is no answer from n0, n1"));
  pass(20s);
  EXPECT_FALSE(node(0).guard->is_keeper());
}

TEST_F(Lines, ANodeWithNoCopyAcceptsNoLossWhileAnyoneMayHaveOne) {
  begin(5);
  node(4).host.pause();
  pass(4s);
  const Outcome stalled = give(4, {});
  node(4).host.resume();
  EXPECT_THAT(wait_for(stalled), HasSubstr("being served"));
  kill({2});
  empty({0, 1});
  start({0, 1});
  pass(5s);
  EXPECT_THAT(accept_loss(4), HasSubstr("no answer from n2"));
  start({2});
  EXPECT_THAT(accept_loss(4), HasSubstr("n2 has a newer copy"));
  empty({2});
  start({2});
  pass(5s);
  EXPECT_EQ(accept_loss(4), "");
}

TEST_F(Lines, AKeeperThatWasLeftBehindSendsTheOperatorToTheBetterCopy) {
  begin(3);
  cut_off({"n0"});
  pass(4s);
  const std::vector<int> writes = served();
  kill({1, 2});
  start({2});
  cut_off({});
  pass(8s);
  EXPECT_THAT(warning(0), HasSubstr("on n2"));
  EXPECT_THAT(accept_loss(0), HasSubstr("n2 has a newer copy"));
  EXPECT_EQ(accept_loss(2), "");
  EXPECT_THAT(served(), Has(writes));
}

TEST_F(Lines, ALossMayBeAcceptedOnACopyThatLacksOnlyAHeartbeat) {
  begin(5, 5);
  kill({3, 4});
  empty({0, 1, 2});
  for (const int index : {3, 4}) node(index).disk.member = cluster->contents();
  ++node(4).disk.member->roster.position.revision;
  start({0, 1, 2, 3, 4});
  pass(10s);
  EXPECT_EQ(accept_loss(3), "");
}

TEST_F(Lines, AKeeperWhoseEtcdFailsHoldsUpNoRestart) {
  for (const int failing : {0, 1, 2}) {
    begin(3);
    kill({0, 1, 2});
    for (const int index : {0, 1, 2}) node(index).disk.member = cluster->contents();
    ++node(failing).disk.member->roster.position.revision;  // It heard one more heartbeat.
    start({0, 1, 2});
    node(failing).replica->etcd_fails = true;
    EXPECT_TRUE(cluster->takes_a_write(10s));
    EXPECT_EQ(cluster->wrong_answers, 0);
  }
}

TEST_F(Lines, AnOldFailureDoesNotHideThatTooMuchIsLost) {
  begin(3);
  node(2).replica->etcd_fails = true;
  node(2).replica->crash();
  pass(5s);
  empty({0, 1});
  start({0, 1});
  pass(40s);
  EXPECT_THAT(warning(2), HasSubstr("too much is lost"));
}

TEST_F(Lines, FourOfFiveRestartAfterAMinute) {
  begin(5, 5);
  kill({0, 1, 2, 3, 4});
  start({0, 1, 2, 3});
  EXPECT_FALSE(cluster->takes_a_write(55s));
  EXPECT_TRUE(cluster->takes_a_write(15s));
  start({4});
  pass(20s);
  EXPECT_EQ(cluster->keepers().size(), 5U);
  EXPECT_THAT(node(4).disk.aside, Not(IsEmpty()));
  EXPECT_EQ(cluster->wrong_answers, 0);
}

// Only n0, n1 and n4 hold the last writes, so nothing can tell the four that they lack them.
TEST_F(Lines, AWriteThatTwoOldDisksHideFromThemIsNotLostWhenTheFifthComes) {
  for (const bool has_saved : {false, true}) {
    begin(5, 5);
    const std::map<int, ModelDisk> old{{0, node(0).disk}, {1, node(1).disk}};
    cut_off({"n2", "n3"});
    const std::vector<int> writes = served();
    kill({0, 1, 2, 3, 4});
    pass(1s);
    cut_off({});
    for (const auto& [index, disk] : old) node(index).disk = disk;
    cluster->is_quiet = !has_saved;
    start({0, 1, 2, 3});
    pass(70s);
    ASSERT_THAT(served(), Not(Has(writes)));
    start({4});
    pass(30s);
    EXPECT_THAT(node(4).disk.copy.value().writes, Has(writes));
    EXPECT_THAT(warning(0), HasSubstr(has_saved ? "have forked" : "on n4"));
    if (has_saved) continue;
    ASSERT_EQ(accept_loss(4), "");
    EXPECT_THAT(served(), Has(writes));
  }
}

TEST_F(Lines, FourAlsoRestartIfTheDiskOfTheFifthHangs) {
  for (Duration delay{}; delay < 500ms; delay += 60ms) {
    for (const int hung : {0, 4}) {
      SCOPED_TRACE(fmt::format("n{} after {}", hung, delay.count()));
      begin(5, 5);
      const std::vector<int> writes = served();
      kill({0, 1, 2, 3, 4});
      start({0, 1, 2, 3, 4});
      pass(delay);
      node(hung).replica->hangs = true;
      ASSERT_TRUE(cluster->takes_a_write(120s));
      EXPECT_THAT(served(), Has(writes));
    }
  }
}

TEST_F(Lines, AlsoIfTheFifthDiesAsTheyRestart) {
  for (const int dead : {0, 1, 2, 3, 4}) {
    begin(5, 5);
    const std::vector<int> writes = served();
    kill({0, 1, 2, 3, 4});
    start({0, 1, 2, 3, 4});
    const std::size_t generations = cluster->etcd().size();
    ASSERT_TRUE(
        cluster->world.run_until([&] { return cluster->etcd().size() > generations; }, 20s));
    kill({dead});
    pass(40s);
    EXPECT_THAT(warning((dead + 1) % 5), HasSubstr(fmt::format("wait for n{}", dead)));
    EXPECT_THAT(served(), Has(writes));
    EXPECT_EQ(cluster->wrong_answers, 0);
  }
}

TEST_F(Lines, OrAtAnyLaterMomentOfThatRestart) {
  for (Duration delay = 50ms; delay < 600ms; delay += 50ms) {
    begin(5, 5);
    const std::vector<int> writes = served();
    kill({0, 1, 2, 3, 4});
    for (ModelNode& each : cluster->nodes) each.disk.member = cluster->contents();
    start({0, 1, 2, 3, 4});
    ASSERT_TRUE(cluster->world.run_until(
        [&] { return node(0).disk.entered.position.generation == 2; }, 20s));
    pass(delay);
    kill({delay % 100ms == 0ms ? 0 : 1});  // The founder, or another.
    EXPECT_TRUE(cluster->takes_a_write(200s));
    EXPECT_THAT(served(), Has(writes));
    EXPECT_EQ(cluster->wrong_answers, 0);
  }
}

TEST_F(Lines, AlsoIfOneOfTheFourDiesAsTheyGoOnAndTheFifthThenComes) {
  for (const int dead : {0, 1, 2, 3}) {
    begin(5, 5);
    const std::vector<int> writes = served();
    kill({0, 1, 2, 3, 4});
    start({0, 1, 2, 3});
    const std::size_t generations = cluster->etcd().size();
    ASSERT_TRUE(
        cluster->world.run_until([&] { return cluster->etcd().size() > generations; }, 80s));
    kill({dead});
    pass(5s);
    start({4});
    EXPECT_TRUE(cluster->takes_a_write(100s));
    start({dead});
    pass(20s);
    EXPECT_THAT(served(), Has(writes));
    EXPECT_EQ(cluster->keepers().size(), 5U);
    EXPECT_EQ(cluster->wrong_answers, 0);
  }
}

TEST_F(Lines, ButNotWithoutOneThatWasCutOffAsItRestored) {
  begin(5, 5);
  calm_down({0});
  give(0, cluster->contents());
  ASSERT_TRUE(cluster->world.run_until([&] { return node(0).disk.entered.voters() == 1; }, 20s));
  cut_off({"n0"});
  pass(200s);
  for (const int index : {1, 2, 3, 4}) EXPECT_FALSE(node(index).guard->is_keeper());
  EXPECT_THAT(warning(1), HasSubstr("wait for n0"));
  cut_off({});
  pass(30s);
  served();
  EXPECT_EQ(cluster->keepers().size(), 5U);
}

TEST_F(Lines, NorIfThatRestoreCameJustAsTheyBeganToRestart) {
  for (const bool fifth_is_late : {false, true}) {
    begin(5, 5);
    kill({0, 1, 2, 3, 4});
    start({0, 1, 2, 3});
    if (!fifth_is_late) start({4});
    const int index = restore_as_a_restart_begins();
    ASSERT_TRUE(
        cluster->world.run_until([&] { return node(index).disk.entered.voters() == 1; }, 30s));
    cut_off({node(index).host.name()});
    start({4});
    pass(200s);
    for (const int other : {0, 1, 2, 3, 4}) EXPECT_EQ(node(other).serves(), other == index);
  }
}

TEST_F(Lines, NorIfAFounderThatMissedItReturns) {
  begin(5, 5);
  kill({0, 1, 2, 3, 4});
  for (ModelNode& each : cluster->nodes) each.disk.member = cluster->contents();
  start({0, 1, 2, 3});
  cluster->set_lucky(true);
  pass(59s);
  cut_off({"n0"});
  ASSERT_TRUE(cluster->world.run_until([&] { return node(0).disk.entered.voters() == 4; }, 3s));
  give(1, cluster->contents());
  ASSERT_TRUE(cluster->world.run_until([&] { return node(1).disk.entered.voters() == 1; }, 10s));
  cut_off({"n1"});
  pass(5s);
  start({4});
  pass(200s);
  for (const int index : {0, 2, 3, 4}) EXPECT_FALSE(node(index).serves());
  EXPECT_TRUE(node(1).guard->health().lone);
  const Line restored = node(1).guard->line();
  cut_off({});
  cluster->pass_to_calm(30s);
  served();
  EXPECT_EQ(cluster->keepers().size(), 5U);
  EXPECT_THAT(cluster->roster().marks, testing::IsSupersetOf(restored.marks));
}

TEST_F(Lines, FiveRestartWithTwoDisksFromBeforeAFreshStartAndNameThem) {
  begin(5, 5);
  kill({0, 1, 2, 3, 4});
  const std::map<int, ModelDisk> former{{3, node(3).disk}, {4, node(4).disk}};
  empty({0, 1, 2, 3, 4});
  start({0, 1, 2, 3, 4});
  pass(20s);
  const std::vector<int> writes = served();
  kill({0, 1, 2, 3, 4});
  for (const auto& [index, disk] : former) node(index).disk = disk;
  start({0, 1, 2, 3, 4});
  EXPECT_THAT(served(), Has(writes));
  pass(10s);
  EXPECT_THAT(warning(0), HasSubstr("one side has n0, n1, n2, and the other has n3, n4."));
}

// They can't tell whether it is they that are wanted, as after a start on wrong folders.
TEST_F(Lines, TwoDisksOfThreeFromBeforeAFreshStartRestartTheirRecordsAndDropNothing) {
  begin(5);
  const std::vector<int> former_writes = served();
  kill({0, 1, 2, 3, 4});
  const std::map<int, ModelDisk> former{{1, node(1).disk}, {2, node(2).disk}};
  empty({0, 1, 2, 3, 4});
  pass(1s);
  start({0, 1, 2, 3, 4});
  pass(20s);
  node(1).state = node(2).state = Member::State::draining;
  pass(60s);
  const std::vector<int> writes = served();
  kill({0, 1, 2, 3, 4});
  for (const auto& [index, disk] : former) node(index).disk = disk;
  std::map<NodeName, std::vector<int>> answers;
  cluster->on_answer = [&](const ModelNode& keeper, const Contents& held) {
    answers[keeper.host.name()] = held.writes;
  };
  node(1).state = node(2).state = Member::State::up;
  start({0, 1, 2});
  pass(20s);
  start({3, 4});
  pass(40s);
  cluster->on_answer = {};
  EXPECT_THAT(answers["n0"], Has(writes));
  EXPECT_THAT(answers["n1"], testing::AllOf(Has(former_writes), Not(Has(writes))));
  for (const int index : {0, 1}) EXPECT_THAT(warning(index), HasSubstr("have forked"));
  empty({1, 2});
  start({1, 2});
  cluster->pass_to_calm(20s);
  EXPECT_THAT(warning(0), IsEmpty());
  EXPECT_THAT(served(), Has(writes));
}

// All three disks are away at once, and the one that lagged returns first.
TEST_F(Lines, ASaveOutlivesAKeeperThatHadItWithoutItsReceipt) {
  begin(3);
  cluster->is_quiet = true;
  cluster->set_lucky(true);
  pass(5s);
  std::array others{node(0).disk, node(1).disk, node(2).disk};
  const std::vector save{1'000'000};
  const Contents confirmed = node(0).replica->write(save[0]).value();
  kill({0, 1, 2});
  for (ModelNode& each : cluster->nodes) each.disk.member = confirmed;
  node(2).disk.member->roster.past.receipts = others[2].member.value().roster.past.receipts;
  const auto swap_disks = [&](Indices indices) {
    kill(indices);
    pass(1s);
    for (const int index : indices) std::swap(node(index).disk, others.at(index));
    start(indices);
    pass(60s);
  };
  swap_disks({0, 1, 2});
  cluster->is_quiet = false;  // A side that has saved nothing would give way.
  ASSERT_THAT(served(), Not(Has(save)));

  swap_disks({2});
  EXPECT_THAT(node(2).disk.aside, testing::Contains(testing::Field(&Contents::writes, Has(save))));
  swap_disks({0});
  EXPECT_THAT(node(0).disk.copy.value().writes, Has(save));
  EXPECT_THAT(warning(0), HasSubstr("have forked"));
}

TEST(Strays, HoldUpNoRestartOfThreeThoughOneWasAboutToLoseItsSeat) {
  Roster roster{{1, 1}, {{"n0", "", 1, 1}, {"n1", "", 2, 2}, {"n2", "", 3, 3}}, {7}, {7}};
  roster.seats.back().doomed = true;
  Reports reports{{"n0", {.seat = {"n0"}, .state = Report::State::apart}}};
  for (const Seat& seat : {roster.seats[1], roster.seats[2]}) {
    const Holding holding{.copy = roster, .has_records = true, .known = roster, .disk = seat.disk};
    reports[seat.node] = {
        {seat.node, "", 9 + seat.life, seat.disk}, Report::State::idle, 0, holding};
  }
  const Origin origin{.keepers = {"n0"}};
  const Verdict verdict = judge(origin, reports, true, {}, {"n0"});
  ASSERT_EQ(verdict.kind, Verdict::Kind::found);
  EXPECT_EQ(launch_of(verdict, origin, reports, 2).roster.voters(), 2U);
}

TEST_F(Lines, ButNotWithTwoEmptyDisksAmongThem) {
  begin(5, 5);
  kill({2, 3, 4});
  empty({0, 1});
  start({0, 1, 2, 3});
  EXPECT_FALSE(cluster->takes_a_write(200s));
  start({4});
  EXPECT_TRUE(cluster->takes_a_write());
  EXPECT_EQ(cluster->wrong_answers, 0);
}

}  // namespace
}  // namespace adhex::etcd::test
