#include "protocol/footprint.hpp"

#include <algorithm>
#include <bit>
#include <cmath>

#include "model/readout.hpp"
#include "protocol/cost_model.hpp"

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

/// A block's share. It holds them as an input, in the loss, and in two made-up recordings.
std::uint64_t memory_of_centres(const model::Problem& problem) {
  std::uint64_t points = 0;
  for (const model::Beat& beat : problem.beats) {
    if (beat.recording && beat.recording->centred) points += beat.recording->points;
  }
  return 4 * sizeof(model::Centre) * points / problem.blocks.size();
}

/// Frequent saves make segments short, but don't earn a job more memory.
std::uint64_t ample_memory(const Job& job, const Footprint& print) {
  const schedule::Segments segments = preferred_segments(job);
  const int most = 2 * (segments.rounds / segment_length(job.problem) + 1);
  const int slots = std::clamp(segments.count(0, segments.rounds) - 1, 1, most);
  return print.fixed + slots * print.per_slot + segments.length * print.per_taped_round;
}

}  // namespace

void Footprint::operator+=(const Footprint& block) {
  MemoryNeeds::operator+=(block);
  disk += block.disk;
  disk_of_inputs += block.disk_of_inputs;
  disk_of_steps += block.disk_of_steps;
  save = std::max(save, block.save);
}

/// A tile is awake for about 48 ms, and is coded to half its size. In a longer run it may never
/// freeze, since its plateau ends. A verification runs densely too.
double checkpoint_share(const Job& job) {
  const double ms = job.problem.steps * job.problem.dt;
  return job.problem.sleeps && job.kind != JobKind::verify && ms >= 80 && ms <= 160 ? 0.4 : 1;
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

Footprint footprint(const Job& job, const model::BlockInfo& block) {
  const model::Problem& problem = job.problem;
  const model::Equation& equation = equation_of(problem);
  const model::StepperMemory kernel = equation.memory(problem, block);
  const std::uint64_t owned = block.cells * word;
  const std::uint64_t padded = block.padded * word;
  const std::uint64_t ghosts = padded - owned;
  const std::uint64_t state = owned * equation.info().states.size();
  const std::uint64_t readout = model::readout_size(problem, block);
  const std::uint64_t samples = readout * sizeof(model::Sample);
  const std::uint64_t longest = std::max(owned, readout * word);
  const std::uint64_t wanted =
      std::ranges::count(problem.parameters, true, &model::Parameter::differentiate);
  const std::uint64_t inputs = job.larchmont_seed ? 6 : job.inputs.size();
  // A fit puts its readouts by, and has two copies of other recordings. Its ensemble also needs
  // room beside the optimiser's, for the fields, their trust, truths, errors and ends.
  const std::uint64_t for_ending = (job.kind == JobKind::fit ? 3 * problem.beats.size() : 0) +
                                   (job.fit.members > 0 ? 6 * wanted + 1 : 0);
  const std::uint64_t outputs = problem.beats.size() + wanted + for_ending;
  const std::uint64_t kept = job.kind == JobKind::fit ? fit::most_registers(job.fit) : 0;

  const std::uint64_t geometry =
      problem.partition().box(block.id).size() * 2 + owned / 2 + 3 * ghosts;
  // Two exchanges' messages each way, and each way's history for predicting them.
  const std::uint64_t sent_fields = job.kind == JobKind::forward ? equation.info().states.size()
                                                                 : equation.info().adjoint_fields();
  const std::uint64_t messages = 16 * ghosts * sent_fields;
  const std::uint64_t registers =
      longest * (inputs + outputs + 1) + owned * kept + memory_of_centres(problem);
  Footprint print{{.fixed = kernel.forward + geometry + messages + registers + samples}};
  // A save is held until it is written, and so is a neighbour's that arrives here.
  std::uint64_t save = std::max({state + samples, longest * outputs, padded * inputs / 2});
  print.disk_of_inputs = longest * inputs;
  print.disk_of_steps = 2 * state;
  if (job.kind != JobKind::forward) {
    const std::uint64_t reverse_save =
        owned * equation.info().adjoint_fields() + padded * wanted + kernel.accumulators;
    print.fixed += kernel.reverse + padded * wanted + samples;
    print.per_slot = state;
    print.per_taped_round = kernel.taped_round;
    print.disk_of_steps = 2 * reverse_save;
    save = std::max(save, reverse_save);
  }
  if (job.kind == JobKind::verify) print.fixed += kernel.tangent + longest * (2 * wanted + 2);
  print.disk =
      print.disk_of_inputs + longest * outputs + owned * kept + 2 * samples + print.disk_of_steps;
  print.save = save;
  print.fixed += 2 * save + (std::uint64_t{64} << 10);
  print.ample = ample_memory(job, print);
  return print;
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

}  // namespace adhex
