// Chooses a beat's segments and checkpoints, within the nodes' memory and disks. A driver follows
// its plan, and the leader and `check` ask it what a driver would do. It needs no model, and
// nothing here changes a bit of the result.
//
// It counts on sleeping tiles only as far as that saves recomputation: see Reliance. It goes by a
// guess of them only until a forward pass has shown them: see BandSeen.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "fit/register_counts.hpp"
#include "protocol/assignment.hpp"
#include "protocol/awake.hpp"
#include "protocol/footprint.hpp"
#include "schedule/choose_shape.hpp"

namespace adhex {

/// Fewer checkpoints than this would cost more than any crash, so they are planned even if the
/// disks can't take them. Nothing is saved then.
inline constexpr std::uint64_t fewest_checkpoints = 4;
/// Large jobs leave one part in so many of a node's memory for small ones.
inline constexpr std::uint64_t headroom_divisor = 10;
/// A plan of up to so many rounds is quick to make.
inline constexpr int most_rounds_planned_at_once = 20'000;
/// A Share::disk that sets no limit.
inline constexpr std::uint64_t any_disk = std::uint64_t{1} << 50;

/// What a block takes, or several on one node.
struct Weight : MemoryNeeds {
  double seconds = 0;  ///< Of one core, for one evaluation, if it is always awake.
  std::uint64_t cells = 0;
  std::uint64_t disk_of_steps = 0;  ///< These three are as in its Footprint.
  std::uint64_t disk_of_rest = 0;
  std::uint64_t disk_of_step = 0;
  ADHEX_FIELDS(seconds, fixed, ample, cells, per_slot, per_taped_round, shared, saves, save,
               between_passes, disk_of_steps, disk_of_rest, pasts, bases, disk_of_step,
               spared_if_lean, spared_per_round, seam)

  void operator+=(const Weight& other);
  /// The most that it takes of `free` bytes, which hold its least. It leaves the `headroom`, but
  /// for what the fewest checkpoints need.
  std::uint64_t most_of(std::uint64_t free, std::uint64_t headroom) const;
};

/// For each block. `prints` are the job's footprints().
std::vector<Weight> block_weights(const Job& job, std::span<const Footprint> prints);

/// What a plan depends on of the job, beside its blocks.
struct PlanTerms {
  JobKind kind = JobKind::forward;
  schedule::Segments segments;  ///< With ample memory.
  int save_every = 0;           ///< In rounds.
  bool can_save = false;
  bool sleeps = false;
  double checkpoint_share = 1;
  std::optional<std::uint64_t> memory_per_node;
  fit::RegisterCounts registers;  ///< The blocks' weights have them all.
  ADHEX_FIELDS(kind, segments, save_every, can_save, sleeps, checkpoint_share, memory_per_node,
               registers)
};
PlanTerms plan_terms(const Job& job);
/// Whether each evaluation gets a plan of its own, where memory is tight.
bool is_revised(const PlanTerms& terms);

/// What a job's forward passes and overruns have shown of its band.
struct BandSeen {
  Awake awake;  ///< If it is empty, the guess stands.
  /// A factor on all sizes that rest on the band. It grows whenever a plan is outgrown.
  double slack = 1;
  ADHEX_FIELDS(awake, slack)
  bool operator==(const BandSeen&) const = default;
};

/// What it depends on of the cluster, and of the job's past.
struct Circumstances {
  bool single_machine = false;
  bool has_archive = false;
  bool runs_densely = false;            ///< Some beat has all tiles awake, though the job sleeps.
  std::uint64_t saved_checkpoints = 0;  ///< The disks have these items of its last save already.
  std::uint64_t saved_registers = 0;
  BandSeen band;
  std::optional<int> evaluations;  ///< Those that have ended. Without, the plan holds for all.

  /// What an epoch's later plans must keep of its first.
  struct Manner {
    bool is_lean;
    bool codes_ghosts;
    int depth;  ///< At the most.
  };
  std::optional<Manner> manner;

