// What a job costs, for planning before it runs.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>
#include <vector>

#include "protocol/job.hpp"
#include "schedule/segments.hpp"

namespace adhex {

/// What a node takes beside its blocks: the process itself, with its buffers.
inline constexpr std::uint64_t process_bytes = std::uint64_t{40} << 20;

/// What is left of so many bytes, if anything.
inline std::uint64_t less(std::uint64_t bytes, std::uint64_t by) {
  return bytes - std::min(bytes, by);
}

/// The conductivity whose gradient the job computes only to hold the other's to its bound. A fit
/// hands out no gradient, and so has none.
const model::Parameter* gauged_conductivity(const Job& job);
/// The parameters whose gradients the job computes, with that one.
std::size_t gradient_fields(const Job& job);
/// Those that a fit holds to draw samples, or a prediction to run them, beside its inputs.
std::size_t fields_for_samples(const Job& job);

/// The bytes that a block holds, or several.
struct MemoryNeeds {
  std::uint64_t fixed = 0;
  std::uint64_t per_slot = 0;  ///< For each checkpoint in memory.
  std::uint64_t per_taped_round = 0;
  /// With this much it has the preferred segments, and recomputes each at most once.
  std::uint64_t ample = 0;
  /// The part of `fixed`, and so of `ample`, that a node holds only once for all its blocks.
  std::uint64_t shared = 0;
  std::uint64_t save = 0;   ///< The largest that one block makes.
  std::uint64_t saves = 0;  ///< The sum of the blocks' largest.
  /// What they take while no save is made, beyond what the reverse pass alone needs.
  std::uint64_t between_passes = 0;
  /// The most from which their ghosts are predicted, and the copies against which their gradients
  /// are saved. They can do without either, and then send more, so `fixed` lacks both.
  std::uint64_t pasts = 0;
  std::uint64_t bases = 0;

  /// What a lean kernel spares of `fixed`, and of `per_taped_round`. See Stepper::set_lean().
  std::uint64_t spared_if_lean = 0;
  std::uint64_t spared_per_round = 0;
  /// The most that a further thread takes to share a block that is not lean. `fixed` lacks it.
  std::uint64_t seam = 0;

  /// The least with which it runs at all.
  std::uint64_t least() const {
    return fixed + per_slot + per_taped_round - spared_if_lean - spared_per_round;
  }
  void make_lean() {
    fixed -= std::exchange(spared_if_lean, 0);
    per_taped_round -= std::exchange(spared_per_round, 0);
    seam = 0;
  }
  /// What it takes beside its tape and its slots, if it does without nothing.
  std::uint64_t unsparing() const {
    return fixed - passing() + passing(saves - save) + pasts + bases;
  }
  /// The part of `fixed` for what comes and goes, if `more` is set aside for saves that overlap.
  std::uint64_t passing(std::uint64_t more = 0) const;
  void operator+=(const MemoryNeeds& other);
};

/// Those, and what it writes.
struct Footprint : MemoryNeeds {
  std::uint64_t disk = 0;           ///< For one copy of its saves and results, at the least.
  std::uint64_t disk_of_steps = 0;  ///< The part that shrinks with the tiles that are awake.
  /// What else it has written by the end of a forward pass, but for the checkpoints.
  std::uint64_t disk_of_rest = 0;
  /// The most that a saved step has beside its checkpoints, its chain and its frames.
  std::uint64_t disk_of_step = 0;
  /// The part for two saved steps and the finished beats' outputs. It includes `disk_of_steps`.
  std::uint64_t disk_of_saves = 0;

  void operator+=(const Footprint& block);
};

/// For each block.
std::vector<Footprint> footprints(const Job& job);

/// What a block's coded checkpoints are expected to take at most, on average over a beat, as a
/// share of `per_slot`. It is 1 unless each tile sleeps through much of the run. The planner has a
/// closer figure, where it can be guessed when the blocks are awake.
double checkpoint_share(const Job& job);

/// The rounds between the saves that the job asks for, or 0.
int save_every_rounds(const Job& job);
/// Those of a job that has the memory and the disks for them.
schedule::Segments preferred_segments(const Job& job);

/// Estimated seconds of one core for one evaluation of the block, with one recomputation.
double estimated_seconds(const Job& job, const model::BlockInfo& block);

/// Throws a bad-input Failure, naming the cause, unless nodes can safely run `job`. This holds a
/// job from any client to the stated limits.
void validate(const Job& job);
/// The part of that which needs no model, and which every release's sound jobs pass.
void validate_numbers(const Job& job);
/// Another part of it, for a problem with signals that may still lack its beats.
void validate_size_of_signals(const model::Problem& problem, std::size_t beats);

}  // namespace adhex
