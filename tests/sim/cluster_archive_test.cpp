// A lasting cluster's jobs outlive its machines, through an archive that fails.
// ADHEX_ARCHIVE_SEEDS=0-999 gives the stories other seeds.
#include <gmock/gmock.h>

#include "archive/cluster/backup.hpp"
#include "control/clock_ids.hpp"
#include "sim/faults.hpp"
#include "sim/sim_log.hpp"
#include "sim/simulation.hpp"
#include "store/copy.hpp"
#include "support/sweeps.hpp"

namespace adhex::sim {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using Action = jobs::ChangeJob::Action;

const Workload& workload_of(JobKind kind) {
  static std::map<JobKind, Workload> found;
  for (std::uint64_t seed = 0; !found.contains(kind); ++seed) {
    Workload workload = small_workload(seed);
    if (workload.job.problem.blocks.size() >= 4) found.emplace(workload.job.kind, workload);
  }
  return found.at(kind);
}

/// One set of machines, from their start until all are lost.
struct Fleet {
  Fleet(std::uint64_t seed, SimArchive& shared, int machines = 3)
      : archive(shared),
        world(seed),
        cluster(world, {.machines = machines,
                        .slowness = 60 / estimated_seconds(workload_of(JobKind::fit).job),
                        .archive = &shared,
                        .uses_archive = true}) {}

  /// As `records restore --archive` does, before any node leads.
  archive::Backup restore() {
    constexpr std::uint64_t terms_in_a_generation = 1000;
    archive::Backup backup = archive::read_backup(archive, in_turn);
    const std::uint64_t generation = backup.term / terms_in_a_generation + 100;
    archive
        .folders[archive::cluster_key][archive::restore_mark(generation * terms_in_a_generation)];
    control::RecordTable& table = cluster.quorum().table;
    while (std::cmp_less(table.commit({}).revision, generation * terms_in_a_generation)) {
    }
    for (const auto& [key, value] : backup.records) table.commit({.puts = {{key, value}}});
    table.commit({.puts = {{setback_prefix + std::to_string(generation)}}});
    cluster.quorum().committed = {};  // The audit knows only jobs that it has seen submitted.
    return backup;
  }

  std::vector<Record> back_up() { return cluster.quorum().table.load(""); }
  /// As `records restore` does with a backup. Unless it `is_known`, all disks were rolled back.
  void set_back(std::vector<Record> backup, bool is_known = true) {
    for (SimNode& node : cluster.nodes()) cluster.kill(node);
    world.run_for(10s);
    control::RecordTable& table = cluster.quorum().table;
    std::vector<std::pair<std::string, Bytes>> replaced;
    for (const Record& record : back_up()) {
      replaced.emplace_back(record.key, record.value);
      table.commit({.erases = {record.key}});
    }
    if (is_known) {
      backup.push_back(
          {setback_prefix + std::to_string(last_setback += 101), control::setback_over(replaced)});
    }
    table.commit({.puts = std::move(backup)});
    const JobId clock = control::clock_id(std::chrono::sys_days(2027y / 1 / 1) + world.now());
    if (notes_restarts) table.commit({.puts = {control::to_record(control::keys::restart, clock)}});
    cluster.quorum().committed = {};
    for (SimNode& node : cluster.nodes()) cluster.start(node);
  }

  Errand& submit(JobKind kind, const std::string& token) {
    const Workload& workload = workload_of(kind);
    errands
        .emplace_back(client, workload,
                      jobs::Submit{.token = token, .queue = '/' + token, .job = workload.job})
        .start();
    return errands.back();
  }
  Fingerprint finish(Errand& errand) {
    EXPECT_TRUE(world.run_until([&] { return errand.finished(); }, 30min))
        << errand.status().waits_for << errand.status().standing.note;
    return errand.fingerprint();
  }
  template <class Call>
  typename Call::Reply ask(const Call& call) {
    std::optional<typename Call::Reply> got;
    client.ask(call, [&got](const typename Call::Reply& reply) { got = reply; });
    world.run_until([&] { return got.has_value(); }, 1h);
    return got.value();
  }
  ClusterStatus status() { return ask(jobs::GetCluster{}); }
  std::string has(JobId id) { return ask(jobs::Status{id}).archive.value().has; }
  /// It must then stay so, but for each job that has meanwhile ended an evaluation, or ended.
  void catch_up() {
    ClusterStatus seen = status();
    for (int tries = 0; seen.archive.value().jobs_behind > 0; ++tries) {
      ASSERT_LT(tries, 600) << testing::PrintToString(seen.warnings);
      world.run_for(500ms);
      seen = status();
    }
    const auto stage_of = [](const JobStatus& job) {
      return std::tuple(job.summary.id, has_ended(job.summary.state),
                        job.standing.saved.value_or(Position()).evaluation);
    };
    const auto is_further = [&](const JobStatus& job) {
      return std::ranges::count(seen.jobs, stage_of(job), stage_of) == 0;
    };
    const ClusterStatus next = status();
    EXPECT_LE(next.archive.value().jobs_behind,
              static_cast<std::size_t>(std::ranges::count_if(next.jobs, is_further)))
        << testing::PrintToString(next.warnings);
  }
  /// Every node restarts, without the files whose names have `word`.
  void lose_all_copies(std::string_view word) {
    for (SimNode& node : cluster.nodes()) {
      cluster.cut_power(node);
      std::erase_if(node.host.disk().files,
                    [&](const auto& file) { return file.first.find(word) != std::string::npos; });
    }
    for (SimNode& node : cluster.nodes()) cluster.start(node);
  }

  SimArchive& archive;
  World world;
  SimLog log{world, true};
  SimCluster cluster;
  Audit audit{cluster};
  SimClient client{cluster, audit, {"ann"}};
  std::deque<Errand> errands;
  int last_setback = 0;
  bool notes_restarts = true;  ///< 0.5.0 did not.
};

const Fingerprint& undisturbed(JobKind kind) {
  static std::map<JobKind, Fingerprint> known;
  if (!known.contains(kind)) {
    SimArchive unshared;
    Fleet fleet(0, unshared, 1);
    known[kind] = fleet.finish(fleet.submit(kind, "job"));
  }
  return known.at(kind);
}

/// The cluster has two jobs, and says that the archive has both.
void expect_both_jobs_in(Fleet& fleet, const std::vector<const SimArchive*>& folders) {
  EXPECT_EQ(fleet.status().archive.value().jobs_behind, 0U);
  for (const SimArchive* folder : folders)
    EXPECT_EQ(archive::read_backup(*folder, in_turn).jobs, 2U);
}

class ClusterArchives : public testing::Test {
 protected:
  ClusterArchives() {
    spdlog::set_level(spdlog::level::off);
    // Only one simulated cluster may run at a time.
    for (const JobKind kind : {JobKind::forward, JobKind::gradient, JobKind::fit})
      undisturbed(kind);
  }

  /// The objects of one job, or with 0 of all.
  std::vector<std::pair<SimArchive::Objects*, std::string>> objects(JobId id,
                                                                    std::string_view start = "") {
    std::vector<std::pair<SimArchive::Objects*, std::string>> found;
    for (auto& [key, folder] : archive.folders) {
      const JobId of = archive::job_in(key.substr(key.rfind('/') + 1));
      for (const auto& [name, bytes] : folder) {
        if (of != 0 && (id == 0 || id == of) && name.starts_with(start))
          found.emplace_back(&folder, name);
      }
    }
    return found;
  }
  std::uint32_t archived_evaluations(JobId id) {
    std::uint32_t most = 0;
    for (const auto& [folder, name] : objects(id, "progress")) {
      if (name.ends_with(".entry"))
        most = std::max(most, archive::ObjectName::parse(name).value().stamp.rank.evaluations);
    }
    return most;
  }
  /// Leaves a gradient, as job 1, and a fit that has done three evaluations.
  void begin_two_jobs(Fleet& fleet) {
    fleet.finish(fleet.submit(JobKind::gradient, "gradient"));
    fleet.submit(JobKind::fit, "fit");
    ASSERT_TRUE(fleet.world.run_until([&] { return archived_evaluations(2) >= 3; }, 10min));
    EXPECT_EQ(fleet.audit.violation(), "");
  }
  /// As a restore would give it now.
  control::JobRecord archived_record(JobId id) const {
    const std::string key = control::keys::of(control::keys::job, id);
    return control::from_record<control::JobRecord>(
        {key, archive::read_backup(archive, in_turn).records.at(key)});
  }
  void lose_a_fleet() {
    Fleet first(1, archive, 4);
    begin_two_jobs(first);
  }

