// Jobs outlive whole simulated clusters, through an archive that fails. ADHEX_ARCHIVE_SEEDS=0-999
// gives the stories other seeds.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "archive/catalogue.hpp"
#include "archive/entry.hpp"
#include "base/planted.hpp"
#include "halo/exchange.hpp"
#include "saves/checkpoint_plan.hpp"
#include "saves/job_state.hpp"
#include "sim/faults.hpp"
#include "sim/sim_archive.hpp"
#include "sim/sim_client.hpp"
#include "support/sweeps.hpp"
#include "sweep/item.hpp"
#include "sweep/observer.hpp"

namespace adhex::sim {
namespace {

using namespace std::chrono_literals;
using archive::Rank;
using archive::Stamp;
using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

/// One command's run of a job, on a cluster of its own.
struct Sitting {
  struct Plan {
    int machines = 3;
    double seconds = 30;  ///< That the whole job takes on one of them.
    Duration period = 1s;
    Resources resources;
    int most_threads = 1;
    std::string earlier_key;
  };
  Sitting(std::uint64_t seed, const Workload& workload, SimArchive* archive, const Plan& plan)
      : world(seed),
        cluster(world, {.machines = plan.machines,
                        .most_threads = plan.most_threads,
                        .slowness = plan.seconds / estimated_seconds(workload.job),
                        .archive = archive}),
        errand(client, workload, submission(workload, archive, plan)) {
    spdlog::set_level(spdlog::level::off);
    errand.start();
    observer = std::exchange(sweep::round_observer(), {});
  }
  ~Sitting() { EXPECT_EQ(audit.violation(), ""); }
  Sitting(const Sitting&) = delete;
  Sitting& operator=(const Sitting&) = delete;

  static jobs::Submit submission(const Workload& workload, SimArchive* archive, const Plan& plan) {
    jobs::Submit submit{.token = "job", .job = workload.job};
    submit.job.resources = plan.resources;
    if (archive != nullptr) submit.tie.archive = {"/archive", plan.period, plan.earlier_key};
    return submit;
  }

  /// Several clusters live at once, and each one's audit must see only its own blocks.
  bool run_world(const std::function<bool()>& condition, Duration limit) {
    sweep::round_observer() = observer;
    const bool holds = world.run_until(condition, limit);
    sweep::round_observer() = {};
    return holds;
  }
  void run_for(Duration time) {
    run_world([] { return false; }, time);
  }
  bool run_until(const std::function<bool()>& condition) {
    while (!condition() && !errand.status().released && world.now() < 1h) run_for(20ms);
    return condition();
  }
  Fingerprint finish() {
    EXPECT_TRUE(run_world([&] { return errand.finished(); }, 1h));
    return errand.fingerprint();
  }
  const JobSummary& park() {
    while (!errand.status().released) {
      errand.change(jobs::ChangeJob::Action::park);
      run_for(500ms);
    }
    return errand.status().summary;
  }
  ArchiveNews news() const { return errand.status().archive.value_or(ArchiveNews()); }

  World world;
  SimCluster cluster;
  Audit audit{cluster};
  SimClient client{cluster, audit, {"operator", true}};
  Errand errand;
  std::function<void(const sweep::ComputedRound&)> observer;
};

/// The job's recoveries, but for the moves between two evaluations that a fit made before any
/// other. Simulated tasks take random times, so a first sitting may make one, which the archive
/// passes on.
std::vector<Recovery> recoveries_of(const Sitting& sitting) {
  std::vector<Recovery> all = sitting.errand.outcome().recoveries;
  const auto is_move = [](const Recovery& recovery) {
    return recovery.cause.ends_with("placed by the last evaluation");
  };
  all.erase(all.begin(), std::ranges::find_if_not(all, is_move));
  return all;
}

Workload first_workload(JobKind kind) {
  for (std::uint64_t seed = 0;; ++seed) {
    Workload workload = small_workload(seed);
    if (workload.job.kind == kind && workload.job.problem.blocks.size() >= 4) return workload;
  }
}

/// Takes no writer's word: it reads each entry, and each of its pieces.
class Inspector {
 public:
  Inspector(SimArchive& archive, const Job& job)
      : key_(archive::key_of(job)), objects_(archive.folders[key_]) {}

