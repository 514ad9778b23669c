#include "sim/simulation.hpp"

#include <spdlog/spdlog.h>

#include <cmath>

#include "archive/cluster/backup.hpp"
#include "base/planted.hpp"
#include "protocol/lasting_bytes.hpp"
#include "saves/checkpoint_plan.hpp"
#include "sim/faults.hpp"
#include "sim/sim_client.hpp"
#include "sim/sim_log.hpp"
#include "store/copy.hpp"

namespace adhex::sim {
namespace {

using namespace std::chrono_literals;
using Action = jobs::ChangeJob::Action;

constexpr int many_machines = 27;
constexpr Duration time_to_finish = 10min;
constexpr Duration time_to_tidy = 5min;
/// Of counted work. A silent leader is deposed after twice this.
constexpr Duration longest_turn = 500ms;
/// Neighbouring seeds share their jobs, so that few undisturbed runs are needed.
constexpr std::uint64_t seeds_sharing_jobs = 100;
constexpr std::uint64_t shared_jobs = 12;

struct KnownJob {
  Workload workload;
  Fingerprint undisturbed;
  std::uint64_t lasting_bytes = 0;  ///< That one copy of its inputs and result really takes.
};

std::uint64_t bytes_of_precious_pieces(SimCluster& cluster) {
  std::map<PieceId, std::uint64_t> sizes;
  for (SimNode& node : cluster.nodes()) {
    for (const auto& [file, bytes] : node.host.disk().files) {
      const auto name = store::FileName::parse(file);
      if (name && name->worth == store::Worth::precious) sizes[name->id] = bytes.size();
    }
  }
  std::uint64_t sum = 0;
  for (const auto& [id, size] : sizes) sum += size;
  return sum;
}

KnownJob run_undisturbed(const Workload& workload) {
  World world(0);
  const SimLog log(world, false);
  SimCluster cluster(world, {});
  Audit audit(cluster);
  SimClient client(cluster, audit, {"ann"});
  Errand errand(client, workload, {.token = "undisturbed", .job = workload.job});
  errand.start();
  world.run_until([&] { return errand.finished() || !audit.violation().empty(); }, time_to_finish);
  audit.expect(errand.finished(), "it did not finish");
  audit.expect(errand.has_gradient() || workload.job.kind != JobKind::gradient, "no gradient");
  if (!audit.violation().empty()) fail("in an undisturbed run: {}", audit.violation());
  return {workload, errand.fingerprint(), bytes_of_precious_pieces(cluster)};
}

/// `side` is 0 for a small job.
const KnownJob& known_job(std::uint64_t seed, int side) {
  static std::map<std::pair<std::uint64_t, int>, KnownJob> known;
  if (!known.contains({seed, side}))
    known[{seed, side}] =
        run_undisturbed(side == 0 ? small_workload(seed) : wide_workload(seed, side));
  return known[{seed, side}];
}

enum class Trial : std::uint8_t {
  storm,           ///< Faults of every kind, and then none.
  loss,            ///< One fault that lasts. No job may go back behind its last saved step.
  storm_and_loss,  ///< Faults that spare the data, and then one that lasts.
  calm,            ///< None, on tight disks. No job may repeat a step, or wait for good.
};

struct Plan {
  ClusterShape shape;
  std::vector<const KnownJob*> jobs;
  Trial trial = Trial::storm;
  Duration work{};  ///< How long the jobs would take if they kept all machines busy.
  std::string frequent_fault;
  bool moves = false;

