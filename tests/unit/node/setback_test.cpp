// What a leader frees, fences and counts once the records have been set back.
#include <gmock/gmock.h>

#include "control/clock_ids.hpp"
#include "unit/node/fake_cluster.hpp"

namespace adhex::node {
namespace {

using Action = jobs::ChangeJob::Action;
using ::testing::ElementsAre;
using namespace std::chrono_literals;

class Setbacks : public ::testing::Test, public FakeCluster {
 protected:
  Setbacks() : FakeCluster({.nodes = 4, .keepers = 1}) {}

  control::RecordTable backup() const { return records.table; }

  /// As a restart of all keepers does, on disks that hold `disks`.
  void restart_from(const control::RecordTable& disks) {
    kill("n0");
    Transaction old{.puts = disks.load("")};
    for (const Record& record : records.table.load(""))
      records.table.commit({.erases = {record.key}});
    records.table.commit(old);
    note_restart();
    restart("n0");
  }

  void note_restart() {
    const JobId clock = control::clock_id(calendar + (is_clock_stuck ? 0s : world.now()));
    records.table.commit({.puts = {control::to_record(control::keys::restart, clock)}});
  }

  JobId run_short_job() { return wait(submit(alice, job_taking(0.1, {1, 1, 1}))).summary.id; }

  std::chrono::system_clock::time_point calendar = std::chrono::sys_days(2027y / 1 / 1);
  bool is_clock_stuck = false;

  /// Only the keeper restarts, so the other nodes remember their fences.
  void restore(const control::RecordTable& earlier) {
    kill("n0");
    Transaction back{.puts = earlier.load("")};
    std::vector<std::pair<std::string, Bytes>> restored;
    for (const Record& record : back.puts) restored.emplace_back(record.key, record.value);
    std::vector<std::pair<std::string, Bytes>> replaced;
    for (const Record& record : records.table.load("")) {
      back.erases.push_back(record.key);
      replaced.emplace_back(record.key, record.value);
    }
    records.table.commit({.erases = std::exchange(back.erases, {})});
    back.puts.push_back({setback_prefix + std::to_string(number_ += 101),
                         control::setback_over(replaced, restored)});
    records.table.commit(back);
    note_restart();
    restart("n0");
    world.run_for(10s);
  }

  std::vector<ItemId> garbage_among(const std::vector<ItemId>& items) {
    FakeServices& node = services("n3");
    node.collected = {};
    node.held = {1, items};
    world.run_for(3s);
    return node.collected.items;
  }

  JobId start_long_job() {
    const JobId id = submit(alice, job_taking(1000, {4, 1, 1}));
    start_of(id);
    world.run_for(3s);
    return id;
  }

  /// Runs a job with one input until its driver has started.
  JobId start_with_input() {
    Job job = job_taking(1000, {4, 1, 1});
    job.inputs["x"].assign(4, input_);
    const JobId id = submit(alice, job);
    start_of(id);
    return id;
  }

  /// Under a new leader, which has had time for everything.
  bool frees_input() {
    restart("n0");
    FakeServices& node = services("n3");
    node.collected = {};
    node.held = {1, {}, {input_piece(alice.owner(), input_).content}};
    world.run_for(11min);
    return !node.collected.inputs.empty();
  }

  void expect_to_run(JobId id) {
    const double before = stage.core_seconds;
    world.run_for(5s);
    EXPECT_GT(stage.core_seconds, before);
    EXPECT_EQ(stage.starts[id].back().assignment.epoch, status(id).epoch);
  }