  archive::Catalogue catalogue() const {
    std::vector<std::string> names;
    for (const auto& [name, bytes] : objects_) names.push_back(name);
    return {names, {}};
  }
  /// Of the furthest entry that is whole.
  Rank furthest() const {
    for (const Stamp& stamp : catalogue().entries()) {
      if (is_whole(stamp)) return stamp.rank;
    }
    return {};
  }
  archive::Entry entry(const Stamp& stamp) const {
    return std::get<archive::Entry>(
        archive::from_object(objects_.at(stamp.entry_name()), key_, stamp));
  }
  /// The bytes of the piece, or nothing.
  Bytes piece(const archive::PackedItem& item, std::size_t block) const {
    const archive::Extent& at = item.pieces.at(block);
    const auto pack = objects_.find(item.stamp.pack_name(at.packer, at.part));
    return pack == objects_.end() ? Bytes() : pack->second.slice(at.first, at.size);
  }
  SimArchive::Objects& objects() { return objects_; }

 private:
  bool is_whole(const Stamp& stamp) const {
    for (const archive::PackedItem& item : entry(stamp).items) {
      for (std::size_t block = 0; block < item.pieces.size(); ++block) {
        if (checksum(piece(item, block).view()) != item.pieces[block].sum) return false;
      }
    }
    return true;
  }

  std::string key_;
  SimArchive::Objects& objects_;
};

class Archives : public testing::Test {
 protected:
  explicit Archives(JobKind kind = JobKind::fit) : workload(first_workload(kind)) {}

  Sitting sit(const Sitting::Plan& plan = {}) { return {++seed, workload, &archive, plan}; }
  /// Runs a cluster until the archive has come this far, and then destroys it.
  void run_to(const Rank& rank, const Sitting::Plan& plan = {}) {
    Sitting sitting = sit(plan);
    ASSERT_TRUE(sitting.run_until([&] { return inspector.furthest() >= rank; }));
  }
  static Rank after(std::uint32_t evaluations) { return {Rank::Stage::progress, evaluations}; }