  bool has_outgrown_a_plan() const { return runs_densely || band.slack > 1; }
};

class CheckpointPlanner {
 public:
  struct Plan {
    schedule::Shape shape;
    schedule::Limits limits;                ///< Within which it was chosen.
    std::vector<schedule::Budget> budgets;  ///< Each node's, before its savings.
    /// How often the mean round is computed again after the forward pass.
    double recomputations = 0;

    bool is_lean() const { return budgets.front().is_lean; }
    /// An evaluation's time, over that with one recomputation and ample memory.
    double time() const;
  };

  /// It refers to its arguments. `guess` is the job's guess_awake().
  CheckpointPlanner(const PlanTerms& terms, std::span<const Weight> blocks, const Awake& guess,
                    Circumstances circumstances = {})
      : terms_(terms), blocks_(blocks), guess_(guess), circumstances_(std::move(circumstances)) {}

  /// With all teams' blocks on these nodes. Nothing if a share lacks its blocks' least memory, or
  /// if no plan has the Manner that is asked for.
  std::optional<Plan> plan(std::span<const std::uint32_t> node_of_block,
                           std::span<const Share> shares) const;
  /// An evaluation's time by that plan, over its time with ample memory and disks. It is 1 if
  /// there is no plan.
  double slowdown(std::span<const std::uint32_t> node_of_block,
                  std::span<const Share> shares) const;

  /// With the blocks dealt in turn to so many idle machines, each of which offers `machine`.
  std::optional<Plan> plan_on(std::size_t machines, const Share& machine) const;
  /// The fewest such machines on which it recomputes once with no lean kernel, and on which it
  /// still has a plan once `losses` of them are gone. Nothing if not even a machine for each block
  /// will do.
  std::optional<std::size_t> fewest_machines(const Share& machine, std::size_t losses) const;

 private:
  /// How far a plan counts on sleeping tiles. If it counts on them in vain, its epoch ends.
  enum class Reliance : std::uint8_t {
    none,
    /// The same, but ghosts go uncoded, and so need no memory for their pasts.
    none_and_uncoded,
    /// The tape and each checkpoint are as large as at the node's busiest moment.
    peak,
    /// The checkpoints have their mean size, so there must be enough of them to sample the beat.
    mean,
  };
  struct Load;

  static bool counts_on_band(Reliance reliance) { return reliance >= Reliance::peak; }
  static bool suits(Reliance reliance, const schedule::Shape& shape);
  std::vector<Load> loads_of(std::span<const std::uint32_t> node_of_block, std::size_t nodes) const;
  schedule::Budget budget_of(const Load& load, const Share& share, Reliance reliance) const;
  /// The shares of their dense sizes that saved steps take, and checkpoints.
  std::pair<double, double> sizes_on_disks(Reliance reliance) const;
  schedule::Limits limits_of(std::span<const Load> loads, std::span<const Share> shares,
                             Reliance reliance) const;
  std::optional<Plan> plan_with(Reliance reliance, std::span<const Load> loads,
                                std::span<const Share> shares) const;
  /// With a checkpoint for each segment, and as much room as each moment leaves for its tape.
  std::optional<Plan> tapered_plan(std::span<const Load> loads,
                                   std::span<const Share> shares) const;
  /// With the kernel as `blocks_` have it.
  std::optional<Plan> plan_as_given(std::span<const std::uint32_t> node_of_block,
                                    std::span<const Share> shares) const;
  /// What is left of a node's disk, for one copy of its blocks' steps and checkpoints.
  std::uint64_t room_on(std::uint64_t disk, const Weight& blocks) const;
  double coded(double share) const;
  const Awake& awake() const;
  double slack() const { return circumstances_.band.slack; }
  std::optional<int> evaluations() const;
  bool has_band() const;
  std::uint64_t most_saved() const;
  bool saves() const { return terms_.can_save && !circumstances_.single_machine; }

  const PlanTerms& terms_;
  std::span<const Weight> blocks_;
  const Awake& guess_;
  Circumstances circumstances_;
};

/// An evaluation's time with so many recomputations, over its time with one.
double time_factor(double recomputations);

}  // namespace adhex