 private:
  const Hash input_{1, 1};
  int number_ = 0;
};

TEST_F(Setbacks, ARestoreJumpsAboveTheIdOfARemovedJobFromAClockThatWasAhead) {
  const control::RecordTable earlier = backup();
  calendar += 2h;
  restart_from(backup());
  const JobId last = run_short_job();
  ask(alice, jobs::ChangeJob{last, Action::remove});
  calendar -= 2h;
  restore(earlier);
  EXPECT_GT(run_short_job(), last);
}

TEST_F(Setbacks, AnIdThatWasOnlySkippedCannotBeRemoved) {
  const control::RecordTable earlier = backup();
  restart_from(earlier);
  const JobId after_restart = run_short_job();
  EXPECT_THROW(ask(admin, jobs::ChangeJob{after_restart / 10, Action::remove}), Failure);
  restore(earlier);
  EXPECT_THROW(ask(admin, jobs::ChangeJob{after_restart / 10, Action::remove}), Failure);
  for (int times = 0; times < 2; ++times)
    EXPECT_EQ(ask(admin, jobs::ChangeJob{after_restart, Action::remove}).id, after_restart);
}

TEST_F(Setbacks, AForgottenJobThatLeftNothingCanBeRemoved) {
  const control::RecordTable earlier = backup();
  const JobId cancelled = start_long_job();
  ask(alice, jobs::ChangeJob{cancelled, Action::cancel});
  world.run_for(10s);
  for (int times = 0; times < 2; ++times) restore(earlier);
  EXPECT_THROW(ask(admin, jobs::ChangeJob{cancelled + 1, Action::remove}), Failure);
  EXPECT_EQ(ask(admin, jobs::ChangeJob{cancelled, Action::remove}).id, cancelled);
}

TEST_F(Setbacks, IdsStayShortUnderNewLeadersUntilTheRecordsRestart) {
  EXPECT_EQ(run_short_job(), 1U);
  restart("n0");
  EXPECT_EQ(run_short_job(), 2U);
  restart_from(backup());
  restart("n0");
  const JobId first = run_short_job();
  EXPECT_GT(first, control::clock_id(calendar));
  restart("n0");
  EXPECT_EQ(run_short_job(), first + 1);
}

TEST_F(Setbacks, IdsRiseThroughAHundredRestartsAndThenOldDisksOrARestore) {
  JobId last = run_short_job();
  const control::RecordTable first = backup();
  const auto expect_to_rise = [&] {
    const JobId id = run_short_job();
    EXPECT_GT(id, std::exchange(last, id));
    EXPECT_LT(id, control::clock_id(calendar + world.now() + 1s));
    world.run_for(1s);
  };
  for (int restarts = 0; restarts < 100; ++restarts) {
    restart_from(backup());
    expect_to_rise();
  }
  restart_from(first);
  expect_to_rise();
  restart_from(first);  // So the restore knows nothing of the jobs in between.
  restore(first);
  expect_to_rise();
}

TEST_F(Setbacks, OldDisksGiveNoIdTwiceWhateverTheClockShows) {
  is_clock_stuck = true;
  std::set<JobId> given{run_short_job()};
  for (const std::chrono::year year : {1970y, 2200y, 2027y, 2049y, 2027y}) {
    calendar = std::chrono::sys_days(year / 1 / 1);
    const control::RecordTable snapshot = backup();
    for (int copy = 0; copy < 5; ++copy) {
      copy == 3 ? restore(snapshot) : restart_from(snapshot);
      const JobId id = run_short_job();
      EXPECT_TRUE(given.insert(id).second) << id;
      EXPECT_EQ(std::to_string(id).size(), 15U);
    }
  }
}

TEST_F(Setbacks, ANewLeaderReadsJobsWithShortAndLongIds) {
  const JobId counted = start_long_job();
  restart_from(backup());
  const JobId timed = submit(alice, job_taking(1000, {4, 1, 1}));
  restart("n0");
  world.run_for(10s);
  expect_to_run(counted);
  ask(alice, jobs::ChangeJob{counted, Action::cancel});
  world.run_for(10s);
  expect_to_run(timed);
}

TEST_F(Setbacks, ALongIdIsNotTakenForTheSetbackOfAnEarlyRelease) {
  restart_from(backup());
  run_short_job();
  kill("n0");
  // As an archive's records have it.
  const std::string key = control::keys::forgotten;
  auto forgotten = control::from_record<control::ForgottenRecord>(records.table.load(key).at(0));
  const JobId last = forgotten.gaps.begin()->second + 1;
  forgotten.ranges.emplace_back(last, last);
  records.table.commit({.puts = {control::to_record(key, forgotten)}});
  restore(backup());
  const Record after = records.table.load(key).at(0);
  EXPECT_EQ(control::from_record<control::ForgottenRecord>(after).skipped, 101U * 10'000);
}

TEST_F(Setbacks, WhatIsPreciousOfAnEarlierJobStaysUntilItIsRemoved) {
  const JobId id = start_long_job();
  restore(backup());
  const ItemId checkpoint{id, 2, 1, "state.3"};
  const std::vector<ItemId> items{{id, 1, 900, "activation_0"}, checkpoint, {id, 2, 2, "x"}};
  EXPECT_THAT(garbage_among(items), ElementsAre(checkpoint));
  EXPECT_GE(services("n3").notices.at(id).spared, 2U);

  ask(alice, jobs::ChangeJob{id, Action::cancel});
  restart("n0");
  world.run_for(10s);
  EXPECT_THAT(garbage_among(items), ElementsAre(checkpoint));
  ask(alice, jobs::ChangeJob{id, Action::remove});
  EXPECT_EQ(garbage_among(items), items);
}

TEST_F(Setbacks, AnUndoKeepsWhatAJobWroteInBetween) {
  const JobId id = start_long_job();
  const control::RecordTable running = backup();
  ask(alice, jobs::ChangeJob{id, Action::cancel});
  const control::RecordTable ended = backup();
  restore(running);
  const Epoch between = status(id).epoch;
  restore(ended);
  const ItemId checkpoint{id, between, 1, "state.3"};
  EXPECT_THAT(garbage_among({checkpoint, {id, between, 2, "x"}}), ElementsAre(checkpoint));
  const double done = stage.core_seconds;
  world.run_for(5s);
  EXPECT_EQ(stage.core_seconds, done);
}

TEST_F(Setbacks, AJobThatWasForgottenOrRemovedIsFencedBelowTheNextSetback) {
  const control::RecordTable empty = backup();
  const JobId id = start_long_job();
  const control::RecordTable running = backup();
  ask(alice, jobs::ChangeJob{id, Action::cancel});
  ask(alice, jobs::ChangeJob{id, Action::remove});
  world.run_for(1s);
  Epoch fence = services("n3").notices.at(id).fence;
  restore(running);
  EXPECT_LE(fence, status(id).epoch);
  expect_to_run(id);

  restore(empty);
  ask(admin, jobs::ChangeJob{id, Action::remove});
  world.run_for(1s);
  fence = services("n3").notices.at(id).fence;
  restore(running);
  EXPECT_LE(fence, status(id).epoch);
  expect_to_run(id);
}

TEST_F(Setbacks, OnlyAJobThatHadBeenRemovedMayHaveLostItsInputs) {
  const JobId id = start_long_job();
  const auto was_removed = [&] { return stage.starts[id].back().assignment.was_removed; };
  const control::RecordTable running = backup();
  restore(running);
  EXPECT_FALSE(was_removed());
  ask(alice, jobs::ChangeJob{id, Action::cancel});
  ask(alice, jobs::ChangeJob{id, Action::remove});
  restore(running);
  EXPECT_TRUE(was_removed());
}

TEST_F(Setbacks, TheEpochThatASetbackEndsIsNamed) {
  const JobId id = start_long_job();
  restore(backup());
  EXPECT_EQ(start_of(id, 2).assignment.interruptions.at(0).epoch, 1U);
}

TEST_F(Setbacks, OneOfAReleaseThatRecordedNoneFreesNothing) {
  const JobId kept = wait(submit(alice, job_taking(0.1, {1, 1, 1}))).summary.id;
  kill("n0");
  records.table.commit({{}, {control::to_record(control::keys::count, JobId{102'000'001})}});
  restart("n0");
  world.run_for(10s);
  const ItemId of_removed{102'000'001, 1, 1, "x"};
  const ItemId of_kept{kept, 1, 9, "x"};
  EXPECT_THAT(garbage_among({of_kept, {7, 1, 1, "x"}, of_removed}), ElementsAre(of_removed));
  EXPECT_THAT(ask(admin, jobs::GetCluster{}).forgotten, ElementsAre(7));
  ask(alice, jobs::ChangeJob{kept, Action::remove});
  EXPECT_THAT(garbage_among({of_kept}), ElementsAre(of_kept));
}

TEST_F(Setbacks, AForgottenJobThatHasNoArraysKeepsItsInputsUntilItIsRemoved) {
  const control::RecordTable empty = backup();
  const JobId id = start_long_job();
  restore(empty);
  restore(empty);
  restart("n0");
  FakeServices& node = services("n3");
  node.held = {1, {}, {Hash{1, 1}}};
  world.run_for(11min);
  EXPECT_TRUE(node.collected.inputs.empty());
  EXPECT_THAT(ask(admin, jobs::GetCluster{}).forgotten, ElementsAre(id));
  ask(admin, jobs::ChangeJob{id, Action::remove});
  world.run_for(5s);
  EXPECT_THAT(node.collected.inputs, ElementsAre(Hash{1, 1}));
}

TEST_F(Setbacks, AJobThatOnlyTheRestoredRecordsHaveRemovedIsForgotten) {
  for (const bool was_forgotten_first : {false, true}) {
    const control::RecordTable empty = backup();
    const JobId id = start_with_input();
    const control::RecordTable running = backup();
    was_forgotten_first ? restore(empty) : void(ask(alice, jobs::ChangeJob{id, Action::cancel}));
    ask(admin, jobs::ChangeJob{id, Action::remove});
    const control::RecordTable removed = backup();
    restore(running);
    const std::vector<ItemId> result{{id, status(id).epoch, 2, "activation_0"}};
    restore(removed);
    restore(removed);
    EXPECT_TRUE(garbage_among(result).empty());
    EXPECT_FALSE(frees_input());
    EXPECT_THAT(ask(admin, jobs::GetCluster{}).forgotten, ElementsAre(id));
    ask(admin, jobs::ChangeJob{id, Action::remove});
    EXPECT_EQ(garbage_among(result), result);
    EXPECT_TRUE(frees_input());
  }
}

TEST_F(Setbacks, OneThatNoLeaderHasSeenHandsOnItsForgottenJobs) {
  const Bytes first = control::setback_over({{control::keys::of(control::keys::spec, 7), {}}});
  const Bytes second = control::setback_over({{setback_prefix + std::string("101"), first}});
  EXPECT_THAT(control::from_record<control::ForgottenRecord>({"", second}).naming, ElementsAre(7));
}

TEST_F(Setbacks, AJobWaitsForMachinesThatTheRestoredRecordsDoNotKnow) {
  for (auto* sizes : {&memories, &volumes}) {
    const JobId id = start_long_job();
    control::RecordTable archived = backup();
    archived.commit({.erases = {control::keys::of(control::keys::run, id),
                                control::keys::of(control::keys::progress, id)}});
    for (const Record& save : archived.load(control::keys::save))
      archived.commit({.erases = {save.key}});
    for (int node = 0; node < 4; ++node) {
      archived.commit({.erases = {control::keys::node + name(node)}});
      (*sizes)[name(node)] = 1000;
      restart(name(node));
    }
    restore(archived);
    world.run_for(5min);
    EXPECT_EQ(status(id).summary.reason, "");
    sizes->clear();
    for (int node = 0; node < 4; ++node) restart(name(node));
    EXPECT_EQ(wait(id, 1h).summary.state, JobState::done);
  }
}

TEST_F(Setbacks, AJobThatIsCancelledAfterOneKeepsItsInputsUntilItIsRemoved) {
  const JobId id = start_with_input();
  restore(backup());
  ask(alice, jobs::ChangeJob{id, Action::cancel});
  EXPECT_FALSE(frees_input());
  EXPECT_FALSE(status(id).has_outcome);
  EXPECT_THROW(ask(alice, jobs::GetResult{id, true}), Failure);
  ask(alice, jobs::ChangeJob{id, Action::remove});
  EXPECT_TRUE(frees_input());
}

TEST_F(Setbacks, AJobThatIsCancelledOnlyInTheBackupKeepsItsInputsUntilItIsRemoved) {
  const JobId id = start_with_input();
  const control::RecordTable running = backup();
  ask(alice, jobs::ChangeJob{id, Action::cancel});
  const control::RecordTable cancelled = backup();
  restore(running);
  restore(cancelled);
  restore(cancelled);
  EXPECT_FALSE(frees_input());
  EXPECT_THAT(ask(admin, jobs::GetCluster{}).forgotten, ElementsAre(id));
  ask(alice, jobs::ChangeJob{id, Action::remove});
  EXPECT_TRUE(frees_input());
}

TEST_F(Setbacks, AJobThatWasCancelledBeforeOneKeepsNoInput) {
  ask(alice, jobs::ChangeJob{start_with_input(), Action::cancel});
  restore(backup());
  EXPECT_TRUE(frees_input());
}

}  // namespace
}  // namespace adhex::node