  const Workload workload;
  const Fingerprint undisturbed = Sitting(0, workload, nullptr, {}).finish();
  SimArchive archive;
  Inspector inspector{archive, workload.job};
  std::uint64_t seed = 0;
};

TEST_F(Archives, AFitGoesOnFromItsIterationOnOtherMachines) {
  run_to(after(2), {.machines = 4, .period = 1h});
  Sitting next = sit({.machines = 1});
  EXPECT_EQ(next.finish(), undisturbed);
  EXPECT_THAT(next.news().taken_up, HasSubstr("iteration"));
  EXPECT_THAT(next.news().warnings, IsEmpty());
  EXPECT_GE(next.errand.outcome().recoveries.at(0).saved.evaluation, 2);
}

TEST_F(Archives, AFinishedJobIsNotComputedAgainEvenIfTheArchiveIsReadOnly) {
  EXPECT_EQ(sit().finish(), undisturbed);
  archive.is_read_only = true;
  Sitting again = sit({.machines = 2});
  EXPECT_EQ(again.finish(), undisturbed);
  EXPECT_EQ(again.news().taken_up, "the result");
  EXPECT_EQ(again.audit.saves(), 0U);
}

TEST_F(Archives, TheInputsAreKept) {
  run_to(after(1));
  std::map<Hash, Bytes> found;
  for (const auto& [text, bytes] : inspector.objects()) {
    const archive::ObjectName name = archive::ObjectName::parse(text).value();
    if (name.kind != archive::ObjectName::Kind::entry || name.stamp.rank != Rank()) continue;
    const archive::Entry entry = inspector.entry(name.stamp);
    for (const archive::PackedItem& item : entry.items) {
      const std::vector<Hash>& contents = std::get<Job>(entry.state).inputs.at(item.id.name);
      for (std::size_t block = 0; block < contents.size(); ++block)
        found[contents[block]] = inspector.piece(item, block);
    }
  }
  EXPECT_EQ(found, workload.inputs);
}

TEST_F(Archives, AFitThatWasStoppedLeavesNoResult) {
  {
    Sitting stopped = sit();
    ASSERT_TRUE(stopped.run_until([&] { return inspector.furthest() >= after(1); }));
    stopped.errand.change(jobs::ChangeJob::Action::stop);
    ASSERT_NE(stopped.finish(), undisturbed);
  }
  EXPECT_EQ(sit().finish(), undisturbed);
}

TEST_F(Archives, NoDamagedObjectIsUsed) {
  run_to(after(3));
  const SimArchive::Objects sound = inspector.objects();
  const archive::Entry last = inspector.entry(inspector.catalogue().entries().front());
  std::set<std::string> needed = last.pack_names();
  needed.insert(last.stamp.entry_name());
  for (const std::string& name : needed) {
    for (const bool cuts : {true, false}) {
      inspector.objects() = sound;
      // All of a pack is damaged, since some of its pieces may no longer be needed.
      std::string bytes(sound.at(name).view());
      for (std::size_t i = 0; i < bytes.size(); i += 16) bytes[i] ^= 1;
      inspector.objects()[name] = cuts ? sound.at(name).slice(0, 9) : Bytes::copy(bytes);
      Sitting next = sit({.seconds = 3});
      EXPECT_EQ(next.finish(), undisturbed) << name;
      EXPECT_THAT(next.news().warnings, Contains(HasSubstr(name)));
      EXPECT_THAT(next.news().taken_up, HasSubstr("iteration")) << name;
    }
  }
}

/// Only the first leader has found the damage.
TEST_F(Archives, ANewLeaderDoesNotCountOnADamagedResult) {
  sit().finish();
  const SimArchive::Objects sound = inspector.objects();
  const Stamp result = inspector.catalogue().entries().front();
  for (const std::string& name : {result.entry_name(), result.pack_name(0, 0)}) {
    inspector.objects() = sound;
    inspector.objects().at(name) = sound.at(name).slice(0, 9);
    std::erase_if(inspector.objects(),
                  [](const auto& one) { return one.first.starts_with("progress"); });
    {
      Sitting again = sit();
      ASSERT_TRUE(
          again.run_until([&] { return again.errand.status().standing.saved.has_value(); }));
      again.cluster.kill(*again.cluster.leader());
      EXPECT_EQ(again.finish(), undisturbed);
    }
    Sitting last = sit();
    EXPECT_EQ(last.finish(), undisturbed);
    EXPECT_EQ(last.news().taken_up, "the result") << name;
  }
}

TEST_F(Archives, OtherNodesStandInForAnyThatLacksTheMount) {
  for (std::size_t blind = 0; blind < 3; ++blind) {
    inspector.objects().clear();
    {
      Sitting first = sit({.seconds = 100});
      const NodeName& name = first.cluster.nodes()[blind].name();
      archive.unmounted = {{name, nullptr}};
      ASSERT_TRUE(first.run_until([&] { return inspector.furthest() >= after(3); })) << name;
      EXPECT_EQ(first.park().state, JobState::cancelled);
      EXPECT_THAT(first.news().warnings, Contains(HasSubstr(name + ": it sees no folder")));
    }
    Sitting next = sit();
    EXPECT_EQ(next.finish(), undisturbed);
    EXPECT_GE(recoveries_of(next).at(0).saved.evaluation, 3);
  }
}

TEST_F(Archives, AFolderThatOnlyOneMachineSeesIsNotSaidToHaveTheJob) {
  for (std::size_t seeing = 0; seeing < 3; ++seeing) {
    inspector.objects().clear();
    Sitting sitting = sit({.seconds = 600});
    sitting.errand.allow_refusal();
    for (const SimNode& node : sitting.cluster.nodes()) archive.unmounted[node.name()] = nullptr;
    archive.unmounted.erase(sitting.cluster.nodes()[seeing].name());
    sitting.run_until([&] { return sitting.errand.status().standing.position.evaluation > 1; });
    EXPECT_EQ(sitting.park().state, JobState::refused);
    EXPECT_EQ(sitting.news().has, "");
  }
}

TEST_F(Archives, ADraftThatARunAheadRemovesIsNoFailure) {
  const Fingerprint bits = sit().finish();
  const SimArchive::Objects ahead = inspector.objects();
  for (const std::string stage : {"inputs", "progress"}) {
    inspector.objects().clear();
    archive.loses_draft = [&](const std::string& name) {
      if (name.starts_with(stage)) inspector.objects().insert(ahead.begin(), ahead.end());
      return name.starts_with(stage);
    };
    Sitting behind = sit({.machines = 1});
    EXPECT_EQ(behind.finish(), bits);
    EXPECT_THAT(behind.news().warnings, IsEmpty()) << stage;
  }
}

TEST_F(Archives, ErrorsFarApartInALongRestoreRefuseNoJob) {
  run_to(after(2));
  archive.delay = 15s;
  for (const Duration sound_for : {25s, 35s, 45s}) {
    SimArchive slow = archive;
    Sitting sitting(++seed, workload, &slow, {.machines = 1});
    sitting.run_for(sound_for - 10s);
    slow.failing = 1;
    sitting.run_for(10s);
    slow.failing = 0;
    EXPECT_TRUE(sitting.run_until([&] { return !sitting.news().taken_up.empty(); }));
  }
}

TEST_F(Archives, OneThatHangsIsNamedWhileOtherNodesStillTry) {
  Sitting sitting = sit({.seconds = 300});
  ASSERT_TRUE(sitting.run_until([&] { return !sitting.news().has.empty(); }));
  archive.changed = [this] { archive.hangs = true; };
  ASSERT_TRUE(sitting.run_until([&] { return archive.hangs; }));
  sitting.run_for(25s);
  EXPECT_THAT(sitting.news().warnings, Contains(HasSubstr("it hangs")));
}

TEST_F(Archives, AMissingPackIsKnownByTheListing) {
  run_to(after(3));
  const archive::Entry last = inspector.entry(inspector.catalogue().entries().front());
  const std::string pack = *last.pack_names().rbegin();
  inspector.objects().erase(pack);
  archive.hides_absence = true;
  Sitting next = sit();
  EXPECT_EQ(next.finish(), undisturbed);
  EXPECT_THAT(next.news().warnings, Contains(HasSubstr(pack)));
  EXPECT_THAT(next.news().taken_up, HasSubstr("iteration"));
}

TEST_F(Archives, AnErrorThatPassesCostsNoStateAtEitherEnd) {
  const auto fail_briefly = [&](Sitting& sitting) {
    archive.failing = 1;
    sitting.world.after(15s, [&] { archive.failing = 0; });
  };
  {
    Sitting first = sit();
    ASSERT_TRUE(first.run_until([&] { return inspector.furthest() >= after(1); }));
    fail_briefly(first);
    ASSERT_TRUE(first.run_until([&] { return !first.news().warnings.empty(); }));
    EXPECT_EQ(first.park().state, JobState::cancelled);
  }
  Sitting next = sit({.seconds = 3});
  fail_briefly(next);
  ASSERT_TRUE(next.run_until([&] { return !next.news().taken_up.empty(); }));
  archive.changed = [&] {
    if (!inspector.objects().rbegin()->first.starts_with("result")) return;
    fail_briefly(next);
    next.world.after({}, [&] { archive.changed = [] {}; });
  };
  EXPECT_EQ(next.finish(), undisturbed);
  EXPECT_EQ(next.news().has, "the result");
}

TEST_F(Archives, AnUpgradedFitTakesOnlyTheIterationAndLeavesTheEarlierFolderAlone) {
  {
    Sitting first = sit({.seconds = 600, .resources = {.save_every = 2}});
    ASSERT_TRUE(first.run_until(
        [&] { return inspector.furthest() > after(2) && inspector.furthest().is_step(); }));
  }
  const SimArchive::Objects before = inspector.objects();
  Workload upgraded = workload;
  upgraded.job.problem.upgraded = true;
  Sitting next(++seed, upgraded, &archive, {.earlier_key = archive::key_of(workload.job)});
  next.finish();
  const Position taken = recoveries_of(next).at(0).saved;
  EXPECT_EQ(taken.evaluation, inspector.furthest().evaluations);
  EXPECT_EQ(taken.phase, Phase::loading);
  EXPECT_EQ(inspector.objects(), before);
  EXPECT_EQ(Inspector(archive, upgraded.job).furthest().stage, Rank::Stage::result);
}

TEST_F(Archives, AnArchiveThatFailsLaterStopsNoJob) {
  for (const std::string_view fault : {"hangs", "read-only", "full"}) {
    inspector.objects().clear();
    Sitting sitting = sit();
    ASSERT_TRUE(sitting.run_until([&] { return inspector.furthest() >= after(1); }));
    archive.hangs = fault == "hangs";
    archive.is_read_only = fault == "read-only";
    archive.capacity = fault == "full" ? 0 : UINT64_MAX;
    EXPECT_EQ(sitting.finish(), undisturbed);
    EXPECT_THAT(sitting.news().warnings, Contains(HasSubstr(std::string(fault))));
    EXPECT_GE(inspector.furthest(), after(1));
    archive.hangs = archive.is_read_only = false;
    archive.capacity = UINT64_MAX;
  }
}

TEST_F(Archives, AnArchiveThatHangsAtTheStartRefusesTheJob) {
  archive.hangs = true;
  Sitting sitting = sit();
  sitting.errand.allow_refusal();
  sitting.finish();
  EXPECT_EQ(sitting.errand.status().summary.state, JobState::refused);
  EXPECT_THAT(sitting.errand.status().summary.reason, HasSubstr("hangs"));
}

TEST_F(Archives, AFitWhoseArchiveFailsAsItIsParkedKeepsAPreview) {
  Sitting sitting = sit();
  ASSERT_TRUE(sitting.run_until([&] { return inspector.furthest() >= after(1); }));
  archive.is_read_only = true;
  ASSERT_TRUE(sitting.run_until([&] { return !sitting.news().warnings.empty(); }));
  sitting.errand.allow_refusal();
  EXPECT_EQ(sitting.park().state, JobState::refused);
  EXPECT_TRUE(sitting.errand.status().has_outcome);
}

TEST_F(Archives, OneThatIsSlowAfterAnErrorIsNotGivenUpAtANotice) {
  Sitting sitting = sit();
  ASSERT_TRUE(sitting.run_until([&] { return inspector.furthest() >= after(1); }));
  archive.is_read_only = true;
  ASSERT_TRUE(sitting.run_until([&] { return !sitting.news().warnings.empty(); }));
  const Rank reached = inspector.furthest();
  ASSERT_TRUE(
      sitting.run_until([&] { return sitting.errand.status().standing.position.evaluation > 3; }));
  archive.is_read_only = false;
  archive.delay = 7s;
  EXPECT_EQ(sitting.park().state, JobState::cancelled);
  EXPECT_GT(inspector.furthest(), reached);
}

TEST_F(Archives, OneThatHangsDoesNotHoldAResultBeyondANotice) {
  Sitting sitting = sit({.seconds = 3});
  archive.changed = [&] {
    archive.hangs = inspector.objects().rbegin()->first.starts_with("result");
  };
  ASSERT_TRUE(sitting.run_until([&] { return archive.hangs; }));
  const Duration told = sitting.world.now();
  EXPECT_EQ(sitting.park().state, JobState::done);
  EXPECT_LT(sitting.world.now() - told, 25s);
}

/// A large pack has minutes before its write counts as failed.
TEST_F(Archives, OneThatHangsInALongWriteDoesNotHoldAResultBeyondANotice) {
  Sitting sitting = sit({.seconds = 3});
  archive.changed = [&] {
    if (inspector.objects().rbegin()->first.starts_with("result")) archive.delay = 10h;
  };
  ASSERT_TRUE(sitting.run_until([&] { return archive.delay > 1h; }));
  sitting.run_for(1s);
  archive.hangs = true;
  sitting.errand.change(jobs::ChangeJob::Action::park);
  sitting.run_for(25s);
  EXPECT_EQ(sitting.errand.status().summary.state, JobState::done);
}

TEST_F(Archives, ALastingClusterTakesLostInputsAndALostIterationFromIt) {
  Sitting sitting = sit({.seconds = 600, .period = 1h});
  ASSERT_TRUE(sitting.run_until([&] { return inspector.furthest() >= after(3); }));
  for (SimNode& node : sitting.cluster.nodes()) {
    sitting.cluster.cut_power(node);
    for (const auto& [name, file] : std::exchange(node.host.disk().files, {}))
      sitting.audit.excuse(name, node.machine);
  }
  for (SimNode& node : sitting.cluster.nodes()) sitting.cluster.start(node);
  EXPECT_EQ(sitting.finish(), undisturbed);
  EXPECT_THAT(sitting.news().taken_up, HasSubstr("iteration"));
}

TEST_F(Archives, OnlyTheOperatorCanNameAnArchive) {
  Sitting sitting = sit();
  ASSERT_TRUE(sitting.run_until([&] { return sitting.cluster.leader() != nullptr; }));
  const Answer answer = sitting.world.call_and_wait(
      sitting.cluster.leader()->name(), Service::jobs, {"ann"},
      jobs::encode_request(Sitting::submission(workload, &archive, {})));
  EXPECT_THAT(std::get<jobs::Rejected>(jobs::decode_reply(answer.reply.value())).message,
              HasSubstr("only the cluster's operator"));
}

class ArchivedGradient : public Archives {
 protected:
  ArchivedGradient() : Archives(JobKind::gradient) {}
};

TEST_F(ArchivedGradient, ItIsParkedInItsReversePass) {
  for (const int machines : {1, 4}) {
    inspector.objects().clear();
    {
      Sitting first = sit({.machines = machines, .seconds = 400, .period = 1h});
      ASSERT_TRUE(first.run_until(
          [&] { return first.errand.status().standing.position.phase == Phase::reverse; }));
      EXPECT_EQ(inspector.furthest(), Rank());
      EXPECT_THAT(first.park().reason, HasSubstr("reverse step"));
    }
    Sitting next = sit({.machines = 2});
    EXPECT_EQ(next.finish(), undisturbed);
    EXPECT_EQ(next.errand.outcome().recoveries.at(0).saved.phase, Phase::reverse);
  }
}

TEST_F(ArchivedGradient, ItTakesFromItsArchiveWhatAllNodesHaveLost) {
  Sitting sitting = sit({.seconds = 400, .resources = {.save_every = 2}});
  ASSERT_TRUE(sitting.run_until(
      [&] { return std::cmp_greater(inspector.furthest().steps, workload.job.problem.steps); }));
  for (SimNode& node : sitting.cluster.nodes()) {
    sitting.cluster.cut_power(node);
    std::erase_if(node.host.disk().files, [&](const auto& file) {
      if (file.first.find("input") != std::string::npos) return false;
      sitting.audit.excuse(file.first, node.machine);
      return true;
    });
  }
  for (SimNode& node : sitting.cluster.nodes()) sitting.cluster.start(node);
  EXPECT_EQ(sitting.finish(), undisturbed);
  EXPECT_THAT(sitting.news().taken_up, HasSubstr("reverse step"));
}

TEST_F(ArchivedGradient, ItsSavedStepIsArchivedOnceOneMachineIsLeft) {
  Sitting sitting =
      sit({.machines = 2, .seconds = 4000, .period = 1h, .resources = {.save_every = 2}});
  ASSERT_TRUE(sitting.run_until(
      [&] { return sitting.errand.status().standing.saved.value_or(Position()).step > 0; }));
  ASSERT_EQ(inspector.furthest(), Rank());
  sitting.cluster.kill(sitting.cluster.nodes().back());
  sitting.run_for(15s);
  EXPECT_TRUE(inspector.furthest().is_step());
}

TEST_F(ArchivedGradient, ANewLeaderWritesTheMarkThatAFailedCheckOwes) {
  Sitting sitting = sit({.machines = 4, .seconds = 400, .resources = {.save_every = 2}});
  ASSERT_TRUE(sitting.run_until(
      [&] { return std::cmp_greater(inspector.furthest().steps, workload.job.problem.steps); }));
  archive.is_read_only = true;
  const Stamp suspect = inspector.catalogue().entries().front();
  bool has_failed = false;
  sitting.observer = [&, audited = sitting.observer](const sweep::ComputedRound& round) {
    audited(round);
    if (!std::exchange(has_failed, true)) throw halo::Unsound("the sums differ");
  };
  ASSERT_TRUE(sitting.run_until([&] {
    return testing::Value(sitting.news().warnings, Contains(HasSubstr("a check has failed")));
  }));
  sitting.cluster.kill(*sitting.cluster.leader());
  archive.is_read_only = false;
  sitting.run_for(15s);
  EXPECT_EQ(inspector.catalogue().trusted_rank(suspect), after(0));
}

/// A regular save that falls within a segment would name a checkpoint that does not exist yet.
TEST_F(ArchivedGradient, ItsSegmentsAreCutAgainForAnotherSaveEvery) {
  Assignment assignment{.id = 1, .epoch = 2, .job = workload.job};
  const model::Problem& problem = assignment.job.problem;
  assignment.placement = {{"n0"}, std::vector<std::uint32_t>(problem.blocks.size())};
  assignment.shares = {{.memory = 1 << 30, .disk = 1 << 30}};
  assignment.progress = Progress{
      .epoch = 1,
      .position = {0, 0, Phase::forward, 3 * problem.round_steps},
      .manifest = {{{1, 1, 1, sweep::state_item(3)}}, {{1, assignment.placement}}},
      .state = saves::encode_state({.segments = schedule::Segments::cut(problem.rounds(), 3, 3)})};
  for (const int rounds : {2, 3, 4}) {
    assignment.job.resources.save_every = rounds * problem.round_steps;
    const saves::CheckpointPlan plan(assignment);
    EXPECT_TRUE(plan.rests().at(0).schedule.shape.segments.begins_at(rounds)) << rounds;
  }
}

TEST_F(ArchivedGradient, ItsArchiveNeverHasMoreThanThreeSteps) {
  std::size_t most_entries = 0;
  std::set<Rank> ranks;
  archive.changed = [&] {
    most_entries = std::max(most_entries, inspector.catalogue().entries().size());
    ranks.insert(inspector.furthest());
  };
  sit({.seconds = 100, .period = {}, .resources = {.save_every = 1}}).finish();
  EXPECT_GT(ranks.size(), 8U);
  EXPECT_EQ(most_entries, 3U);
  for (const auto& [name, bytes] : inspector.objects())
    EXPECT_THAT(name, testing::Not(testing::StartsWith("progress")));
}

TEST_F(ArchivedGradient, AStepIsArchivedAboutOnceAPeriod) {
  for (const int machines : {1, 3}) {
    inspector.objects().clear();
    std::set<Rank> ranks;
    archive.changed = [&] { ranks.insert(inspector.furthest()); };
    Sitting sitting = sit({.machines = machines, .seconds = 600.0 * machines, .period = 60s});
    sitting.finish();
    const double periods = seconds(sitting.world.now()) / 60;
    const auto steps = static_cast<double>(std::ranges::count_if(ranks, &Rank::is_step));
    EXPECT_GE(steps, periods / 2) << machines;
    EXPECT_LE(steps, periods + 1) << machines;
  }
}

/// A rival decides to remove a paused run's packs, and its removals take effect only after that run
/// has overtaken it.
TEST_F(ArchivedGradient, ARivalsLateRemovalsLoseNothing) {
  const auto loses_progress = [&] {
    inspector.objects().clear();
    const Sitting::Plan plan{.seconds = 300, .resources = {.save_every = 2}};
    const auto steps = static_cast<std::uint32_t>(workload.job.problem.steps);
    const auto at = [](std::uint32_t step) {
      return Rank{.stage = Rank::Stage::progress, .steps = step};
    };
    Sitting paused = sit(plan);
    EXPECT_TRUE(paused.run_until([&] { return inspector.furthest() >= at(steps / 2); }));
    paused.run_for(1s);
    archive.held_removals.emplace();
    run_to(at(steps - 2), plan);
    const std::vector<Callback> removals = std::exchange(archive.held_removals, {}).value();
    EXPECT_TRUE(paused.run_until([&] { return inspector.furthest() >= at(3 * steps / 2); }));
    const Rank before = inspector.furthest();
    for (const Callback& remove : removals) remove();
    return inspector.furthest() < before;
  };
  EXPECT_FALSE(loses_progress());
  if (!sweeps_are_whole) return;  // The rest only shows that this test can fail.
  const PlantBug bug("archive-ignores-rivals");
  EXPECT_TRUE(loses_progress());
}

/// Of a fit it keeps the iteration. A gradient starts afresh.
TEST(ArchivedSteps, ThoseOfAPassWhoseCheckFailedAreNotTakenUp) {
  for (const JobKind kind : {JobKind::gradient, JobKind::fit}) {
    const Workload workload = first_workload(kind);
    const Sitting::Plan plan{.seconds = kind == JobKind::fit ? 600.0 : 100.0,
                             .resources = {.save_every = 2}};
    SimArchive archive;
    Inspector inspector(archive, workload.job);
    const auto is_in_reverse = [&] {
      const Rank rank = inspector.furthest();
      return std::cmp_greater(rank.steps, workload.job.problem.steps) &&
             (kind == JobKind::gradient || rank.evaluations > 1);
    };
    {
      Sitting first(1, workload, &archive, plan);
      ASSERT_TRUE(first.run_until(is_in_reverse));
      bool has_failed = false;
      first.observer = [&, audited = first.observer](const sweep::ComputedRound& round) {
        audited(round);
        if (!std::exchange(has_failed, true)) throw halo::Unsound("the sums differ");
      };
      const auto is_mark = [](const auto& object) { return object.first.ends_with(".distrust"); };
      ASSERT_TRUE(
          first.run_until([&] { return std::ranges::any_of(inspector.objects(), is_mark); }));
      ASSERT_TRUE(is_in_reverse());
    }
    const std::uint32_t evaluation = inspector.furthest().evaluations;
    Sitting next(2, workload, &archive, {});
    EXPECT_EQ(next.finish(), Sitting(0, workload, nullptr, {}).finish());
    const std::vector<Recovery> recoveries = recoveries_of(next);
    ASSERT_EQ(recoveries.size(), kind == JobKind::fit ? 1U : 0U);
    if (kind != JobKind::fit) continue;
    EXPECT_EQ(recoveries[0].saved.evaluation, evaluation);
    EXPECT_EQ(recoveries[0].saved.phase, Phase::loading);
  }
}

/// Up to three clusters work on one job at once. Each is stormed, paused as a whole, parked or
/// destroyed, while the archive fails. Returns what went wrong.
class ArchiveStory {
 public:
  explicit ArchiveStory(std::uint64_t seed) : random_(seed), workload_(small_workload(seed)) {
    archive_.delay = random_.one_of(std::array{5ms, 100ms, 1000ms});
    archive_.changed = [this] { inspect(); };
  }

