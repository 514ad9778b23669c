// Flipped bits in banded jobs of several blocks, on a whole simulated cluster.
//
// At the moment of a flip the process forks twice. One child runs on with the checks switched off,
// which tells how far the flip would move the result. The other runs on as a real cluster would.
#include "sim/flips.hpp"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cmath>
#include <fstream>

#include "base/planted.hpp"
#include "sim/sim_client.hpp"

namespace adhex::sim {
namespace {

using namespace std::chrono_literals;
using Draw = std::function<std::optional<Flip>(const Arrays&, Random&)>;

constexpr double promised = 1e-12;
constexpr int flips_per_job = 25;
constexpr rlim_t most_seconds = 30;  ///< Of a child's processor time.

/// What came of one run.
struct Ending {
  enum class Kind : std::uint8_t { crashed, no_result, result };
  Kind kind = Kind::crashed;
  Hash digest;
  bool blames_another = false;  ///< A failed check named a node other than the flip's.
  bool keeps_step = false;      ///< It went on from a saved step after a failed check.
  bool repeats_pass = false;
  std::size_t arrays = 0;
  std::array<std::size_t, 16> ends{};  ///< Of each array among the values. The first is the loss.
  std::array<double, 1 << 17> values{};
};

/// A verification has no arrays to fetch.
bool is_over(const Errand& errand) { return errand.finished() || !errand.outcome().checks.empty(); }

void describe(const Errand& errand, const NodeName& flipped_on, Ending& ending) {
  new (&ending) Ending{Ending::Kind::no_result};
  if (!is_over(errand) || errand.status().summary.state != JobState::done) return;
  ending.kind = Ending::Kind::result;
  ending.digest = errand.fingerprint().digest;
  for (const Recovery& recovery : errand.outcome().recoveries) {
    ending.blames_another |= recovery.cause.starts_with("a check failed on") &&
                             !recovery.cause.starts_with("a check failed on " + flipped_on);
    ending.keeps_step |= recovery.cause.starts_with("a check failed") && recovery.saved.step > 0;
    ending.repeats_pass |= recovery.cause.find("the pass began again") != std::string::npos;
  }
  std::map<std::string, Values> arrays{{"", {errand.outcome().loss}}};
  for (const auto& [piece, bytes] : errand.pieces())
    std::ranges::copy(bytes.to_vector<double>(), std::back_inserter(arrays[piece.first]));
  for (const Check& check : errand.outcome().checks) arrays[check.name] = {check.left, check.right};
  std::size_t size = 0;
  for (const auto& [name, values] : arrays) {
    for (const double value : values) ending.values.at(size++) = value;
    ending.ends.at(ending.arrays++) = size;
  }
}

/// The largest change in any array, relative to that array's largest entry.
double distance(const Ending& calm, const Ending& other) {
  if (other.kind != Ending::Kind::result || other.ends != calm.ends) return INFINITY;
  double worst = 0;
  for (std::size_t array = 0, i = 0; array < calm.arrays; ++array) {
    double largest = 0;
    double change = 0;
    for (; i < calm.ends[array]; ++i) {
      if (std::isnan(calm.values[i]) != std::isnan(other.values[i])) return INFINITY;
      largest = std::fmax(largest, std::abs(calm.values[i]));
      change = std::fmax(change, std::abs(calm.values[i] - other.values[i]));
    }
    if (change > 0) worst = std::max(worst, change / largest);
  }
  return worst;
}

/// Runs the job on three machines, with `moment` as in FlipMoments. A child must not throw into
/// its parent's tests.
void run(const Workload& workload, const FlipMoments::Moment& moment,
         const std::function<void(const Errand&)>& ended) noexcept {
  World world(1);
  SimCluster cluster(world, {.machines = 3, .slowness = 20 / estimated_seconds(workload.job)});
  Audit audit(cluster);
  SimClient client(cluster, audit, {"ann"});
  Errand errand(client, workload, {.token = "job", .job = workload.job});
  const FlipMoments moments(moment);
  errand.start();
  world.run_until([&] { return is_over(errand); }, 10min);
  ended(errand);
}

/// Of the flips in one kind of array.
struct Tally {
  int flips = 0;
  int matter =
      0;  ///< Those that would move a result by more than is promised. The rest are of these.
  int repaired = 0;
  int wrong = 0;
  int without_result = 0;
  int crashed = 0;  ///< A real cluster would go on without that node.
  int blame_another = 0;
  int keep_step = 0;
  int repeat_pass = 0;
  int wrong_from_step = 0;
};

class Campaign {
 public:
  Campaign() { spdlog::set_level(spdlog::level::off); }
  Campaign(const Campaign&) = delete;
  Campaign& operator=(const Campaign&) = delete;
  ~Campaign() { ::munmap(of_child_, sizeof(Ending)); }

