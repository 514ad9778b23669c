// How far a job has come, and what it found.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "fit/beat_outcome.hpp"
#include "fit/samples.hpp"
#include "model/band/estimate.hpp"
#include "protocol/piece.hpp"
#include "schedule/segments.hpp"
#include "sweep/receipt.hpp"

namespace adhex {

/// `coarse` is all that a fit does on its coarse grid, before the evaluation.
enum class Phase : std::uint8_t { loading, forward, reverse, finishing, coarse };

/// A place in a job.
struct Position {
  int evaluation = 0;
  int beat = 0;
  Phase phase = Phase::loading;
  int step = 0;  ///< The time step, which falls in reverse.
  ADHEX_FIELDS(evaluation, beat, phase, step)
};

/// Seconds of thread time, and other totals, over all nodes.
struct Effort {
  double computing = 0;
  double recomputing = 0;
  double packing = 0;  ///< Packing, coding and applying ghosts.
  double saving = 0;
  double other = 0;               ///< Parameters, the loss and the optimiser.
  double waiting = 0;             ///< Threads with no block to run.
  std::uint64_t cell_steps = 0;   ///< Of simulated cells: forward, recomputed and reverse.
  std::uint64_t ghost_bytes = 0;  ///< Sent between nodes.
  std::uint64_t saved_bytes = 0;
  /// What cell_steps would be with every tile awake. Plans and progress count these.
  std::uint64_t dense_cell_steps = 0;
  ADHEX_FIELDS(computing, recomputing, packing, saving, other, waiting, cell_steps, ghost_bytes,
               saved_bytes, dense_cell_steps)
  void add(const Effort& other);
};

/// Whether a job waits for a piece.
enum class Lack : std::uint8_t {
  none,
  awaited,
  stranded,  ///< No member has a copy, and it can't be computed again.
};

/// What a running job's driver knows of it.
struct Standing {
  Position position;              ///< Of its slowest block.
  std::optional<Position> saved;  ///< The last save that is on two machines and recorded.
  double fraction_done = 0;
  NodeName waiting_for;  ///< The node that has had the least time to spare lately.
  std::string note;      ///< Why it is delayed, if it is.
  Effort effort;         ///< In this epoch.
  /// For each node, its threads' cell-steps for each second that they ran lately; 0 if unknown.
  std::vector<float> rates;
  /// What the plan still has to compute for this evaluation, once there is a plan.
  std::optional<std::uint64_t> cell_steps_left;
  /// For each node, the share of its threads' time that the job used lately; empty if unknown.
  std::vector<float> busy;
  std::uint32_t unused = 0;  ///< Holds its place in stored records.
  int beats_at_once = 1;     ///< From position.beat on.
  Lack lack = Lack::none;
  std::optional<NodeName> stuck;  ///< A node that has long tried in vain to write or read a piece.
  std::string fit_phase;          ///< The name of what a fit is doing, for the user.
  bool cannot_save = false;       ///< So it would lose work if it gave up its nodes now.
  bool lacks_room = false;  ///< It has long waited for room on the disks, and computes nothing.
  ADHEX_FIELDS(position, saved, fraction_done, waiting_for, note, effort, rates, cell_steps_left,
               busy, unused, beats_at_once, lack, stuck, fit_phase, cannot_save, lacks_room)
};

struct Recovery {
  std::string cause;
  Position position;   ///< Where the job was.
  Position saved;      ///< Where it went on from.
  double seconds = 0;  ///< From the fault until the job was back at `position`.
  std::uint64_t redone_cell_steps = 0;
  /// How many blocks went back to `saved`. Results of 0.1.0 don't say.
  std::optional<std::uint32_t> replayed_blocks;
  bool is_unlocated = false;  ///< All who knew `position` were lost, so it is only the least.
  ADHEX_FIELDS(cause, position, saved, seconds, redone_cell_steps, replayed_blocks, is_unlocated)
};

/// An array of a result: for each block, an owned vector.
struct Output {
  std::string name;  ///< As in the result's folder: "activation_0", "grad_sigma_l", "sigma_l".
  std::string item;  ///< Its name in the manifest.
  ADHEX_FIELDS(name, item)
};

/// Beats that were saved side by side in the midst of their passes.
struct SavedBeats {
  int first = 0;
  int end = 0;
  Position at;  ///< Its phase and step.
  std::optional<schedule::Segments> segments;
  int depth = 0;      ///< How many checkpoints their saves were planned to hold.
  Manifest manifest;  ///< Of the passes alone, and with every epoch in `first_beats`.
  ADHEX_FIELDS(first, end, at, segments, depth, manifest)