  std::string tell() {
    const Fingerprint undisturbed = Sitting(0, workload_, nullptr, {}).finish();
    std::vector<std::unique_ptr<Run>> runs(random_.between(1, 3));
    const double failing = random_.one_of(std::array{0.0, 0.0, 0.1});
    for (int turn = 0; turn < 300 && problem_.empty(); ++turn) {
      std::unique_ptr<Run>& run = runs[random_.below(runs.size())];
      if (!run) run = std::make_unique<Run>(random_, workload_, archive_);
      archive_.failing = failing;
      archive_.late = failing / 4;
      run->sitting.run_for(random_.up_to(random_.one_of(std::array{200ms, 2000ms})));
      if (random_.chance(0.02)) run->sitting.errand.change(jobs::ChangeJob::Action::park);
      const Errand& errand = run->sitting.errand;
      if (errand.finished() && errand.status().summary.state == JobState::done) {
        if (errand.fingerprint() != undisturbed) return "a run gave other bits";
        break;
      }
      const JobSummary& summary = errand.status().summary;
      const auto says = [&](const char* words) {
        return summary.reason.find(words) != std::string::npos;
      };
      if (summary.state == JobState::refused && !says("its archive can't be taken up") &&
          !says("its last save could not be archived"))
        return "a run was refused: " + summary.reason;
      if (errand.finished() || random_.chance(0.04)) run.reset();
    }
    runs.clear();
    archive_.failing = archive_.late = 0;
    const Rank before = furthest_;
    Sitting last(random_.next(), workload_, &archive_, {.machines = random_.between(1, 4)});
    if (last.finish() != undisturbed) return "the last run gave other bits";
    if (before > Rank() && last.news().taken_up.empty()) return "the last run began afresh";
    if (furthest_.stage != Rank::Stage::result) return "the result was not archived";
    if (before != furthest_ && inspector_.catalogue().entries().size() > 3)
      return "what the result replaces was not freed";
    return problem_;
  }