  std::size_t machines_left() const { return shape.machines - (trial == Trial::storm ? 0 : 1); }
};

void size_machines(Plan& plan, Random& random) {
  double core_seconds = 0;
  std::uint64_t memory = 0;
  for (const KnownJob* known : plan.jobs) {
    core_seconds += estimated_seconds(known->workload.job);
    memory = std::max(memory, tight_memory(known->workload.job, plan.machines_left(), random));
  }
  plan.shape.slowness = seconds(plan.work) * plan.shape.machines / core_seconds;
  if (random.chance(0.25)) plan.shape.memory = memory;
}

Plan make_plan(const Scenario& scenario) {
  Random random(scenario.seed);
  const int few = random.one_of(std::array{1, 2, 3, 3, 3, 4, 4, 4, 5, 5, 6, 7, 9});
  Plan plan{{.machines = scenario.machines == 0 ? few : scenario.machines,
             .most_nodes_per_machine = scenario.machines == 0 && random.chance(0.25) ? 2 : 1,
             .most_threads = random.between(1, 3)}};
  const std::uint64_t first_job = scenario.seed / seeds_sharing_jobs * shared_jobs;
  if (plan.shape.machines >= many_machines) {
    plan.shape.most_threads = 1;
    const auto side = static_cast<int>(std::cbrt(scenario.machines + 1));
    plan.jobs = {&known_job(first_job, side), &known_job(first_job, 3)};
  } else {
    plan.jobs.resize(random.between(1, 4));
    for (const KnownJob*& job : plan.jobs)
      job = &known_job(first_job + random.below(shared_jobs), 0);
  }
  if (plan.shape.machines >= 3 && random.chance(0.4)) {
    plan.trial = random.chance(0.5) ? Trial::loss : Trial::storm_and_loss;
    plan.shape.outside_leader = plan.trial == Trial::loss && random.chance(0.3);
  }
  plan.work = random.one_of(std::array{1s, 4s, 10s, 20s});
  plan.shape.zones = scenario.zones;
  plan.shape.uses_archive = scenario.archive && !plan.shape.outside_leader;
  plan.frequent_fault = scenario.frequent_fault;
  if (scenario.moves) {
    plan.moves = plan.shape.tries_speeds = true;
    plan.shape.machines = std::max(plan.shape.machines, 4);
    plan.shape.outside_leader = false;
    plan.trial = Trial::storm;
    plan.work = 40s;
  }
  if (scenario.tight) {
    plan.shape.machines = std::max(plan.shape.machines, 4);
    plan.shape.outside_leader = false;
    plan.trial = Trial::calm;
    plan.work = 60s;
  }
  size_machines(plan, random);
  return plan;
}

std::string describe(const JobStatus& status) {
  const Position& at = status.standing.position;
  return fmt::format("job {} is {} in epoch {}, phase {}, step {}, on [{}] under {}. {} {}",
                     status.summary.id, name_of(status.summary.state), status.epoch,
                     static_cast<int>(at.phase), at.step, fmt::join(status.nodes, " "),
                     status.leader, status.waits_for, status.standing.note);
}

class Story {
 public:
  Story(std::uint64_t seed, const Plan& plan)
      : plan_(plan), world_(mix(seed)), cluster_(world_, with_archive(plan.shape)) {}

  Verdict tell() {
    world_.network.delay = world_.random.one_of(std::array{50us, 500us, 5000us});
    world_.network.jitter = world_.random.up_to(2 * world_.network.delay);
    operator_.follow("");
    operator_.follow("shared");
    watch_warnings();
    if (plan_.shape.uses_archive) spoil_archive();
    if (plan_.trial == Trial::calm) tighten_disks();
    for (const KnownJob* job : plan_.jobs) add_errand(*job);
    if (plan_.trial == Trial::calm) {
      weather_drains();
    } else if (plan_.trial != Trial::loss) {
      plan_.moves ? weather_moves() : weather_storm();
    }
    if (plan_.trial == Trial::loss || plan_.trial == Trial::storm_and_loss) {
      wait_for_errands(world_.random.up_to(plan_.work + 3s));
      faults_.strike_until_healed();
      has_full_zone_ = has_room_in_only_one_zone();
      if (has_full_zone_) relieve_full_zone();
    }
    check_results();
    faults_.heal();
    is_archive_healed_ = true;
    if (plan_.trial == Trial::calm) widen_disks();
    check_tidying();
    if (plan_.shape.uses_archive) check_archive();
    return verdict();
  }

 private:
  ClusterShape with_archive(ClusterShape shape) {
    shape.archive = &archive_;
    return shape;
  }

