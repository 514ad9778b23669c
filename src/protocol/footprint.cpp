#include "protocol/footprint.hpp"

#include <algorithm>
#include <bit>
#include <cmath>

#include "band/tiles.hpp"
#include "fit/site_fronts.hpp"
#include "model/band/bound.hpp"
#include "model/beat_memory.hpp"
#include "model/equation.hpp"
#include "model/sources.hpp"
#include "protocol/cost_model.hpp"
#include "protocol/limits.hpp"
#include "sweep/saves.hpp"
#include "sweep/seeds.hpp"

namespace adhex {
namespace {

constexpr std::uint64_t word = sizeof(double);

/// The length at which tape and checkpoints take least memory. Each checkpoint is also written to
/// two disks, so segments go from fold to fold where that leaves enough of them, and rounds are
/// short.
int segment_length(const model::Problem& problem) {
  constexpr int fewest_segments = 8;
  constexpr int most_steps = 128;
  const model::Equation& equation = equation_of(problem);
  const model::BlockInfo& block = problem.blocks.front();
  const auto state = static_cast<double>(block.stored * word * equation.info().states.size());
  const auto taped = static_cast<double>(equation.memory(problem, block).taped_round);
  const int rounds = problem.rounds();
  const auto balanced = static_cast<int>(std::sqrt(rounds * state / std::max(taped, state / 64)));
  const auto share = static_cast<int>(std::bit_ceil(0U + rounds / fewest_segments));
  const int longest = std::min(schedule::fold_rounds, most_steps / problem.round_steps);
  return std::max(balanced, std::min(longest, share));
}

std::uint64_t sent_fields(const Job& job) {
  const model::EquationInfo& equation = equation_of(job.problem).info();
  return job.kind == JobKind::forward ? equation.states.size() : equation.adjoint_fields();
}

std::uint64_t lanes_of(const Job& job) { return job.kind == JobKind::forward ? 1 : 2; }

/// Its plan's links, each with its routes, and with the messages and the predictors of each lane.
/// Deep ghosts around small blocks make thousands.
std::uint64_t memory_of_links(const Job& job, const model::BlockInfo& block) {
  constexpr std::uint64_t of_routes = 1024;
  constexpr std::uint64_t of_lane = 1152;
  constexpr std::uint64_t of_predictors = 256;
  const model::Problem& problem = job.problem;
  const Partition partition = problem.partition();
  const int depth = equation_of(problem).info().radius * problem.round_steps;
  const Box padded = problem.grid.pad(partition.box(block.id), depth);
  const Index one{1, 1, 1};
  std::uint64_t places =
      Box{partition.place_of(padded.lo), partition.place_of(padded.hi - one) + one}.size();
  if (problem.grid.periodic == std::array<bool, 3>{})
    places = std::min<std::uint64_t>(places, problem.blocks.size());
  return (places - 1) * (of_routes + lanes_of(job) * (of_lane + sent_fields(job) * of_predictors));
}

/// Each lane has a past for each way, and all ghosts may be awake at once. A past is four words, or
/// for rounded ghosts up to five, and their pool may waste one more.
std::uint64_t memory_of_pasts(const Job& job, const model::BlockInfo& block) {
  const std::uint64_t words = job.problem.sleeps ? 6 : 4;
  return 2 * lanes_of(job) * words * word * (block.padded - block.cells) * sent_fields(job);
}

/// The beats' lists are inputs, and are held twice while they load. The loss has one beat's, also
/// twice for a moment. A fit has two made-up recordings of each, and screens one beat's points.
/// The ghosts are taken to have as many of the regions' runs as the cells.
std::uint64_t memory_of_lists(const Job& job, const model::BlockInfo& block,
                              const ListSizes& lists) {
  const std::uint64_t points = job.kind == JobKind::fit ? 4 * lists.all + 6 * lists.longest
                                                        : 2 * lists.all + 3 * lists.longest;
  return points + model::most_bytes_of_run * lists.runs * block.padded / block.cells;
}

/// Without its receivers and wavelets, which copies share.
std::uint64_t memory_of_copy(const model::Problem& problem) {
  std::uint64_t bytes = problem.blocks.size() * sizeof(model::BlockInfo);
  if (problem.signals) {
    bytes += problem.signals->positions.size() * sizeof(Point);
    for (const model::Lead& lead : problem.signals->leads)
      bytes += sizeof lead + lead.name.size() + (lead.parts.size() + 1) * sizeof(model::Lead::Part);
  }
  for (const model::Beat& beat : problem.beats) {
    bytes += sizeof beat + beat.stimuli.size() * sizeof(model::Stimulus);
  }
  return bytes;
}

/// A node's driver and its worker each have the job, also encoded, and decoding takes more.
std::uint64_t memory_of_job(const Job& job) {
  constexpr std::uint64_t copies = 6;
  const std::optional<model::Problem> folded = job.problem.folded();
  std::uint64_t bytes =
      memory_of_copy(job.problem) + job.inputs.size() * job.problem.blocks.size() * sizeof(Hash);
  for (const model::Beat& beat : folded ? folded->beats : job.problem.beats) {
    bytes += beat.receivers.size() * sizeof(model::Receiver);
    for (const model::Stimulus& stimulus : beat.stimuli) bytes += stimulus.wavelet.size() * word;
  }
  // A search has two more of its settings.
  for (const fit::SiteRegion& region : job.fit.site_regions)
    bytes += 2 * region.points.size() * (sizeof(Point) + word);
  return copies * bytes;
}

/// A node adds up its blocks' and its children's, and reports them. See base/packed_sums.hpp.
std::uint64_t memory_of_region_sums(const Job& job) {
  constexpr std::uint64_t copies = 16;
  constexpr std::uint64_t of_two_sums = 32;
  std::uint64_t lists = 0;
  for (const fit::Unknown& unknown : job.fit.unknowns) lists += unknown.is_fibre() ? 9 : 1;
  return copies * lists * job.fit.regions * of_two_sums;
}

/// The same of the electrodes' sums, whose totals then come back in a stage.
std::uint64_t memory_of_signal_sums(const model::Problem& problem) {
  constexpr std::uint64_t of_sum = 128;
  if (!problem.signals) return 0;
  return of_sum * problem.beats.size() * problem.signals->electrodes() *
         problem.signals->samples_before(problem.steps);
}

/// They are no fields, and beat_memory() counts them.
std::uint64_t inputs_of_signals(const Job& job) {
  std::uint64_t count = 0;
  for (int beat = 0; job.problem.signals && beat < std::ssize(job.problem.beats); ++beat)
    count += job.inputs.count(model::observed_signals_name(beat));
  return count;
}

/// A state has a hash at each fold and at each segment's start, and a save has two copies of them.
/// With little memory each round is a segment, but a run of millions would then never end.
std::uint64_t memory_of_hashes(const schedule::Segments& preferred) {
  constexpr int most_short_segments = 1 << 16;
  const int segments = std::max(preferred.count(0, preferred.rounds), most_short_segments);
  const std::uint64_t hashes =
      std::min(preferred.rounds, segments + preferred.rounds / schedule::fold_rounds);
  return 4 * hashes * (sizeof(int) + sizeof(std::uint64_t));
}

/// A fit's sources count as wide as they may become, where they start.
model::Problem with_widest_sources(const Job& job) {
  model::Problem problem = job.problem;
  if (job.kind != JobKind::fit || job.fit.sources.empty()) return problem;
  Values numbers = numbers_of(problem);
  for (std::size_t i = model::source_radius; i < numbers.size(); i += model::source_numbers) {
    numbers[i] = job.fit.sources[i].bounds[1];
  }
  place_sources(numbers, problem);
  return problem;
}

/// Frequent saves make segments short, but don't earn a job more memory.
int ample_slots(const Job& job, const schedule::Segments& preferred) {
  const int most = 2 * (preferred.rounds / segment_length(job.problem) + 1);
  return std::clamp(preferred.count(0, preferred.rounds) - 1, 1, most);
}

/// See model/band/paths.hpp. A padded cell has its number, fork, weight and flow. An owned one has
/// its transit, weight and flow.
std::uint64_t memory_of_paths(const model::BlockInfo& block) {
  return (5 + 32 + 8 + 8) * block.padded + (16 + 8 + 8) * block.cells;
}

/// Each piece of a saved step, and of the `outputs` that must find room beside it, has a label. The
/// step also has its ledgers, and a record of each tile.
std::uint64_t disk_beside_arrays(const model::Problem& problem, const model::BlockInfo& block,
                                 std::uint64_t outputs) {
  constexpr std::uint64_t of_piece = 256;
  constexpr std::uint64_t of_ledgers = 512;
  constexpr std::uint64_t of_tile = 96;
  const std::uint64_t pieces =
      outputs + 2 + sweep::chunk_ends(problem, 2 * problem.rounds()).size();
  std::uint64_t tiles = problem.sleeps ? 1 : 0;
  for (const int side : problem.partition().box(block.id).shape())
    tiles *= side / band::tile_side + 4;
  return pieces * of_piece + of_ledgers + tiles * of_tile;
}

/// With several starts a fit keeps the best one's fields, and copies of the stand-ins for inputs.
/// With signals it also marks the cells that its searches dispute.
std::uint64_t fields_for_searches(const Job& job) {
  const bool has_signals = job.kind == JobKind::fit && job.problem.signals;
  if (job.fit.inside.empty() && !has_signals) return 0;
  return gradient_fields(job) + 3 * job.fit.inside.size() + (job.problem.signals ? 2 : 0);
}

/// What follows from the block's cells and ghosts, and the values of its `readout`.
Footprint footprint_of_cells(const Job& job, const model::BlockInfo& block, std::uint64_t readout) {
  const model::Problem& problem = job.problem;
  const model::Equation& equation = equation_of(problem);
  const model::StepperMemory kernel = equation.memory(problem, block);
  const std::uint64_t owned = block.cells * word;
  const std::uint64_t padded = block.padded * word;
  const std::uint64_t ghosts = padded - owned;
  const std::uint64_t state = owned * equation.info().states.size();
  const std::uint64_t samples = readout * sizeof(model::Sample);
  const std::uint64_t longest = std::max(owned, readout * word);
  const std::uint64_t wanted = gradient_fields(job);
  const std::uint64_t inputs = job.larchmont_seed ? 6 : job.inputs.size() - inputs_of_signals(job);
  const std::uint64_t readouts = problem.beats.size() + model::further_fields(problem);
  // A fit puts its readouts by, and has two copies of other recordings. Its ensemble also needs
  // room beside the optimiser's, for the fields, their trust, truths, errors and ends.
  const std::uint64_t for_ending =
      (job.kind == JobKind::fit ? 3 * readouts : 0) + (job.fit.members > 0 ? 6 * wanted + 1 : 0);
  const bool adds_widely = equation.info().wide_adjoint && problem.beats.size() > 1 &&
                           (job.kind == JobKind::gradient || job.kind == JobKind::verify);
  const std::uint64_t outputs = readouts + (adds_widely ? 2 : 1) * wanted + for_ending +
                                fields_for_searches(job) + fields_for_samples(job);
  const std::uint64_t kept = job.kind == JobKind::fit ? fit::most_registers(job.fit) : 0;

  const std::uint64_t geometry =
      problem.partition().box(block.id).size() * 2 + owned / 2 + 3 * ghosts;
  // A lane has a message on its way out, and up to two that have come.
  const std::uint64_t messages = 3 * lanes_of(job) * ghosts * sent_fields(job);
  const std::uint64_t registers = longest * (inputs + outputs + 1) + owned * kept;
  Footprint print{{.fixed = kernel.forward + geometry + messages + registers + samples}};
  // Registers are copied to be kept, here and on their holders, and inputs to be padded.
  std::uint64_t between_beats = std::max(2 * longest * outputs, padded * inputs);
  std::uint64_t save = std::max(state + samples, longest * outputs);
  std::uint64_t step = state;
  if (job.kind != JobKind::forward) {
    step = owned * equation.info().adjoint_fields() + padded * wanted + kernel.accumulators;
    save = std::max(save, step);
    const std::uint64_t seeds = problem.signals ? samples : samples / sweep::stretches_of_seeds;
    const std::uint64_t in_reverse = padded * wanted + seeds;
    print.fixed += kernel.reverse + in_reverse;
    print.seam = kernel.seam;
    print.per_slot = state;
    print.per_taped_round = kernel.taped_round;
    print.spared_per_round = less(kernel.taped_round, kernel.lean_taped_round);
    if (job.kind == JobKind::gradient && problem.beats.size() == 1) {
      print.fixed -= longest * wanted;  // Its gradients have registers only after the beat.
      between_beats += longest * wanted;
    }
    between_beats = less(between_beats, in_reverse + state + kernel.lean_taped_round);
    if (problem.sleeps) {
      print.bases = padded * wanted;
      print.between_passes =
          less(memory_of_paths(block), kernel.reverse + in_reverse + messages + longest);
    }
  }
  print.between_passes = std::max(print.between_passes, less(between_beats, messages));
  print.disk_of_steps = 2 * step;
  const std::uint64_t of_headers = disk_beside_arrays(problem, block, outputs);
  // The result has pieces of its own for the finished beats' maps, so they are on the disks twice.
  const std::uint64_t finished = problem.beats.size() > 1 ? wanted + readouts - 1 : 0;
  print.disk_of_step = of_headers + step + samples + longest * finished;
  if (job.kind == JobKind::verify) {
    print.fixed += kernel.tangent + longest * (2 * wanted + 2);
    save = std::max(save, 2 * (state + samples));
    print.disk_of_step = std::max(print.disk_of_step + samples, of_headers + 2 * (state + samples));
  }
  print.disk_of_saves = longest * outputs + 2 * samples + print.disk_of_steps;
  const std::uint64_t lasting = owned * (kept + problem.frame_count());
  print.disk = longest * inputs + lasting + print.disk_of_saves;
  // Only earlier beats have outputs by then. A sample is coded to about half its size.
  const std::uint64_t carried = problem.beats.size() > 1 ? longest * outputs : 0;
  print.disk_of_rest = lasting + carried + samples / 2;
  print.save = print.saves = save;
  print.spared_if_lean = less(kernel.forward, kernel.lean_forward);
  print.pasts = memory_of_pasts(job, block);
  print.fixed += print.passing() + (std::uint64_t{64} << 10);
  return print;
}

/// A step of the reverse pass is one piece, and is held twice while it is encoded. A small one's
/// copy is among the process's buffers.
std::uint64_t memory_of_encoding(const Job& job, const Footprint& of_cells) {
  const bool counts = job.kind != JobKind::forward && !job.problem.upgraded;
  return counts ? less(of_cells.save, process_bytes / 5) : 0;
}

/// An earlier release planned only for cells, and its job must still fit where it ran. So the rest
/// counts only beyond what a machine has above its `--memory`, or a node may take above its limit.
std::uint64_t forgiven(const model::Problem& problem, const Footprint& of_cells) {
  return problem.upgraded ? std::max(of_cells.fixed / 4, process_bytes / problem.blocks.size()) : 0;
}

}  // namespace

/// A save is held until it is written, and others' arrive here, about as large as the node's own.
std::uint64_t MemoryNeeds::passing(std::uint64_t more) const {
  return std::max(between_passes, save + more + std::min(saves, limits::arriving_bytes + save));
}

void MemoryNeeds::operator+=(const MemoryNeeds& other) {
  const std::uint64_t twice = std::min(shared, other.shared);
  const std::uint64_t lasting = fixed - passing() + other.fixed - other.passing() - twice;
  shared += other.shared - twice;
  per_slot += other.per_slot;
  per_taped_round += other.per_taped_round;
  ample += other.ample - twice;
  save = std::max(save, other.save);
  saves += other.saves;
  between_passes += other.between_passes;
  pasts += other.pasts;
  bases += other.bases;
  spared_if_lean += other.spared_if_lean;
  spared_per_round += other.spared_per_round;
  seam = std::max(seam, other.seam);
  fixed = lasting + passing();
}

void Footprint::operator+=(const Footprint& block) {
  MemoryNeeds::operator+=(block);
  disk += block.disk;
  disk_of_rest += block.disk_of_rest;
  disk_of_step += block.disk_of_step;
  disk_of_steps += block.disk_of_steps;
  disk_of_saves += block.disk_of_saves;
}

/// A tile is awake for about 48 ms, and is coded to half its size. In a longer run it may never
/// freeze, since its plateau ends. A verification runs densely too.
double checkpoint_share(const Job& job) {
  const double ms = job.problem.steps * job.problem.dt;
  const bool freezes = job.problem.sleeps && !job.problem.signals;
  return freezes && job.kind != JobKind::verify && ms >= 80 && ms <= 160 ? 0.4 : 1;
}

int save_every_rounds(const Job& job) {
  const int steps = job.resources.save_every.value_or(0);
  return steps == 0 ? 0 : std::max(steps / job.problem.round_steps, 1);
}

/// A job that is still being read may have no steps yet.
schedule::Segments preferred_segments(const Job& job) {
  return schedule::Segments::cut(std::max(job.problem.rounds(), 1), save_every_rounds(job),
                                 segment_length(job.problem));
}

std::vector<Footprint> footprints(const Job& job) {
  const model::Problem& problem = job.problem;
  const bool reversed = job.kind != JobKind::forward;
  const schedule::Segments preferred = preferred_segments(job);
  const int slots = ample_slots(job, preferred);
  const std::uint64_t shared = problem.upgraded ? 0
                                                : memory_of_job(job) + memory_of_region_sums(job) +
                                                      memory_of_signal_sums(problem);
  // A block has a problem of its own to change stimuli in, and another for a coarse grid.
  const std::uint64_t copies =
      (fit::stimuli_may_change(problem, job.kind == JobKind::fit) ? 1 : 0) +
      (job.fit.coarse ? 1 : 0);
  const std::uint64_t hashes = reversed ? memory_of_hashes(preferred) : 0;
  const std::uint64_t own = copies * memory_of_copy(problem) + hashes;
  const std::vector<model::BeatMemory> beats = beat_memory(with_widest_sources(job), reversed);
  std::vector<Footprint> prints;
  for (std::size_t i = 0; i < problem.blocks.size(); ++i) {
    Footprint& print =
        prints.emplace_back(footprint_of_cells(job, problem.blocks[i], beats[i].readout));
    const ListSizes lists = i < job.lists.size() ? job.lists[i] : ListSizes();
    const std::uint64_t brought = own + beats[i].bytes + memory_of_links(job, problem.blocks[i]) +
                                  memory_of_lists(job, problem.blocks[i], lists);
    print.shared = shared + memory_of_encoding(job, print);
    print.fixed += print.shared + less(brought, forgiven(problem, print));
    print.ample =
        print.unsparing() + slots * print.per_slot + preferred.length * print.per_taped_round;
    print.disk += lists.all;
    print.disk_of_step += hashes / 4;
  }
  return prints;
}

double estimated_seconds(const Job& job, const model::BlockInfo& block) {
  const model::Problem& problem = job.problem;
  const double cells = static_cast<double>(block.cells + block.stored) / 2;
  const auto states = static_cast<double>(equation_of(problem).info().states.size());
  const double forward = cells * problem.steps * states * cost::per_state_and_step +
                         problem.rounds() * cost::per_round;
  return forward * static_cast<double>(problem.beats.size()) *
         (job.kind == JobKind::forward ? 1 : cost::gradient_in_forward_passes);
}

const model::Parameter* gauged_conductivity(const Job& job) {
  const bool is_bounded = job.kind == JobKind::gradient || job.kind == JobKind::verify;
  return is_bounded ? model::second_conductivity(job.problem) : nullptr;
}

// A sample's tissue is held twice while it stands in. An output has three sums, which become its
// interval.
std::size_t fields_for_samples(const Job& job) {
  if (job.fit.sampling) {
    const std::vector<fit::Change> changes = fit::changes_of(job.fit.unknowns);
    const std::size_t stand_ins = varied_parameters(changes).size() + 1;  // With a factor's start.
    return sample_names(changes, job.fit.members).size() + 2 * stand_ins;
  }
  if (job.samples.list.empty()) return 0;
  return 3 * (job.problem.beats.size() + model::further_fields(job.problem)) +
         2 * varied_parameters(job.samples.changes).size();
}

std::size_t gradient_fields(const Job& job) {
  return std::ranges::count(job.problem.parameters, true, &model::Parameter::differentiate) +
         (gauged_conductivity(job) != nullptr ? 1 : 0);
}

}  // namespace adhex
