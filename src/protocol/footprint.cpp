#include "protocol/footprint.hpp"

#include <algorithm>
#include <cmath>

#include "halo/parcel.hpp"
#include "model/readout.hpp"

namespace adhex {
namespace {

constexpr std::uint64_t word = sizeof(double);

/// A gradient logs the whole forward pass both ways. Besides, a block keeps what it has sent since
/// the last save. Coded parcels seldom take more than these shares of their raw size.
std::uint64_t log_bytes(const Job& job, std::uint64_t raw_round) {
  constexpr double forward_share = 0.35;
  constexpr double reverse_share = 0.5;
  constexpr int rounds_between_saves = 48;
  const model::Problem& problem = job.problem;
  int neighbours = 1;
  for (const int axis : {0, 1, 2}) {
    neighbours *= problem.block_counts[axis] > 1 || problem.grid.periodic[axis] ? 3 : 1;
  }
  const auto round = [&](double share) {
    return share * static_cast<double>(raw_round) + (neighbours - 1.0) * halo::parcel_overhead;
  };
  const int rounds = problem.rounds();
  const double whole = job.kind == JobKind::forward ? 0 : 2 * rounds * round(forward_share);
  return static_cast<std::uint64_t>(whole +
                                    std::min(rounds, rounds_between_saves) * round(reverse_share));
}

}  // namespace

std::uint64_t Footprint::ample(int rounds) const {
  const double product = static_cast<double>(per_slot) * static_cast<double>(per_taped_round);
  return least() + static_cast<std::uint64_t>(2 * std::sqrt(product * rounds));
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
  const std::uint64_t outputs = problem.beats.size() + wanted;
  const std::uint64_t kept = job.kind == JobKind::fit ? fit::most_registers(job.fit) : 0;

  const std::uint64_t geometry =
      problem.partition().box(block.id).size() * 2 + owned / 2 + 3 * ghosts;
  // Two exchanges' parcels each way, and each way's history for predicting them.
  const std::uint64_t parcels = 16 * ghosts * equation.info().states.size();
  const std::uint64_t registers = longest * (inputs + outputs + 1) + owned * kept;
  Footprint print{.fixed = kernel.forward + geometry + parcels + registers + samples};
  // A save is held until it is written, and so is a neighbour's that arrives here.
  std::uint64_t save = std::max({state + samples, longest * outputs, padded * inputs / 2});
  print.disk = longest * (inputs + outputs) + owned * kept + 2 * save;
  if (job.kind != JobKind::forward) {
    const std::uint64_t reverse_save = state + padded * wanted + kernel.accumulators;
    print.fixed += kernel.reverse + padded * wanted + samples;
    print.per_slot = state;
    print.per_taped_round = kernel.taped_round;
    print.disk += 2 * reverse_save;
    save = std::max(save, reverse_save);
  }
  if (job.kind == JobKind::verify) print.fixed += kernel.tangent + longest * (2 * wanted + 2);
  print.save = save;
  print.log = log_bytes(job, ghosts * equation.info().states.size());
  print.fixed += 2 * save + (std::uint64_t{64} << 10);
  return print;
}

double estimated_seconds(const Job& job, const model::BlockInfo& block) {
  constexpr double forward_seconds_per_state = 1.5e-9;
  constexpr double seconds_per_round = 2e-5;
  const model::Problem& problem = job.problem;
  const double cells = static_cast<double>(block.cells + block.stored) / 2;
  const auto states = static_cast<double>(equation_of(problem).info().states.size());
  const double forward = cells * problem.steps * states * forward_seconds_per_state +
                         problem.rounds() * seconds_per_round;
  return forward * static_cast<double>(problem.beats.size()) *
         (job.kind == JobKind::forward ? 1 : 4);
}

}  // namespace adhex