  void spoil_archive() {
    Random& random = world_.random;
    const auto strikes = [&] { return !is_archive_healed_ && random.chance(0.15); };
    archive_.failing = strikes() ? 0.3 : 0;
    archive_.late = strikes() ? 0.1 : 0;
    archive_.hangs = strikes();
    archive_.is_read_only = strikes();
    archive_.capacity = strikes() ? archive_.size() : UINT64_MAX;
    if (!is_archive_healed_) world_.after(random.up_to(6s), [this] { spoil_archive(); });
  }

  /// Once it works again, it must come to have the end of each kept job, and no other job.
  void check_archive() {
    const auto jobs_among = [](const archive::StoredRecords& records) {
      std::map<JobId, JobState> jobs;
      for (const auto& [key, value] : records) {
        if (!key.starts_with(control::keys::job)) continue;
        const JobSummary job = control::from_record<control::JobRecord>({key, value}).summary;
        jobs[job.id] = job.state;
      }
      return jobs;
    };
    const auto has_caught_up = [&] {
      archive::StoredRecords recorded;
      for (const Record& record : cluster_.quorum().table.load(control::keys::job))
        recorded[record.key] = record.value;
      return jobs_among(archive::read_backup(archive_, in_turn).records) == jobs_among(recorded);
    };
    for (const Duration end = world_.now() + time_to_tidy; !broken() && !has_caught_up();) {
      audit_.expect(world_.now() < end, "the archive never caught up");
      world_.run_for(2s);
    }
  }

  void add_errand(const KnownJob& known) {
    Random& random = world_.random;
    jobs::Submit submit{.token = fmt::format("token-{}", errands_.size()),
                        .queue = random.chance(0.7) ? "shared" : "",
                        .job = known.workload.job};
    submit.job.resources = random_resources(submit.job, plan_.machines_left(), random);
    const Action change = submit.job.kind == JobKind::fit ? Action::stop : Action::cancel;
    Errand& errand = errands_.emplace_back(users_[random.below(users_.size())], known.workload,
                                           std::move(submit));
    world_.after(random.up_to(3s), [&errand] { errand.start(); });
    if (random.chance(0.1)) {
      world_.after(random.up_to(15s), [&errand, change] { errand.change(change); });
    }
  }

  /// They hold two copies of all that the jobs claim or keep, and from little more to several times
  /// as much. One machine's may be far larger than the rest.
  void tighten_disks() {
    Random& random = world_.random;
    std::uint64_t lasting = 0;
    for (const KnownJob* known : plan_.jobs) {
      const LastingBytes claimed = lasting_bytes(known->workload.job);
      lasting += std::max(known->lasting_bytes, claimed.inputs + claimed.outputs);
    }
    const std::uint64_t room = lasting * random.one_of(std::array{3, 4, 6, 10, 30}) / 2;
    const int machines = plan_.shape.machines;
    const int matched = plan_.shape.zones == 2 ? machines / 2 : (machines - 1) / 2;
    for (SimNode& node : cluster_.nodes()) {
      SimDisk& disk = node.host.disk();
      disk.whole = disk.capacity = room / matched * random.one_of(std::array{1, 1, 1, 2, 50});
    }
    audit_.note_tight_disks();
    world_.run_for(15s);
  }

  /// Third copies must then come back.
  void widen_disks() {
    for (SimNode& node : cluster_.nodes())
      node.host.disk().whole = node.host.disk().capacity = SimDisk::usual_capacity;
  }

  void weather_drains() {
    faults_.provoke_drains();
    wait_for_errands(3min);
    faults_.heal();
  }

  /// The save that opens a beat may lack that beat's first round.
  void check_nothing_is_repeated(const Errand& errand, const Job& job) {
    for (const Recovery& move : errand.outcome().recoveries) {
      Position allowed = move.saved;
      if (allowed.phase <= Phase::forward && allowed.step == 0)
        allowed = {allowed.evaluation, allowed.beat, Phase::forward, job.problem.round_steps};
      const bool is_coarse =
          move.position.phase == Phase::coarse && move.position.evaluation == move.saved.evaluation;
      audit_.expect(is_coarse || !saves::comes_before(allowed, move.position),
                    "with no fault, job {} went back from evaluation {}, step {} to {}, {}: {}",
                    errand.status().summary.id, move.position.evaluation, move.position.step,
                    move.saved.evaluation, move.saved.step, move.cause);
    }
  }