 private:
  struct Run {
    Run(Random& random, const Workload& workload, SimArchive& archive)
        : sitting(random.next(), workload, &archive, plan(random, workload.job)) {
      sitting.errand.allow_refusal();
      if (random.chance(0.3)) faults.start(2s, Faults::Harm::wide);
    }
    static Sitting::Plan plan(Random& random, const Job& job) {
      const int machines = random.between(1, 5);
      return {machines, 20.0 * machines, random.up_to(2s), random_resources(job, machines, random),
              random.between(1, 3)};
    }
    Sitting sitting;
    Faults faults{sitting.cluster, sitting.audit};
  };

  /// A writer may withdraw its last entry. One that is still there when it writes the next counts.
  void inspect() {
    std::map<archive::WriterId, int> seen;
    for (const Stamp& entry : inspector_.catalogue().entries()) {
      if (seen[entry.writer]++ > 0) floor_ = std::max(floor_, entry.rank);
    }
    furthest_ = inspector_.furthest();
    if (furthest_ < floor_) problem_ = "progress was lost";
  }

  Random random_;
  Workload workload_;
  SimArchive archive_;
  Inspector inspector_{archive_, workload_.job};
  Rank furthest_;
  Rank floor_;
  std::string problem_;
};

TEST(ArchiveStories, EveryJobGoesOnToItsUndisturbedBits) {
  const auto [first, last] = archive_seeds();
  for (std::uint64_t seed = first; seed <= last; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    EXPECT_EQ(ArchiveStory(seed).tell(), "");
  }
}

}  // namespace
}  // namespace adhex::sim