  bool has(int beat) const { return first <= beat && beat < end; }
};

/// A save. All its pieces are on two machines before it is recorded.
struct Progress {
  Epoch epoch = 0;
  std::uint32_t save = 0;
  Position position;
  /// All that the job needs. Any other item of the job up to (epoch, save) is garbage.
  Manifest manifest;
  std::vector<fit::Iteration> history;
  std::vector<Output> preview;  ///< A fit's fields at the last iteration in `history`.
  std::vector<Recovery> recoveries;
  Bytes state;  ///< The driver's own.
  /// It goes back behind the last save, whose pieces may yet return. The leader holds that one.
  bool holds_last = false;
  /// Later beats of the evaluation, for which there were too few teams. Their items are needed too.
  std::vector<SavedBeats> left_over;
  ADHEX_FIELDS(epoch, save, position, manifest, history, preview, recoveries, state, holds_last,
               left_over)
};

/// One of `verify`'s tests.
struct Check {
  std::string name;
  double left = 0;
  double right = 0;
  double error = 0;
  double tolerance = 0;
  bool passed = false;
  bool tests_nothing = false;  ///< Any derivative would pass it, so it has not passed.
  ADHEX_FIELDS(name, left, right, error, tolerance, passed, tests_nothing)
};

struct Outcome {
  double loss = 0;
  double misfit = 0;
  std::vector<BeatOutcome> beats;
  Digest digest;  ///< Of the loss and all outputs.
  Manifest manifest;
  std::vector<Output> outputs;
  bool saved = false;  ///< Whether the outputs are on two machines.
  double seconds = 0;  ///< From the inputs being on the nodes to the checked, saved result.
  double load_seconds = 0;
  sweep::Receipt receipt;
  Effort effort;
  std::vector<Recovery> recoveries;
  std::vector<fit::Iteration> history;
  std::string verdict;  ///< Why a fit stopped.
  std::vector<Check> checks;
  std::uint64_t computed_cells = 0;  ///< Stepper::computed_cells(), over the blocks.
  std::uint32_t nodes = 0;
  std::uint32_t threads = 0;
  std::uint32_t dense_reruns = 0;  ///< Of beats, in all evaluations: see BeatOutcome.
  /// In a fit to planted fields, each one's error as a share of the first guess's.
  std::map<std::string, double> field_errors;
  Values source_gradient;  ///< A gradient job's, by its sources' numbers: see model/sources.hpp.
  Bytes timeline;          ///< See timeline/packing.hpp. Results from before 0.4.0 have none.
  /// The parts of `digest`, by output, so that some can be fetched alone. It may be empty.
  std::map<std::string, Digest> digests;
  /// Of beats that did not change to a dense run: in the usual band, or densely once more.
  std::uint32_t other_reruns = 0;
  std::vector<fit::Sample> samples;  ///< A fit's.
  /// A gradient job's, of each try in which a beat slept.
  std::vector<model::Estimate> estimates;
  std::optional<fit::Handover> handover;  ///< A fit's.
  ADHEX_FIELDS(loss, misfit, beats, digest, manifest, outputs, saved, seconds, load_seconds,
               receipt, effort, recoveries, history, verdict, checks, computed_cells, nodes,
               threads, dense_reruns, field_errors, source_gradient, timeline, digests,
               other_reruns, samples, estimates, handover)

  /// How often a beat was computed again to keep the bound.
  std::uint32_t reruns() const { return dense_reruns + other_reruns; }
  /// The mean of the beats'.
  double computed_share() const;
  /// The part of `digest` that is not of arrays.
  Digest digest_of_numbers() const;
};

}  // namespace adhex