  /// Tries so many flips, at seeded moments of the job. A `draw` that gives none is asked again at
  /// the next moment.
  void strike(const Workload& workload, int flips, std::uint64_t seed, const Draw& draw) {
    std::size_t moments = 0;
    run(
        workload, [&](const auto&) { ++moments; },
        [&](const Errand& errand) {
          EXPECT_THAT(errand.outcome().recoveries, testing::IsEmpty());
          EXPECT_LT(errand.outcome().computed_share(), 1);
          describe(errand, "", *calm_);
        });
    Random random(seed);
    std::multiset<std::size_t> due;
    while (std::ssize(due) < flips) due.insert(random.below(moments));
    std::size_t now = 0;
    const auto moment = [&](const std::function<Arrays()>& arrays) {
      for (++now; !is_child_ && !due.empty() && *due.begin() < now; due.erase(due.begin())) {
        const std::optional<Flip> flip = draw(arrays(), random);
        if (!flip) return;
        try_out(*flip, seed);
      }
    };
    run(workload, moment, [&](const Errand& errand) {
      if (!is_child_) return;
      describe(errand, flipped_on_, *of_child_);
      ::_exit(0);
    });
  }

  const Tally& total() { return tallies_["all"]; }
  void print() const {
    fmt::print(
        "array         flips matter repaired wrong no-result crashed blames-another keeps-step "
        "repeats-pass\n");
    for (const auto& [name, of] : tallies_) {
      fmt::print("{:13} {:5} {:6} {:8} {:5} {:9} {:7} {:14} {:10} {:12}\n", name, of.flips,
                 of.matter, of.repaired, of.wrong, of.without_result, of.crashed, of.blame_another,
                 of.keep_step, of.repeat_pass);
    }
  }

 private:
  enum Run : std::uint8_t { unchecked, checked };

  /// Returns in the child at once, and in the parent once the child has ended.
  void fork_with(const Flip& flip, Run as) {
    if (const pid_t child = ::fork(); child != 0) {
      int status = 0;
      ASSERT_EQ(::waitpid(child, &status, 0), child);
      if (status != 0) new (of_child_) Ending{Ending::Kind::crashed};
      return;
    }
    // A flipped count may make a loop endless. A run takes about a tenth of a second.
    const rlimit seconds{most_seconds, most_seconds};
    ::setrlimit(RLIMIT_CPU, &seconds);
    is_child_ = true;
    flipped_on_ = SimHost::computing()->name();
    if (as == unchecked) no_checks_.emplace("flips-go-unnoticed");
    flip.strike();
  }

  void try_out(const Flip& flip, std::uint64_t seed) {
    fork_with(flip, unchecked);
    if (is_child_) return;
    const double moves = distance(*calm_, *of_child_);
    const bool matters = moves > promised;
    if (matters) fork_with(flip, checked);
    if (is_child_) return;
    const Ending& ending = *of_child_;
    const bool has_result = ending.kind == Ending::Kind::result;
    const bool is_right =
        has_result && ending.digest == calm_->digest && distance(*calm_, ending) == 0;
    for (Tally* tally : {&tallies_["all"], &tallies_[flip.array]}) {
      ++tally->flips;
      if (!matters) continue;
      ++tally->matter;
      ++(is_right                               ? tally->repaired
         : has_result                           ? tally->wrong
         : ending.kind == Ending::Kind::crashed ? tally->crashed
                                                : tally->without_result);
      tally->blame_another += ending.blames_another ? 1 : 0;
      tally->keep_step += ending.keeps_step ? 1 : 0;
      tally->wrong_from_step += ending.keeps_step && !is_right ? 1 : 0;
      tally->repeat_pass += ending.repeats_pass ? 1 : 0;
    }
    if (!matters || is_right || !has_result) return;
    fmt::print("seed {}: bit {} of {:016x} in {} moved the result by {:.1e}\n", seed, flip.bit,
               parity_of({flip.word, sizeof(Parity)}), flip.array, distance(*calm_, ending));
  }