  void weather_moves() {
    faults_.start(20s, Faults::Harm::data, plan_.frequent_fault);
    faults_.provoke_moves();
    wait_for_errands(2min);
    faults_.heal();
    world_.run_for(2s);
  }

  void weather_storm() {
    const bool alone = plan_.trial == Trial::storm;
    faults_.start(world_.random.one_of(std::array{700ms, 2000ms, 5000ms}),
                  alone ? Faults::Harm::data : Faults::Harm::wide, plan_.frequent_fault);
    wait_for_errands(alone ? 10s + world_.random.up_to(40s) : world_.random.up_to(15s));
    faults_.heal();
    world_.run_for(2s);  // The last machines come back from a blackout.
  }

  bool has_room_in_only_one_zone() {
    std::set<std::string> with_room;
    for (SimNode& node : cluster_.nodes()) {
      if (node.host.disk().capacity == SimDisk::usual_capacity)
        with_room.insert(cluster_.zone_of(node.machine));
    }
    return plan_.shape.zones > 1 && with_room.size() == 1;
  }

  /// Nothing can be saved while the only disk of the second zone is full, so results must wait, and
  /// `status` must say why. That disk stays full, and a new machine beside it must be enough.
  void relieve_full_zone() {
    wait_for_errands(time_to_finish);
    if (broken() || std::ranges::all_of(errands_, &Errand::finished)) return;
    operator_.ask(jobs::GetCluster{}, [this](const ClusterStatus& status) {
      const auto names_it = [](const std::string& warning) {
        return warning.starts_with("only one zone has room");
      };
      audit_.expect(std::ranges::any_of(status.warnings, names_it), "a full zone is not named");
      cluster_.start(cluster_.add_machine());  // It is dealt into the smaller zone.
    });
  }

  /// The gap between two reports of a node's copies, and a report's way through its parent.
  Duration time_for_news() {
    return 20ms + std::ssize(cluster_.nodes()) * 2ms +
           2 * (world_.network.delay + world_.network.jitter);
  }

  /// The leader's word is checked once it has had time to hear of the last fault.
  void watch_warnings() {
    if (plan_.shape.machines >= many_machines) return;
    operator_.ask(jobs::GetCluster{}, [this, asked = world_.now()](const ClusterStatus& status) {
      const auto sound = [this](const NodeStatus& listed) {
        const SimNode& node =
            *std::ranges::find(cluster_.nodes(), listed.member.name, &SimNode::name);
        return listed.note.empty() &&
               (listed.member.state == Member::State::up) == (node.node != nullptr);
      };
      const bool calm = status.warnings.empty() && std::ranges::all_of(status.nodes, sound);
      if (calm && faults_.none_since(asked - 1s)) audit_.saw_calm(asked - time_for_news());
      world_.after(calm ? 5s : 500ms, [this] { watch_warnings(); });
    });
  }

  bool broken() const { return !audit_.violation().empty(); }

  void wait_for_errands(Duration limit) {
    world_.run_until([&] { return broken() || std::ranges::all_of(errands_, &Errand::finished); },
                     limit);
  }