  SimArchive archive;
};

TEST_F(ClusterArchives, JobsComeBackOnOtherMachines) {
  lose_a_fleet();
  Fleet next(2, archive, 2);
  EXPECT_EQ(next.restore().jobs, 2U);
  Errand& gradient = next.submit(JobKind::gradient, "gradient");
  Errand& fit = next.submit(JobKind::fit, "fit");
  EXPECT_EQ(next.finish(gradient), undisturbed(JobKind::gradient));
  EXPECT_EQ(gradient.status().summary.id, 1U);
  EXPECT_EQ(gradient.status().epoch, 1U);
  EXPECT_EQ(next.finish(fit), undisturbed(JobKind::fit));
  EXPECT_GE(fit.outcome().recoveries.at(0).saved.evaluation, 3);
}

TEST_F(ClusterArchives, StatusWarnsUntilRestoredResultsAreOnTheNodes) {
  lose_a_fleet();
  Fleet next(2, archive, 3);
  next.restore();
  const auto warns = [&] {
    return testing::Value(next.status().warnings,
                          testing::Contains(testing::HasSubstr("only in the archive")));
  };
  const auto has_result = [](SimNode& node) {
    return std::ranges::any_of(node.host.disk().files, [](const auto& file) {
      return file.first.find("precious-1-") != std::string::npos;
    });
  };
  for (int tries = 0; warns(); ++tries) {
    ASSERT_LT(tries, 600);
    next.world.run_for(100ms);
  }
  EXPECT_GE(std::ranges::count_if(next.cluster.nodes(), has_result), 2);
}

TEST_F(ClusterArchives, AFitThatCannotBeUpgradedIsRefusedWithItsIteration) {
  lose_a_fleet();
  Fleet next(2, archive);
  const std::string key = control::keys::of(control::keys::spec, 2);
  auto spec = control::from_record<control::SpecRecord>({key, next.restore().records.at(key)});
  --spec.job.numerics;
  spec.job.problem.model = "plug-in";
  next.cluster.quorum().table.commit({.puts = {control::to_record(key, spec)}});
  next.world.run_for(1min);
  const JobSummary ended = next.ask(jobs::Status{2}).summary;
  EXPECT_EQ(ended.state, JobState::refused);
  EXPECT_THAT(ended.reason, HasSubstr("--preview"));
  EXPECT_THAT(archived_record(2).outputs, testing::Not(IsEmpty()));
}

/// A new leader serves before it has read such a queue's jobs.
TEST_F(ClusterArchives, ALongQueueIsArchivedAndRestoredWhileItIsRead) {
  Workload large = workload_of(JobKind::fit);
  large.job.provenance.keys.append(200'000, ' ');
  const auto submit_all = [&](Fleet& fleet) {
    for (int number = 0; number < 40; ++number) {
      fleet.errands
          .emplace_back(fleet.client, large,
                        jobs::Submit{.token = std::to_string(number), .job = large.job})
          .start();
    }
  };
  {
    Fleet first(1, archive);
    first.world.run_for(5s);
    archive.is_read_only = true;
    submit_all(first);
    first.world.run_for(20s);
    first.cluster.quorum().latency = 100ms;
    first.cluster.kill(*first.cluster.leader());
    archive.is_read_only = false;
    first.catch_up();
  }
  Fleet next(2, archive);
  next.cluster.quorum().latency = 100ms;
  const archive::Backup backup = next.restore();
  EXPECT_EQ(backup.jobs, 40U);
  for (const auto& [key, value] : backup.records) {
    if (!key.starts_with(control::keys::spec)) continue;
    EXPECT_EQ(control::from_record<control::SpecRecord>({key, value}).job.inputs, large.job.inputs);
  }
  next.world.run_for(40s);
  EXPECT_GT(next.status().queues.at(0).running, 0U);
}

TEST_F(ClusterArchives, AnEmptySuccessorTakesNoJobAndChangesNothing) {
  lose_a_fleet();
  const auto before = archive.folders;
  Fleet next(2, archive);
  const Errand& errand = next.submit(JobKind::forward, "new");
  next.world.run_for(3min);
  EXPECT_EQ(errand.status().summary.id, 0U);
  EXPECT_THAT(next.status().warnings, Contains(HasSubstr("records restore --archive")));
  for (const auto& [key, folder] : archive.folders)
    EXPECT_EQ(folder, before.contains(key) ? before.at(key) : SimArchive::Objects());
}

TEST_F(ClusterArchives, AnEmptySuccessorsFirstStatusAsksForTheRestore) {
  lose_a_fleet();
  archive.delay = 500ms;
  Fleet next(2, archive);
  EXPECT_THAT(next.status().warnings, Contains(HasSubstr("records restore --archive")));
}

TEST_F(ClusterArchives, ARestoredFitWaitsForAnArchiveThatFails) {
  lose_a_fleet();
  Fleet next(2, archive);
  next.restore();
  archive.hangs = true;
  Errand& fit = next.submit(JobKind::fit, "fit");
  Errand& gradient = next.submit(JobKind::gradient, "gradient");
  EXPECT_EQ(next.finish(next.submit(JobKind::forward, "new")), undisturbed(JobKind::forward));
  next.world.run_for(5min);
  EXPECT_THAT(fit.status().archive.value().warnings, Contains(HasSubstr("job 2 can't be read")));
  archive.hangs = false;
  EXPECT_EQ(next.finish(gradient), undisturbed(JobKind::gradient));
  EXPECT_EQ(next.finish(fit), undisturbed(JobKind::fit));
  EXPECT_GE(fit.outcome().recoveries.at(0).saved.evaluation, 3);
}

TEST_F(ClusterArchives, ItCatchesUpWhileEveryNodeHasNotice) {
  Fleet fleet(1, archive);
  fleet.world.run_for(5s);
  archive.is_read_only = true;
  const Errand& fit = fleet.submit(JobKind::fit, "fit");
  ASSERT_TRUE(fleet.world.run_until([&] { return fit.status().summary.id != 0; }, 1min));
  for (SimNode& node : fleet.cluster.nodes()) node.node->take_notice([] {});
  fleet.world.run_for(2s);
  archive.is_read_only = false;
  fleet.world.run_for(20s);
  EXPECT_EQ(archive::read_backup(archive, in_turn).jobs, 1U);
}

/// In the archive's place, it finds nothing, an empty folder, or a copy from before it led.
TEST_F(ClusterArchives, ALeaderWithoutTheMountClaimsNothingAndStopsNothing) {
  for (const std::string_view finds : {"nothing", "empty", "copy"}) {
    for (const bool is_new_leader : {false, true}) {
      SCOPED_TRACE(fmt::format("{} {}", finds, is_new_leader));
      SimArchive shared;
      SimArchive own_disk;
      Fleet fleet(1, shared, 4);
      fleet.world.run_for(10s);
      if (finds == "copy") own_disk.folders = shared.folders;
      if (is_new_leader) {
        fleet.cluster.kill(*fleet.cluster.leader());
        fleet.world.run_until([&] { return fleet.cluster.leader() != nullptr; }, 1min);
      } else {
        fleet.world.run_for(1min);
      }
      shared.unmounted[fleet.cluster.leader()->name()] = finds == "nothing" ? nullptr : &own_disk;
      const Errand& fit = fleet.submit(JobKind::fit, "fit");
      ASSERT_TRUE(fleet.world.run_until(
          [&] { return fit.status().archive && !fit.status().archive->has.empty(); }, 1min));
      EXPECT_EQ(archive::read_backup(shared, in_turn).jobs, 1U);
    }
  }
}

TEST_F(ClusterArchives, NodesThatShareAWrongFolderDoNotOutvoteTheArchive) {
  for (const std::size_t blind : {2, 3}) {
    SimArchive shared;
    SimArchive wrong;
    Fleet fleet(1, shared, 5);
    fleet.finish(fleet.submit(JobKind::forward, "first"));
    fleet.catch_up();
    shared.unmounted[fleet.cluster.leader()->name()] = &wrong;
    for (const SimNode& node : fleet.cluster.nodes()) {
      if (shared.unmounted.size() < blind) shared.unmounted[node.name()] = &wrong;
    }
    fleet.lose_all_copies("no file's name");
    fleet.finish(fleet.submit(JobKind::gradient, "second"));
    fleet.catch_up();
    EXPECT_EQ(archive::read_backup(shared, in_turn).jobs, 2U) << blind;
  }
}

TEST_F(ClusterArchives, AWrongFolderCountsForNothingUntilNodesThatSawTheArchiveAreBack) {
  for (const int machines : {4, 5}) {
    SimArchive shared;
    SimArchive wrong;
    Fleet fleet(1, shared, machines);
    fleet.finish(fleet.submit(JobKind::forward, "first"));
    fleet.catch_up();
    for (const NodeName& node : fleet.cluster.quorum().keepers) shared.unmounted[node] = &wrong;
    for (SimNode& node : fleet.cluster.nodes()) fleet.cluster.kill(node);
    for (const bool is_blind : {true, false}) {
      for (SimNode& node : fleet.cluster.nodes()) {
        if (shared.unmounted.contains(node.name()) == is_blind) fleet.cluster.start(node);
      }
      if (is_blind) fleet.finish(fleet.submit(JobKind::gradient, "second"));
      fleet.world.run_for(2min);
      EXPECT_EQ(fleet.has(fleet.errands.back().status().summary.id), is_blind ? "" : "the result");
    }
    EXPECT_EQ(archive::read_backup(shared, in_turn).jobs, 2U);
  }
}

TEST_F(ClusterArchives, TheLastMachineKnowsItAfterRestoringAnOldBackup) {
  Fleet fleet(1, archive, 2);
  fleet.finish(fleet.submit(JobKind::forward, "first"));
  fleet.catch_up();
  const std::vector<Record> backup = fleet.back_up();
  fleet.lose_all_copies("no file's name");
  fleet.world.run_for(2min);
  fleet.set_back(backup);
  fleet.cluster.kill(fleet.cluster.nodes().back());
  fleet.catch_up();
}

TEST_F(ClusterArchives, ARestoreOverOldDisksWaitsForNoDeadNode) {
  Fleet fleet(1, archive, 4);
  fleet.finish(fleet.submit(JobKind::forward, "first"));
  fleet.catch_up();
  const std::vector<Record> snapshot = fleet.back_up();
  fleet.finish(fleet.submit(JobKind::forward, "second"));
  fleet.world.run_for(2min);
  fleet.set_back(snapshot, false);
  std::vector<Record> restored;
  const archive::Backup backup = archive::read_backup(archive, in_turn);
  for (const auto& [key, value] : backup.records) restored.push_back({key, value});
  std::ranges::copy_if(snapshot, std::back_inserter(restored),
                       [](const Record& one) { return one.key.starts_with(control::keys::node); });
  fleet.set_back(restored);
  fleet.cluster.kill(fleet.cluster.nodes().back());
  fleet.world.run_for(2min);
  EXPECT_EQ(fleet.status().archive.value().jobs_behind, 0U);
}

TEST_F(ClusterArchives, OneThatHangsIsNamedWhileOtherNodesStillTry) {
  Fleet fleet(1, archive);
  fleet.finish(fleet.submit(JobKind::forward, "first"));
  fleet.catch_up();
  fleet.world.run_for(5s);
  archive.hangs = true;
  fleet.submit(JobKind::forward, "second");
  fleet.world.run_for(24s);
  EXPECT_THAT(fleet.status().warnings, Contains(HasSubstr("it hangs")));
  EXPECT_EQ(fleet.status().archive.value().jobs_behind, 2U);
  archive.hangs = false;
  fleet.catch_up();
}

TEST_F(ClusterArchives, AnotherClustersFolderOnOneNodeStopsNothing) {
  lose_a_fleet();
  SimArchive shared;
  Fleet fleet(2, shared, 4);
  shared.unmounted[fleet.cluster.nodes().back().name()] = &archive;
  fleet.submit(JobKind::forward, "new");
  fleet.world.run_for(1min);
  EXPECT_EQ(archive::read_backup(shared, in_turn).jobs, 1U);
}

TEST_F(ClusterArchives, AnIdleClusterWarnsOfANodeWithoutItsMount) {
  Fleet fleet(1, archive);
  fleet.finish(fleet.submit(JobKind::forward, "first"));
  fleet.catch_up();
  const NodeName blind = fleet.cluster.nodes().back().name();
  archive.unmounted[blind] = nullptr;
  fleet.world.run_for(70s);
  EXPECT_THAT(fleet.status().warnings, Contains(HasSubstr("do its share. " + blind)));
  archive.unmounted.clear();
  fleet.world.run_for(70s);
  EXPECT_THAT(fleet.status().warnings, IsEmpty());
}

TEST_F(ClusterArchives, AStaleCopyDoesNotOutvoteTheArchive) {
  for (const bool is_of_last_term : {true, false}) {
    SimArchive shared;
    SimArchive copy;
    Fleet fleet(1, shared, 5);
    fleet.finish(fleet.submit(JobKind::forward, "first"));
    fleet.catch_up();
    copy.folders = shared.folders;
    if (!is_of_last_term) fleet.lose_all_copies("no file's name");
    fleet.world.run_for(1min);
    for (const int node : {2, 3, 4}) shared.unmounted[fleet.cluster.nodes()[node].name()] = &copy;
    fleet.lose_all_copies("no file's name");
    fleet.submit(JobKind::forward, "second");
    fleet.world.run_for(3min);
    expect_both_jobs_in(fleet, {&shared, &copy});
    EXPECT_THAT(fleet.status().warnings, Contains(HasSubstr("do all nodes share the folder?")));
  }
}

TEST_F(ClusterArchives, AnOldCopyCountsOnlyOnceNoMachineCanSeeALaterOne) {
  Fleet fleet(1, archive);
  fleet.finish(fleet.submit(JobKind::forward, "first"));
  fleet.catch_up();
  const auto copy = archive.folders;
  fleet.lose_all_copies("no file's name");
  fleet.world.run_for(1min);
  fleet.set_back(fleet.back_up(), false);
  fleet.cluster.kill(fleet.cluster.nodes().back());
  for (auto& [key, objects] : archive.folders)
    objects = copy.contains(key) ? copy.at(key) : SimArchive::Objects();
  fleet.submit(JobKind::forward, "second");
  fleet.world.run_for(2min);
  EXPECT_EQ(archive::read_backup(archive, in_turn).jobs, 2U);
  EXPECT_EQ(fleet.status().archive.value().jobs_behind, 2U);
  EXPECT_EQ(fleet.has(fleet.errands.back().status().summary.id), "");
  EXPECT_THAT(fleet.status().warnings,
              Contains(testing::StartsWith(fleet.cluster.nodes().back().name())));
  fleet.cluster.start(fleet.cluster.nodes().back());
  fleet.catch_up();
  EXPECT_EQ(archive::read_backup(archive, in_turn).jobs, 2U);
}

TEST_F(ClusterArchives, NoCopyPassesForTheArchiveWhileItsLastMountFails) {
  for (const bool is_of_last_term : {true, false}) {
    SCOPED_TRACE(is_of_last_term);
    SimArchive shared;
    SimArchive copy;
    Fleet fleet(1, shared);
    fleet.finish(fleet.submit(JobKind::forward, "first"));
    fleet.catch_up();
    copy.folders = shared.folders;
    if (!is_of_last_term) fleet.lose_all_copies("no file's name");
    fleet.world.run_for(1min);
    fleet.set_back(fleet.back_up(), false);
    for (const int node : {1, 2}) shared.unmounted[fleet.cluster.nodes()[node].name()] = &copy;
    const NodeName sound = fleet.cluster.nodes().front().name();
    shared.unmounted[sound] = nullptr;
    fleet.submit(JobKind::forward, "second");
    fleet.world.run_for(1min);
    EXPECT_EQ(fleet.status().archive.value().jobs_behind, 2U);
    EXPECT_EQ(fleet.has(fleet.errands.back().status().summary.id), "");
    shared.unmounted.erase(sound);
    fleet.world.run_for(1min);
    expect_both_jobs_in(fleet, {&shared, &copy});
    shared.unmounted.clear();
    fleet.world.run_for(2min);
    expect_both_jobs_in(fleet, {&shared});
    EXPECT_THAT(fleet.status().warnings, IsEmpty());
  }
}

TEST_F(ClusterArchives, AStaleCopyIsNotUsedByRecordsThatNameNoHead) {
  SimArchive copy;
  Fleet fleet(1, archive);
  fleet.finish(fleet.submit(JobKind::forward, "first"));
  fleet.catch_up();
  copy.folders = archive.folders;
  fleet.lose_all_copies("no file's name");
  fleet.world.run_for(1min);
  std::vector<Record> records = fleet.back_up();
  std::erase_if(records, [](const Record& one) { return one.key == control::keys::forgotten; });
  fleet.set_back(records, false);
  for (const int node : {1, 2}) archive.unmounted[fleet.cluster.nodes()[node].name()] = &copy;
  fleet.cluster.kill(fleet.cluster.nodes().front());
  fleet.submit(JobKind::forward, "second");
  fleet.world.run_for(2min);
  EXPECT_EQ(fleet.status().archive.value().jobs_behind, 2U);
  fleet.cluster.start(fleet.cluster.nodes().front());
  fleet.catch_up();
  expect_both_jobs_in(fleet, {&archive, &copy});
}

TEST_F(ClusterArchives, ANodeThatNeverHadTheMountDoesNotHoldUpAnEmptiedOne) {
  Fleet fleet(1, archive, 4);
  archive.unmounted[fleet.cluster.nodes().back().name()] = nullptr;
  fleet.finish(fleet.submit(JobKind::forward, "first"));
  fleet.catch_up();
  for (auto& [key, emptied] : archive.folders) emptied.clear();
  fleet.finish(fleet.submit(JobKind::forward, "second"));
  fleet.world.run_for(1min);
  expect_both_jobs_in(fleet, {&archive});
}

/// Nodes restart or stay away, and find the archive, one of two copies, or nothing.
TEST_F(ClusterArchives, WhatItIsSaidToHaveIsInEachNodesFolder) {
  const auto [first, last] = archive_seeds();
  for (std::uint64_t seed = first; seed <= last; ++seed) {
    SCOPED_TRACE(seed);
    std::array<SimArchive, 3> folders;
    Fleet fleet(seed, folders[0], 5);
    fleet.finish(fleet.submit(JobKind::forward, "first"));
    fleet.catch_up();
    folders[1].folders = folders[0].folders;
    fleet.world.run_for(1min);
    folders[2].folders = folders[0].folders;
    // A copy with the latest head can be told from the archive only if some node sees that.
    const bool is_exact = seed % 2 == 1;
    if (!is_exact) fleet.world.run_for(1min);
    Random random(seed);
    std::map<NodeName, const SimArchive*> last_seen;
    for (const SimNode& node : fleet.cluster.nodes()) last_seen[node.name()] = folders.data();
    for (int turn = 0; turn < 5; ++turn) {
      SimNode& away = fleet.cluster.nodes()[random.below(5)];
      fleet.cluster.kill(away);
      folders[0].unmounted.clear();
      bool needs_viewer = is_exact && turn == 0;
      for (auto& [node, seen] : last_seen) {
        const bool is_viewer = node != away.name() && std::exchange(needs_viewer, false);
        const std::size_t finds = is_viewer ? 0 : random.below(4);
        if (finds > 0) folders[0].unmounted[node] = finds < 3 ? &folders.at(finds) : nullptr;
        if (finds < 3 && node != away.name()) seen = &folders.at(finds);
      }
      const auto check = [&] {
        fleet.world.run_for(1min);
        if (fleet.has(fleet.errands.back().status().summary.id).empty()) return;
        for (const auto& [node, seen] : last_seen)
          EXPECT_EQ(archive::read_backup(*seen, in_turn).jobs, fleet.errands.size())
              << turn << node;
      };
      fleet.finish(fleet.submit(JobKind::forward, fmt::format("job{}", turn)));
      check();
      folders[0].unmounted.erase(away.name());
      last_seen[away.name()] = folders.data();
      fleet.cluster.start(away);
      check();
    }
    folders[0].unmounted.clear();
    fleet.world.run_for(2min);
    EXPECT_EQ(fleet.status().archive.value().jobs_behind, 0U);
    EXPECT_EQ(archive::read_backup(folders[0], in_turn).jobs, fleet.errands.size());
    EXPECT_EQ(fleet.audit.violation(), "");
  }
}

TEST_F(ClusterArchives, CachedListingsDoNotStarveASlowWrite) {
  SimArchive cached;
  cached.is_read_only = true;
  Fleet fleet(1, archive);
  fleet.finish(fleet.submit(JobKind::gradient, "first"));
  fleet.catch_up();
  archive.delay = 3s;
  archive.unmounted[fleet.cluster.nodes().back().host.name()] = &cached;
  fleet.submit(JobKind::forward, "second");
  for (int refresh = 0; refresh < 30; ++refresh) {
    cached.folders[archive::cluster_key] = archive.folders[archive::cluster_key];
    cached.folders.insert(archive.folders.begin(), archive.folders.end());
    const auto heads_in = [](SimArchive& one) { return one.list(archive::cluster_key); };
    for (int waited = 0; waited < 60 && heads_in(cached) == heads_in(archive); ++waited)
      fleet.world.run_for(1s);
    fleet.world.run_for(20s);
  }
  EXPECT_THAT(objects(2, "result"), Contains(testing::Pair(testing::_, HasSubstr(".entry"))));
}

TEST_F(ClusterArchives, FoldersThatNoTwoMachinesShareAreNoArchive) {
  std::map<NodeName, SimArchive> own_disks;
  Fleet fleet(1, archive);
  fleet.world.run_for(10s);
  for (const SimNode& node : fleet.cluster.nodes())
    archive.unmounted[node.name()] = &own_disks[node.name()];
  const Errand& fit = fleet.submit(JobKind::fit, "fit");
  EXPECT_FALSE(fleet.world.run_until(
      [&] { return fit.status().archive && !fit.status().archive->has.empty(); }, 2min));
  EXPECT_EQ(fleet.status().archive.value().jobs_behind, 1U);
  EXPECT_THAT(fleet.status().warnings, Contains(HasSubstr("do all nodes share the folder?")));
}

TEST_F(ClusterArchives, TheLastMachineUsesOnlyAFolderThatOthersHadSeen) {
  for (const bool is_mounted : {true, false}) {
    SimArchive shared;
    SimArchive own_disk;
    Fleet fleet(1, shared, 2);
    fleet.world.run_for(10s);
    shared.is_read_only = true;
    fleet.finish(fleet.submit(JobKind::gradient, "gradient"));
    for (SimNode& node : fleet.cluster.nodes()) fleet.cluster.kill(node);
    SimNode& last = fleet.cluster.nodes().front();
    shared.is_read_only = false;
    if (!is_mounted) shared.unmounted[last.name()] = &own_disk;
    fleet.cluster.start(last);
    fleet.world.run_for(2min);
    EXPECT_EQ(fleet.has(1), is_mounted ? "the result" : "");
    EXPECT_EQ(archive::read_backup(shared, in_turn).jobs, is_mounted ? 1U : 0U);
  }
}

TEST_F(ClusterArchives, JobsComeBackWhicheverNodeLacksTheMount) {
  lose_a_fleet();
  const auto sound = archive.folders;
  for (std::size_t blind = 0; blind < 3; ++blind) {
    SimArchive own_disk;
    archive.folders = sound;
    Fleet next(2, archive);
    archive.unmounted = {{next.cluster.nodes()[blind].name(), &own_disk}};
    next.restore();
    Errand& fit = next.submit(JobKind::fit, "fit");
    ASSERT_EQ(next.finish(fit), undisturbed(JobKind::fit)) << blind;
    EXPECT_GE(fit.outcome().recoveries.at(0).saved.evaluation, 3) << blind;
    EXPECT_EQ(next.finish(next.submit(JobKind::gradient, "gradient")),
              undisturbed(JobKind::gradient));
  }
}

TEST_F(ClusterArchives, WhatNoNodeHasIsReadFromIt) {
  Fleet fleet(1, archive, 4);
  begin_two_jobs(fleet);
  fleet.lose_all_copies("");
  EXPECT_EQ(fleet.finish(fleet.errands[1]), undisturbed(JobKind::fit));
  EXPECT_THAT(fleet.errands[1].outcome().recoveries,
              testing::Each(testing::Field(&Recovery::saved,
                                           testing::Field(&Position::evaluation, testing::Ge(3)))));
  fleet.catch_up();
  fleet.lose_all_copies("precious");
  fleet.errands[0].fetch();
  EXPECT_EQ(fleet.finish(fleet.errands[0]), undisturbed(JobKind::gradient));
  // Nobody has asked for the fit's result.
  fleet.world.run_for(1min);
  EXPECT_EQ(fleet.audit.untidiness(false), "");
}

TEST_F(ClusterArchives, AFitGoesBackToAnEarlierIterationWhileItsHoldersAreAway) {
  Fleet fleet(1, archive, 4);
  begin_two_jobs(fleet);
  Errand& fit = fleet.errands[1];
  archive.is_read_only = true;
  const auto archived = static_cast<int>(archived_evaluations(2));
  ASSERT_TRUE(fleet.world.run_until(
      [&] { return fit.status().standing.saved.value_or(Position()).evaluation > archived; },
      10min));
  fleet.lose_all_copies("precious");
  fleet.cluster.destroy(fleet.cluster.nodes().back());
  EXPECT_EQ(fleet.finish(fit), undisturbed(JobKind::fit));
  const auto taken =
      std::ranges::find(fit.outcome().recoveries, "it went on from its archive", &Recovery::cause);
  ASSERT_NE(taken, fit.outcome().recoveries.end());
  EXPECT_EQ(taken->saved.evaluation, archived);
}

TEST_F(ClusterArchives, OneThatFailsStopsNoJobAndCatchesUp) {
  Fleet fleet(1, archive);
  fleet.finish(fleet.submit(JobKind::forward, "first"));
  for (const std::string fault : {"hangs", "read-only", "full"}) {
    fleet.catch_up();
    archive.hangs = fault == "hangs";
    archive.is_read_only = fault == "read-only";
    archive.capacity = fault == "full" ? 0 : UINT64_MAX;
    EXPECT_EQ(fleet.finish(fleet.submit(JobKind::gradient, fault)), undisturbed(JobKind::gradient));
    fleet.world.run_for(1min);
    const ClusterStatus status = fleet.status();
    EXPECT_THAT(status.warnings, Contains(HasSubstr(fault)));
    EXPECT_EQ(status.archive.value().jobs_behind, archive.hangs ? 2U : 1U);
    EXPECT_GE(status.archive.value().seconds_behind, 60);
    archive.hangs = archive.is_read_only = false;
    archive.capacity = UINT64_MAX;
  }
  fleet.catch_up();
  EXPECT_THAT(fleet.status().warnings, IsEmpty());
  EXPECT_EQ(archive::read_backup(archive, in_turn).jobs, 4U);
}

TEST_F(ClusterArchives, AResultFollowsItsInputsUnlessThoseAreLost) {
  for (const bool are_lost : {false, true}) {
    archive.folders.clear();
    Fleet fleet(1, archive, 4);
    fleet.world.run_for(5s);
    archive.is_read_only = true;
    fleet.finish(fleet.submit(JobKind::gradient, "gradient"));
    archive.is_read_only = false;
    if (are_lost) fleet.lose_all_copies("input");
    const auto has = [&](const char* stage) {
      return std::ranges::any_of(objects(1, stage),
                                 [](const auto& one) { return one.second.ends_with("entry"); });
    };
    fleet.world.run_until([&] { return !objects(1).empty(); }, 10min);
    fleet.cluster.kill(fleet.cluster.nodes().back());
    EXPECT_TRUE(fleet.world.run_until([&] { return has("result"); }, 10min));
    EXPECT_EQ(has("inputs"), !are_lost);
  }
}

TEST_F(ClusterArchives, RemovingAJobFreesItEvenIfTheArchiveIsFull) {
  Fleet fleet(1, archive);
  begin_two_jobs(fleet);
  archive.capacity = 0;
  fleet.errands[0].change(Action::remove);
  EXPECT_TRUE(fleet.world.run_until([&] { return objects(1).empty(); }, 10s));
  EXPECT_FALSE(objects(2).empty());
}

TEST_F(ClusterArchives, WhatGoesMissingThereIsWrittenAgain) {
  Fleet fleet(1, archive);
  fleet.finish(fleet.submit(JobKind::gradient, "gradient"));
  fleet.catch_up();
  const std::size_t whole = objects(1, "result").size();
  const auto [folder, name] = objects(1, "result").front();
  folder->erase(name);
  fleet.world.run_for(2min);
  EXPECT_EQ(objects(1, "result").size(), whole);
  for (auto& [key, emptied] : archive.folders) emptied.clear();
  fleet.world.run_for(1min);
  const archive::Backup backup = archive::read_backup(archive, in_turn);
  EXPECT_EQ(backup.jobs, 1U);
  EXPECT_THAT(backup.warnings, IsEmpty());
}

TEST_F(ClusterArchives, DamagedPacksAreWrittenAgainBeforeTheyAreNeeded) {
  const auto damage = [&](std::string_view stage, bool cuts) {
    const auto [folder, name] = objects(1, stage).front();
    ASSERT_TRUE(name.ends_with(".pack"));
    std::string bytes(folder->at(name).view());
    cuts ? bytes.pop_back() : void(bytes.back() ^= 1);
    folder->at(name) = Bytes::copy(bytes);
  };
  {
    Fleet fleet(1, archive);
    fleet.finish(fleet.submit(JobKind::gradient, "gradient"));
    fleet.catch_up();
    const std::size_t whole = objects(1).size();
    damage("inputs", true);
    damage("result", false);
    archive.is_read_only = true;
    fleet.world.run_for(3min);
    EXPECT_EQ(fleet.status().archive.value().jobs_behind, 1U);
    archive.is_read_only = false;
    fleet.catch_up();
    EXPECT_EQ(objects(1).size(), whole);
    fleet.world.run_for(1min);
    damage("result", true);
    fleet.cluster.kill(*fleet.cluster.leader());
    fleet.world.run_for(3min);
  }
  Fleet next(2, archive);
  EXPECT_THAT(next.restore().warnings, IsEmpty());
  EXPECT_EQ(next.finish(next.submit(JobKind::gradient, "gradient")),
            undisturbed(JobKind::gradient));
  next.world.run_for(3min);
  EXPECT_EQ(next.status().archive.value().jobs_behind, 0U);
}

TEST_F(ClusterArchives, ACancelledJobsInputsAreNotReadBack) {
  Fleet fleet(1, archive);
  begin_two_jobs(fleet);
  fleet.errands[1].change(Action::cancel);
  const auto [folder, name] = objects(2, "inputs").front();
  folder->at(name) = {};
  fleet.world.run_for(3min);
  EXPECT_EQ(fleet.status().archive.value().jobs_behind, 0U);
}

TEST_F(ClusterArchives, ADamagedEntryStaysUntilItIsReplaced) {
  lose_a_fleet();
  const auto before = objects(1);
  const auto [folder, name] = objects(1, "result").front();
  folder->at(name) = {};
  Fleet next(2, archive);
  next.restore();
  next.world.run_for(5min);
  EXPECT_THAT(objects(1), testing::IsSupersetOf(before));
}

TEST_F(ClusterArchives, ItIsBehindUntilARemovedJobCannotComeBack) {
  Fleet fleet(1, archive);
  fleet.finish(fleet.submit(JobKind::gradient, "gradient"));
  fleet.catch_up();
  archive.is_read_only = true;
  fleet.errands[0].change(Action::remove);
  fleet.world.run_for(1min);
  EXPECT_EQ(fleet.status().archive.value().jobs_behind, 1U);
  EXPECT_GE(fleet.status().archive.value().seconds_behind, 50);
  archive.is_read_only = false;
  fleet.catch_up();
  EXPECT_EQ(archive::read_backup(archive, in_turn).jobs, 0U);
}

TEST_F(ClusterArchives, ANewLeaderWritesNoJobAgain) {
  Fleet fleet(1, archive);
  fleet.finish(fleet.submit(JobKind::gradient, "gradient"));
  fleet.catch_up();
  const auto before = objects(1);
  fleet.cluster.kill(*fleet.cluster.leader());
  fleet.world.run_for(3min);
  fleet.catch_up();
  EXPECT_EQ(objects(1), before);
}

TEST_F(ClusterArchives, AClusterLeavesAloneWhatALaterOneHasTakenOver) {
  Fleet fleet(1, archive);
  begin_two_jobs(fleet);
  archive::HeadName later = archive::heads_among(archive.list(archive::cluster_key)).front();
  later.term += 1'000'000;
  archive.folders[archive::cluster_key][later.text()];
  const auto before = objects(1);
  fleet.errands[0].change(Action::remove);
  EXPECT_EQ(fleet.finish(fleet.errands[1]), undisturbed(JobKind::fit));
  fleet.world.run_for(1min);
  EXPECT_EQ(objects(1), before);
  EXPECT_THAT(objects(2, "result"), IsEmpty());
  EXPECT_THAT(fleet.status().warnings, Contains(HasSubstr("later records")));
  EXPECT_EQ(fleet.status().jobs.at(0).archive.value().has, "");
}

TEST_F(ClusterArchives, AHigherTermDoesNotTakeItFromARestoredClusterThatHasHadJobs) {
  Fleet fleet(1, archive);
  fleet.finish(fleet.submit(JobKind::gradient, "gradient"));
  fleet.world.run_for(10s);
  fleet.cluster.kill(*fleet.cluster.leader());
  archive::Head restored = archive::latest_head(archive).value();
  restored.forgotten.ranges = {{1, 100'000'000}};
  restored.kept.append(restored.last_id = 100'000'001);
  std::string object;
  for (const Bytes& part : archive::to_object(restored)) object += part.view();
  SimArchive::Objects& heads = archive.folders[archive::cluster_key];
  heads.rbegin()->second = Bytes::copy(object);
  const SimArchive::Objects before = heads;
  fleet.world.run_for(1min);
  EXPECT_EQ(fleet.finish(fleet.submit(JobKind::forward, "new")), undisturbed(JobKind::forward));
  EXPECT_EQ(heads, before);
  EXPECT_EQ(fleet.status().archive.value().jobs_behind, 2U);
}

TEST_F(ClusterArchives, AFitThatABackupRevivesComesBackUnfinished) {
  for (const bool is_known : {true, false}) {
    archive.folders.clear();
    {
      Fleet fleet(1, archive);
      begin_two_jobs(fleet);
      const std::vector<Record> running = fleet.back_up();
      fleet.ask(jobs::ChangeJob{2, Action::cancel});
      fleet.catch_up();
      fleet.set_back(running, is_known);
      ASSERT_TRUE(fleet.world.run_until([&] { return archived_evaluations(2) >= 4; }, 10min));
    }
    Fleet next(2, archive);
    next.restore();
    EXPECT_EQ(next.finish(next.submit(JobKind::fit, "fit")), undisturbed(JobKind::fit));
    EXPECT_GE(next.errands.back().outcome().recoveries.back().saved.evaluation, 4);
  }
}

TEST_F(ClusterArchives, ARestoreGivesThePresentEndAndNoOtherEndFreesAResult) {
  for (const bool is_known : {true, false}) {
    archive.folders.clear();
    Fleet fleet(1, archive);
    begin_two_jobs(fleet);
    const std::vector<Record> running = fleet.back_up();
    fleet.finish(fleet.errands[1]);
    fleet.catch_up();
    const std::vector<Record> done = fleet.back_up();
    const auto result = objects(2, "result");
    fleet.set_back(running);
    fleet.ask(jobs::ChangeJob{2, Action::cancel});
    fleet.catch_up();
    fleet.world.run_for(10s);
    EXPECT_EQ(archived_record(2).summary.state, JobState::cancelled);
    EXPECT_THAT(objects(2, "result"), testing::IsSupersetOf(result));
    fleet.set_back(done, is_known);
    fleet.catch_up();
    EXPECT_EQ(archived_record(2).summary.state, JobState::done);
  }
}

TEST_F(ClusterArchives, OnlyAJobsOwnRemovalFreesItsFolder) {
  for (const bool is_removed_unseen : {false, true}) {
    archive.folders.clear();
    Fleet fleet(1, archive);
    fleet.finish(fleet.submit(JobKind::gradient, "gradient"));
    fleet.catch_up();
    fleet.world.run_for(10s);
    const auto before = objects(1);
    // Old disks have given its id to another job, while they had no archive.
    std::vector<Record> records = fleet.back_up();
    const auto job =
        std::ranges::find(records, control::keys::of(control::keys::job, 1), &Record::key);
    auto other = control::from_record<control::JobRecord>(*job);
    other.token = "other";
    is_removed_unseen ? void(records.erase(job)) : void(*job = control::to_record(job->key, other));
    fleet.set_back(records, false);
    fleet.world.run_for(1min);
    if (!is_removed_unseen) fleet.ask(jobs::ChangeJob{1, Action::remove});
    for (int leaders = 0; leaders < 2; ++leaders) {
      fleet.set_back(fleet.back_up(), false);
      fleet.world.run_for(2min);
    }
    EXPECT_EQ(objects(1), before);
    const archive::Head head = archive::latest_head(archive).value();
    EXPECT_EQ(head.forgotten.contains(1), is_removed_unseen);
    EXPECT_EQ(fleet.status().warnings.size(), is_removed_unseen ? 0U : 1U);
  }
}

TEST_F(ClusterArchives, AnIdThatAnEarlierReleaseGaveAgainKeepsItsLastJob) {
  {
    Fleet fleet(1, archive);
    fleet.world.run_for(10s);
    const std::vector<Record> before_any_job = fleet.back_up();
    fleet.finish(fleet.submit(JobKind::gradient, "first"));
    fleet.catch_up();
    fleet.world.run_for(10s);
    // Old disks start without their archive, and get it back later.
    const auto with_the_first = std::exchange(archive.folders, {});
    fleet.notes_restarts = false;
    fleet.set_back(before_any_job, false);
    fleet.finish(fleet.submit(JobKind::forward, "last"));
    archive.folders = with_the_first;
    ASSERT_EQ(archived_record(1).token, "first");
    fleet.notes_restarts = true;
    fleet.set_back(fleet.back_up(), false);
    fleet.world.run_for(1min);
    fleet.catch_up();
  }
  EXPECT_EQ(archived_record(1).token, "last");
  Fleet next(2, archive);
  EXPECT_TRUE(next.restore().records.contains(control::keys::of(control::keys::result, 1)));
  EXPECT_EQ(next.finish(next.submit(JobKind::forward, "last")), undisturbed(JobKind::forward));
  EXPECT_EQ(next.status().jobs.size(), 1U);
}

TEST_F(ClusterArchives, AFirstHeadIsNoProofOfARemoval) {
  Fleet fleet(1, archive);
  fleet.finish(fleet.submit(JobKind::gradient, "gradient"));
  fleet.catch_up();
  fleet.world.run_for(10s);
  const auto before = objects(1);
  std::vector<Record> records = fleet.back_up();
  records.erase(std::ranges::find(records, control::keys::of(control::keys::job, 1), &Record::key));
  fleet.set_back(records, false);
  archive.folders[archive::cluster_key].clear();
  archive.changed = [this] { archive.hangs = true; };
  ASSERT_TRUE(fleet.world.run_until([this] { return archive.hangs; }, 1min));
  fleet.lose_all_copies("no file's name");
  archive.changed = [] {};
  archive.hangs = false;
  fleet.world.run_for(2min);
  EXPECT_EQ(objects(1), before);
}

TEST_F(ClusterArchives, ALaterLeaderFreesWhatWasRemovedWhileItHung) {
  Fleet fleet(1, archive);
  fleet.finish(fleet.submit(JobKind::gradient, "first"));
  fleet.finish(fleet.submit(JobKind::gradient, "second"));
  fleet.catch_up();
  archive.hangs = true;
  for (const JobId id : {1, 2}) {
    fleet.ask(jobs::ChangeJob{id, Action::remove});
    fleet.set_back(fleet.back_up(), false);
  }
  archive.hangs = false;
  fleet.world.run_for(2min);
  EXPECT_THAT(objects(0), IsEmpty());
  EXPECT_THAT(fleet.cluster.quorum().table.load(control::keys::removal), IsEmpty());
}

TEST_F(ClusterArchives, AnEntryThatLandsLateDoesNotCountOnPacksThatAreBeingRemoved) {
  Fleet fleet(1, archive);
  SimArchive::Objects late;
  archive.changed = [&] {
    for (const auto& [folder, name] : objects(1, "result")) {
      if (!name.ends_with(".entry") || archive.held_removals) continue;
      late.insert(folder->extract(name));
      archive.held_removals.emplace();
    }
  };
  fleet.submit(JobKind::gradient, "gradient");
  ASSERT_TRUE(fleet.world.run_until([&] { return !late.empty(); }, 10min));
  fleet.world.run_for(200ms);
  objects(1, "result").front().first->merge(late);
  fleet.catch_up();
  archive.changed = [] {};
  for (const Callback& removal : archive.held_removals.value()) removal();
  EXPECT_EQ(archived_record(1).summary.state, JobState::done);
}

TEST_F(ClusterArchives, AResultThatLacksAPackDoesNotStandInForIterations) {
  {
    Fleet fleet(1, archive);
    fleet.finish(fleet.submit(JobKind::fit, "fit"));
    fleet.catch_up();
  }
  for (const auto& [folder, name] : objects(1)) {
    if (name.starts_with("progress") || (name.starts_with("result") && name.ends_with(".pack")))
      folder->erase(name);
  }
  Fleet next(2, archive);
  next.restore();
  EXPECT_TRUE(next.world.run_until([&] { return archived_evaluations(1) > 0; }, 10min));
}

/// Jobs are stopped and cancelled, and the records go back and forth between backups.
TEST_F(ClusterArchives, OnceItHasCaughtUpARestoreGivesThePresentRecords) {
  const auto [first, last] = archive_seeds();
  for (std::uint64_t seed = first; seed <= last && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Random random(seed);
    archive.folders.clear();
    Fleet fleet(mix(seed), archive);
    fleet.submit(JobKind::fit, "fit");
    fleet.submit(JobKind::fit, "other");
    fleet.world.run_for(5s);
    std::vector<std::vector<Record>> backups{fleet.back_up()};
    for (int step = 0; step < 10; ++step) {
      archive.failing = random.one_of(std::array{0.0, 0.05});
      const auto id = static_cast<JobId>(random.between(1, 2));
      if (random.chance(0.5)) {
        fleet.ask(jobs::ChangeJob{id, random.chance(0.5) ? Action::stop : Action::cancel});
      } else {
        backups.push_back(fleet.back_up());
        fleet.set_back(backups[random.below(backups.size())]);
      }
      fleet.world.run_for(random.up_to(random.chance(0.5) ? 2s : 20s));
      if (random.chance(0.5)) continue;
      archive.failing = 0;
      fleet.catch_up();
      for (const Record& record : fleet.cluster.quorum().table.load(control::keys::job)) {
        const auto present = control::from_record<control::JobRecord>(record);
        const control::JobRecord archived = archived_record(present.summary.id);
        const JobState state = present.summary.state;
        if (fleet.status().archive.value().jobs_behind > 0) break;  // It has just ended.
        EXPECT_EQ(archived.summary.state, has_ended(state) ? state : JobState::queued);
        EXPECT_EQ(archived.outputs, present.outputs);
        EXPECT_TRUE(has_ended(state) || archived.stop == present.stop);
      }
    }
  }
}

TEST_F(ClusterArchives, OnlyARestoreThatKnewOfAResultTakesItBack) {
  Fleet fleet(1, archive);
  begin_two_jobs(fleet);
  const std::vector<Record> running = fleet.back_up();
  fleet.finish(fleet.errands[1]);
  fleet.catch_up();
  const std::vector<Record> done = fleet.back_up();
  for (const bool is_a_restore : {false, true}) {
    fleet.set_back(running, is_a_restore);
    fleet.catch_up();
    EXPECT_EQ(fleet.has(2), "an earlier result");
    EXPECT_EQ(archived_record(2).summary.state, JobState::done);
  }
  fleet.set_back(done);
  fleet.set_back(running);
  fleet.catch_up();
  EXPECT_EQ(archived_record(2).summary.state, JobState::queued);
}

TEST_F(ClusterArchives, TheArraysOfAJobThatIsNotDoneComeBackUnasked) {
  Fleet fleet(1, archive);
  fleet.submit(JobKind::fit, "fit");
  fleet.world.run_for(5s);
  fleet.set_back(fleet.back_up());  // So that it keeps its inputs.
  fleet.ask(jobs::ChangeJob{1, Action::cancel});
  fleet.catch_up();
  fleet.lose_all_copies("");
  fleet.world.run_for(1min);
  EXPECT_THAT(fleet.cluster.nodes().front().host.disk().files,
              Contains(testing::Key(HasSubstr("input"))));
}

TEST_F(ClusterArchives, ANewJobGoesAheadOfThoseThatAreOnlyCompared) {
  Fleet fleet(1, archive);
  for (int job = 0; job < 40; ++job)
    fleet.finish(fleet.submit(JobKind::forward, std::to_string(job)));
  fleet.catch_up();
  fleet.world.run_for(10s);
  archive.delay = 500ms;
  fleet.set_back(fleet.back_up());
  const Errand& errand = fleet.submit(JobKind::forward, "new");
  const auto is_being_written = [&] {
    const JobId id = errand.status().summary.id;
    return id != 0 && !objects(id).empty();
  };
  ASSERT_TRUE(fleet.world.run_until(is_being_written, 10min));
  EXPECT_GT(fleet.status().archive.value().jobs_behind, 10U);
}

TEST_F(ClusterArchives, AStoppedFitIsBehindUntilItWouldComeBackStopped) {
  Fleet fleet(1, archive);
  begin_two_jobs(fleet);
  fleet.catch_up();
  fleet.ask(jobs::ChangeJob{2, Action::stop});
  fleet.catch_up();
  EXPECT_EQ(archived_record(2).summary.state, JobState::queued);
  EXPECT_TRUE(archived_record(2).stop);
}

TEST_F(ClusterArchives, AStoppedFitWhoseEndIsDamagedDoesNotRunAgain) {
  Fleet fleet(1, archive);
  begin_two_jobs(fleet);
  fleet.ask(jobs::ChangeJob{2, Action::stop});
  fleet.finish(fleet.errands[1]);
  fleet.catch_up();
  ASSERT_EQ(fleet.has(2), "the result");
  const control::JobRecord ended = archived_record(2);
  for (const auto& [folder, name] : objects(2, "result")) {
    if (name.ends_with(".entry")) folder->at(name) = {};
  }
  EXPECT_EQ(archived_record(2).summary.state, JobState::done);
  EXPECT_EQ(archived_record(2).outputs, ended.outputs);
}

TEST_F(ClusterArchives, AStoppedFitsInputsComeBackFromTheEntryOfItsRun) {
  {
    Fleet fleet(1, archive);
    begin_two_jobs(fleet);
    SimArchive::Objects running;
    for (const auto& [folder, name] : objects(2, "inputs")) running[name] = folder->at(name);
    ASSERT_FALSE(running.empty());
    fleet.ask(jobs::ChangeJob{2, Action::stop});
    fleet.finish(fleet.errands[1]);
    fleet.catch_up();
    for (const auto& [folder, name] : objects(2, "inputs")) folder->erase(name);
    objects(2).at(0).first->merge(running);
  }
  Fleet next(2, archive);
  next.restore();
  next.world.run_for(1min);
  next.catch_up();
  EXPECT_EQ(next.has(2), "the result");
}

TEST_F(ClusterArchives, TheInputsOfAJobThatHadEndedBringItBack) {
  {
    Fleet fleet(1, archive);
    fleet.world.run_for(5s);
    archive.is_read_only = true;
    fleet.finish(fleet.submit(JobKind::gradient, "gradient"));
    archive.is_read_only = false;
    fleet.world.run_until([&] { return !objects(1, "result").empty(); }, 10min);
    archive.is_read_only = true;
    ASSERT_EQ(fleet.has(1), "the inputs");
  }
  archive.is_read_only = false;
  Fleet next(2, archive);
  ASSERT_EQ(next.restore().jobs, 1U);
  EXPECT_EQ(next.finish(next.submit(JobKind::gradient, "gradient")),
            undisturbed(JobKind::gradient));
  EXPECT_EQ(next.errands.back().status().summary.id, 1U);
}

TEST_F(ClusterArchives, NoIterationIsShownWhosePacksAreDamaged) {
  Fleet fleet(1, archive);
  begin_two_jobs(fleet);
  archive.is_read_only = true;
  fleet.world.run_for(1s);
  for (const auto& [folder, name] : objects(2, "progress")) {
    if (name.ends_with(".pack")) folder->at(name) = {};
  }
  fleet.cluster.kill(*fleet.cluster.leader());
  fleet.world.run_for(20s);
  EXPECT_EQ(fleet.has(2), "the inputs");
  archive.is_read_only = false;
  fleet.catch_up();
  EXPECT_TRUE(std::ranges::any_of(objects(2, "progress"), [](const auto& one) {
    return one.second.ends_with(".pack") && !one.first->at(one.second).empty();
  }));
}

TEST_F(ClusterArchives, NothingThatIsDamagedIsUsed) {
  lose_a_fleet();
  const auto sound = archive.folders;
  int objects = 0;
  for (const auto& [key, folder] : sound) {
    for (const auto& [name, object] : folder) {
      if (!sweeps_are_whole && objects++ % 5 != 0) continue;
      SCOPED_TRACE(fmt::format("{}/{}", key, name));
      archive.folders = sound;
      std::string bytes(object.view());
      for (std::size_t i = 0; i < bytes.size(); i += 16) bytes[i] ^= 1;
      archive.folders[key][name] = Bytes::copy(bytes);
      Fleet next(2, archive);
      const archive::Backup backup = next.restore();
      next.world.run_for(20s);
      for (SimNode& node : next.cluster.nodes()) {
        for (const auto& [file, contents] : node.host.disk().files) {
          const PieceId id = store::FileName::parse(file).value().id;
          const Bytes piece = store::from_file(id, contents).value().joined();
          EXPECT_TRUE(!id.is_input() || input_piece("ann", content_hash(piece)) == id);
        }
      }
      // Only the inputs, and a result's packs, have no stand-in.
      if (name.starts_with("inputs") || (name.starts_with("result") && name.ends_with("pack")))
        continue;
      EXPECT_EQ(backup.jobs, 2U);
      EXPECT_EQ(next.finish(next.submit(JobKind::gradient, "gradient")),
                undisturbed(JobKind::gradient));
      EXPECT_EQ(next.finish(next.submit(JobKind::fit, "fit")), undisturbed(JobKind::fit));
      EXPECT_GE(next.errands.back().outcome().recoveries.at(0).saved.evaluation, 1);
    }
  }
}

/// Fleets are lost one after another, in storms, at any moment.
TEST_F(ClusterArchives, NothingThatItWasSaidToHaveIsLostAndNoIdRecurs) {
  const std::array kinds{JobKind::forward, JobKind::gradient, JobKind::fit};
  const auto [first, last] = archive_seeds();
  for (std::uint64_t seed = first; seed <= last && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Random random(seed);
    archive.folders.clear();
    std::map<std::string, JobKind> jobs;
    std::map<JobId, std::string> tokens;
    std::map<JobId, std::string> promised;
    for (int left = random.between(2, 4); left-- > 0;) {
      Fleet fleet(mix(seed) + left, archive, random.between(1, 6));
      if (!archive::heads_among(archive.list(archive::cluster_key)).empty()) {
        const archive::Backup backup = fleet.restore();
        for (const auto& [id, has] : promised) {
          const char* record = has == "the result" ? control::keys::result : control::keys::job;
          EXPECT_TRUE(backup.records.contains(control::keys::of(record, id))) << id << ' ' << has;
        }
      }
      archive.failing = random.one_of(std::array{0.0, 0.02, 0.1});
      archive.late = random.one_of(std::array{0.0, 0.0, 0.02});
      for (int more = random.between(1, 2); more > 0; --more)
        jobs.emplace(fmt::format("job-{}", jobs.size()), random.one_of(kinds));
      for (const auto& [token, kind] : jobs) fleet.submit(kind, token);
      Faults faults(fleet.cluster, fleet.audit);
      if (random.chance(0.7)) faults.start(5s, Faults::Harm::wide);
      const auto note = [&] {
        for (const Errand& errand : fleet.errands) {
          const JobSummary& job = errand.status().summary;
          if (job.id == 0) continue;
          EXPECT_EQ(tokens.emplace(job.id, job.queue).first->second, job.queue);
          const std::string& has = errand.status().archive.value().has;
          if (!has.empty() && promised[job.id] != "the result") promised[job.id] = has;
        }
        return HasFailure();
      };
      fleet.world.run_until(note, random.up_to(90s));
      if (left > 0) continue;
      faults.heal();
      archive.failing = archive.late = 0;
      for (Errand& errand : fleet.errands) {
        const Fingerprint got = fleet.finish(errand);
        EXPECT_EQ(got, undisturbed(errand.status().summary.kind));
      }
      note();
      fleet.catch_up();
      fleet.world.run_for(1min);  // For what takes effect late.
      for (Errand& errand : fleet.errands) errand.change(Action::remove);
      fleet.world.run_for(1min);
      for (const Errand& errand : fleet.errands)
        EXPECT_THAT(objects(errand.status().summary.id), IsEmpty());
    }
  }
}

TEST_F(ClusterArchives, StormsBreakNoPromise) {
  for (std::uint64_t seed = 0; seed < swept(12); ++seed)
    EXPECT_EQ(simulate({.seed = seed, .archive = true}).violation, "") << "seed " << seed;
}

}  // namespace
}  // namespace adhex::sim