  std::unique_ptr<Ending> calm_ = std::make_unique<Ending>();
  /// Shared with the children. One whose index has flipped may write anywhere, so it has no more.
  Ending* of_child_ = static_cast<Ending*>(
      ::mmap(nullptr, sizeof(Ending), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  std::map<std::string, Tally> tallies_;
  bool is_child_ = false;
  NodeName flipped_on_;
  std::optional<PlantBug> no_checks_;
};

/// ADHEX_FLIPS=100-199 gives other seeds. Each has a job of its own.
Tally campaign_of(const Draw& draw, int flips = flips_per_job, std::optional<int> save_every = {}) {
  const char* given = std::getenv("ADHEX_FLIPS");
  const std::string seeds = given != nullptr ? given : "0-3";
  const std::uint64_t last = std::stoull(seeds.substr(seeds.find('-') + 1));
  Campaign campaign;
  for (std::uint64_t seed = std::stoull(seeds); seed <= last; ++seed) {
    Workload workload = banded_workload(seed);
    if (save_every) workload.job.resources.save_every = save_every;
    campaign.strike(workload, flips, seed, draw);
  }
  campaign.print();
  return campaign.total();
}

TEST(Flips, InAnyArrayOfValuesAreRepaired) {
  const Tally all =
      campaign_of([](const Arrays& arrays, Random& random) { return draw_flip(arrays, random); });
  EXPECT_GE(all.matter, all.flips / 10);
  EXPECT_EQ(all.repaired, all.matter);
}

/// So often that saves are recorded between a flip and its discovery.
constexpr int often = 16;

TEST(Flips, BetweenFrequentSavesAreRepairedFromTheLastOne) {
  const Tally all =
      campaign_of([](const Arrays& arrays, Random& random) { return draw_flip(arrays, random); },
                  flips_per_job, often);
  EXPECT_EQ(all.repaired, all.matter);
  EXPECT_GT(all.keep_step, all.matter / 2);
  EXPECT_EQ(all.repeat_pass, 0);
}

struct Target {
  JobKind kind;
  std::string array;
  std::optional<double> near;  ///< The value to strike, or else the largest.
};

/// Bit 50, which moves a value by 12 to 25%.
std::optional<Flip> flip_at(const Target& target, const Arrays& arrays) {
  const auto array = std::ranges::find(arrays, target.array, &model::Guarded::name);
  if (array == arrays.end()) return std::nullopt;
  std::optional<Flip> flip;
  double best = -INFINITY;
  for (const auto& part : array->parts) {
    for (std::size_t i = 0; i + sizeof best <= part.size(); i += sizeof best) {
      const auto value = std::bit_cast<double>(parity_of(part.subspan(i, sizeof best)));
      const double score = target.near ? -std::abs(value - *target.near) : std::abs(value);
      if (value == 0 || score <= best) continue;
      best = score;
      flip = {target.array, &part[i], 50};
    }
  }
  return flip;
}

// 0.3.0 released a wrong result after each of the first four.
TEST(Flips, OfAWeightyValueAreRepaired) {
  for (const Target& target :
       {Target{JobKind::gradient, "adjoint"}, Target{JobKind::gradient, "accumulators"},
        Target{JobKind::gradient, "coefficients"}, Target{JobKind::forward, "state", 0.4},
        Target{JobKind::gradient, "state", 0.4}}) {
    std::uint64_t seed = 0;
    while (banded_workload(seed).job.kind != target.kind) ++seed;
    Campaign campaign;
    campaign.strike(banded_workload(seed), 12, seed,
                    [&](const Arrays& arrays, Random&) { return flip_at(target, arrays); });
    EXPECT_GT(campaign.total().matter, 0) << target.array;
    EXPECT_EQ(campaign.total().repaired, campaign.total().matter) << target.array;
  }
}

TEST(Flips, InTheTangentRunOfAVerificationAreRepaired) {
  Workload workload = banded_workload(0);
  workload.job.kind = JobKind::verify;
  workload.job.resources.save_every = often;
  Campaign campaign;
  campaign.strike(workload, 24, 0, [](const Arrays& arrays, Random& random) -> std::optional<Flip> {
    if (std::ranges::count(arrays, "tangent", &model::Guarded::name) == 0 || random.chance(0.7))
      return std::nullopt;
    const Target target{.array = random.one_of(std::array{"tangent", "state", "samples"}),
                        .near = 0.4 * random.fraction()};
    return flip_at(target, arrays);
  });
  campaign.print();
  EXPECT_GT(campaign.total().matter, 0);
  EXPECT_EQ(campaign.total().repaired, campaign.total().matter);
}

// The four tests below are off, since their flips crash processes, which the sanitizers report. Run
// them with --gtest_also_run_disabled_tests after a change of the checks: they show what those
// miss. See journal/flip-campaign.md.
TEST(Flips, DISABLED_InIndicesTooGiveNoWrongResult) {
  const Tally all = campaign_of(
      [](const Arrays& arrays, Random& random) { return draw_flip(arrays, random, true); });
  EXPECT_EQ(all.wrong + all.without_result, 0);
}

TEST(Flips, DISABLED_InIndicesBetweenFrequentSavesGiveNoWrongResult) {
  const Tally all = campaign_of(
      [](const Arrays& arrays, Random& random) { return draw_flip(arrays, random, true); },
      flips_per_job, often);
  EXPECT_EQ(all.wrong + all.without_result, 0);
}

/// Any word of the process's own memory that is not 0, whether or not a check knows of it.
std::optional<Flip> anywhere(const Arrays& /*arrays*/, Random& random) {
  std::vector<std::pair<std::uintptr_t, std::uintptr_t>> ranges;
  std::size_t bytes = 0;
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    const bool is_heap = line.ends_with("[heap]") || line.ends_with(" 0 ");
    if (!is_heap || line.find(" rw-p ") == std::string::npos) continue;
    ranges.emplace_back(std::stoull(line, nullptr, 16),
                        std::stoull(line.substr(line.find('-') + 1), nullptr, 16));
    bytes += ranges.back().second - ranges.back().first;
  }
  for (;;) {
    std::size_t place = random.below(bytes / sizeof(Parity)) * sizeof(Parity);
    auto range = ranges.begin();
    for (; place >= range->second - range->first; ++range) place -= range->second - range->first;
    const auto* word = std::bit_cast<const std::byte*>(range->first + place);
    if (parity_of({word, sizeof(Parity)}) != 0) return Flip{"heap", word, random.between(0, 63)};
  }
}

TEST(Flips, DISABLED_AnywhereInMemorySeldomGiveAWrongResult) {
  const Tally all = campaign_of(anywhere, 4 * flips_per_job);
  EXPECT_GE(all.repaired, 0.97 * (all.repaired + all.wrong));
}

TEST(Flips, DISABLED_AnywhereInMemoryAreNeverHiddenByAKeptSave) {
  EXPECT_EQ(campaign_of(anywhere, 4 * flips_per_job, often).wrong_from_step, 0);
}

TEST(LeaderFlips, InASavesItemsDeleteNothing) {
  spdlog::set_level(spdlog::level::off);
  std::uint64_t seed = 0;
  while (small_workload(seed).job.kind != JobKind::fit) ++seed;
  const Workload workload = small_workload(seed);
  World world(1);
  SimCluster cluster(world, {.machines = 3, .slowness = 60 / estimated_seconds(workload.job)});
  Audit audit(cluster);
  SimClient client(cluster, audit, {"ann"});
  Errand errand(client, workload, jobs::Submit{.token = "job", .job = workload.job});
  errand.start();
  {
    const PlantBug plant("flip-in-a-saves-items");
    ASSERT_TRUE(world.run_until(
        [&] { return errand.status().standing.saved.value_or(Position()).evaluation >= 2; },
        std::chrono::minutes(10)));
  }
  // The end of the epoch frees all that the last save does not name.
  for (SimNode& node : cluster.nodes()) {
    if (&node == cluster.leader()) continue;
    cluster.kill(node);
    cluster.start(node);
  }
  ASSERT_TRUE(world.run_until([&] { return errand.finished(); }, std::chrono::minutes(30)));
  EXPECT_EQ(audit.violation(), "");
  ASSERT_EQ(errand.status().summary.state, JobState::done);
  for (const Recovery& recovery : errand.outcome().recoveries)
    EXPECT_GE(recovery.saved.evaluation, 2);
}

TEST(LeaderFlips, InAResultsItemsDeleteNothing) {
  spdlog::set_level(spdlog::level::off);
  const PlantBug plant("flip-in-a-results-items");
  const Workload workload = small_workload(0);
  World world(1);
  SimCluster cluster(world, {.machines = 3});
  Audit audit(cluster);
  SimClient client(cluster, audit, {"ann"});
  std::deque<Errand> errands;
  for (int fetches = 0; fetches < 2; ++fetches) {
    Errand& errand =
        errands.emplace_back(client, workload, jobs::Submit{.token = "job", .job = workload.job});
    errand.start();
    ASSERT_TRUE(world.run_until([&] { return errand.finished(); }, std::chrono::minutes(10)));
    world.run_for(std::chrono::minutes(5));
  }
  EXPECT_EQ(errands[0].fingerprint(), errands[1].fingerprint());
  EXPECT_EQ(audit.violation(), "");
}

}  // namespace
}  // namespace adhex::sim