  void check_results() {
    // A job that keeps getting further is slow, and not stuck.
    wait_for_errands(time_to_finish);
    for (std::optional<Duration> advance; advance != audit_.last_advance();) {
      advance = audit_.last_advance();
      wait_for_errands(std::max(*advance + time_to_finish - world_.now(), Duration{}));
    }
    for (std::size_t i = 0; i < errands_.size(); ++i) {
      const Errand& errand = errands_[i];
      const JobStatus& status = errand.status();
      audit_.expect(errand.finished(), "token-{} is stuck: {}", i, describe(status));
      audit_.expect(!errand.whole() || errand.fingerprint() == plan_.jobs[i]->undisturbed,
                    "job {} differs from its undisturbed run, with {} digest", status.summary.id,
                    errand.fingerprint().digest == plan_.jobs[i]->undisturbed.digest ? "the same"
                                                                                     : "another");
      if (plan_.trial == Trial::calm)
        check_nothing_is_repeated(errand, plan_.jobs[i]->workload.job);
    }
    const std::size_t for_room = has_full_zone_ ? audit_.saves_freed() : 0;
    audit_.expect(plan_.trial != Trial::loss || audit_.fallbacks() == for_room,
                  "one fault sent a job back behind its last saved step");
    audit_.expect(world_.longest_turn() < longest_turn, "one turn of an event loop took {} s",
                  seconds(world_.longest_turn()));
    audit_.expect(world_.rejections.empty(), "a message was rejected: {}",
                  fmt::join(world_.rejections, "; "));
  }

  void wait_until_tidy(bool inputs_too, Duration limit) {
    const Duration end = world_.now() + limit;
    while (!broken() && world_.now() < end && !audit_.untidiness(inputs_too).empty()) {
      world_.run_for(2s);
    }
    const std::string amiss = audit_.untidiness(inputs_too);
    audit_.expect(amiss.empty(), "long after the last fault, {}", amiss);
  }

  /// Waiting for inputs to expire is slow, so only some seeds do.
  void check_tidying() {
    world_.run_until([&] { return broken() || !faults_.any_draining(); }, time_to_tidy);
    audit_.expect(!faults_.any_draining(), "a node never finished draining");
    wait_until_tidy(false, time_to_tidy);
    if (broken() || plan_.shape.machines >= many_machines || !world_.random.chance(0.1)) return;
    for (Errand& errand : errands_) {
      if (errand.status().summary.state != JobState::done || world_.random.chance(0.5)) {
        errand.change(Action::remove);
      }
    }
    world_.run_for(input_grace + 1min);
    wait_until_tidy(true, time_to_tidy);
  }

  Verdict verdict() const {
    Verdict verdict{audit_.violation(), world_.trace(),  world_.events(), seconds(world_.now()),
                    errands_.size(),    faults_.count(), audit_.saves()};
    verdict.team_epochs = audit_.team_epochs();
    verdict.regroupings = audit_.regroupings();
    verdict.resumed = audit_.resumptions().resumed;
    verdict.short_of_room = audit_.resumptions().short_of_room;
    verdict.left_for_later = audit_.resumptions().left_for_later;
    for (const Errand& errand : errands_) {
      verdict.widest_job = std::max<std::size_t>(verdict.widest_job, errand.outcome().nodes);
      verdict.timeline =
          std::ranges::max(verdict.timeline, errand.outcome().timeline, {}, &Bytes::size);
      const std::vector<fit::Iteration>& history = errand.outcome().history;
      for (const Recovery& recovery : errand.outcome().recoveries) {
        ++verdict.recoveries;
        if (recovery.cause.ends_with("is being drained") ||
            recovery.cause.ends_with("of its speed"))
          ++verdict.moves;
        if (recovery.saved.phase == Phase::reverse) ++verdict.recoveries_in_reverse;
        if (!history.empty() && recovery.saved.evaluation > history.back().evaluations)
          ++verdict.recoveries_in_ending;
      }
    }
    return verdict;
  }

  const Plan& plan_;
  SimArchive archive_;
  bool is_archive_healed_ = false;
  bool has_full_zone_ = false;
  World world_;
  SimLog log_{world_, true};
  SimCluster cluster_;
  Audit audit_{cluster_};
  Faults faults_{cluster_, audit_};
  SimClient operator_{cluster_, audit_, {"root", true}};
  std::array<SimClient, 2> users_{{{cluster_, audit_, {"ann"}}, {cluster_, audit_, {"bob"}}}};
  std::deque<Errand> errands_;
};

}  // namespace

Verdict simulate(const Scenario& scenario) {
  try {
    const Plan plan = make_plan(scenario);
    const PlantBug bug(scenario.bug);
    return Story(scenario.seed, plan).tell();
  } catch (const Failure& failure) {
    return {.violation = failure.what()};
  }
}

}  // namespace adhex::sim
