// The optimiser's time between two gradients, for each cell of one block of the Larchmont run,
// with two fitted fields and a full history.
#include <fmt/format.h>

#include <chrono>

#include "base/hash.hpp"
#include "fit/curvature.hpp"
#include "fit/optimiser.hpp"
#include "fit/register_file.hpp"
#include "model/problem.hpp"

namespace adhex {
namespace {

const std::vector<std::string> targets{"sigma_l", "sigma_t"};

/// A bowl with a seeded minimum and uneven curvature, in place of a simulation.
fit::Evaluated evaluate(fit::Registers& registers) {
  fit::Evaluated found;
  for (const std::string& target : targets) {
    const Values& values = registers.read(target);
    Values& gradient = registers[model::gradient_name(target)] = values;
    for (std::size_t i = 0; i < values.size(); ++i) {
      const double miss = values[i] - 0.2 - 0.1 * seeded_uniform(1, i);
      gradient[i] = (1.01 + seeded_uniform(2, i)) * miss;
      found.misfit += gradient[i] * miss / 2;
    }
  }
  return found;
}

std::vector<double> run(const std::vector<fit::FieldOp>& ops, const Cells& cells,
                        fit::Registers& registers) {
  std::vector<double> sums;
  for (const fit::FieldOp& op : ops) {
    Fields padded;
    for (const std::string& name : fit::reads_ghosts_of(op))
      padded[name] = cells.pad(registers.read(name));
    for (const double sum : fit::apply(op, cells, registers, std::move(padded)).values())
      sums.push_back(sum);
  }
  return sums;
}

void measure() {
  const Grid grid{{128, 128, 64}, {0.125, 0.125, 0.125}};
  const Cells cells(grid, grid.box(), 1, {});
  fit::Settings settings{.iterations = fit::Curvature::most_pairs + 6};
  fit::Registers registers;
  for (const std::string& target : targets) {
    settings.unknowns.push_back({target, {target}, {0.02, 0.35}});
    registers[fit::guess_name(target)] = Values(cells.owned_count(), 0.2);
  }
  const auto optimiser = fit::make_optimiser(settings);
  auto start = std::chrono::steady_clock::now();
  for (auto request = optimiser->ask(); request.then != fit::Request::Then::finish;
       request = optimiser->ask()) {
    const std::vector<double> sums = run(request.ops, cells, registers);
    if (request.then == fit::Request::Then::tell_sums) {
      optimiser->tell(sums);
      continue;
    }
    const std::chrono::duration<double, std::nano> took = std::chrono::steady_clock::now() - start;
    fmt::print("after {:2} iterations: {:4.0f} ns a cell, {} registers\n",
               optimiser->history().size(), took.count() / static_cast<double>(cells.owned_count()),
               registers.read_only({}).size());
    optimiser->tell(evaluate(registers));
    start = std::chrono::steady_clock::now();
  }
}

}  // namespace
}  // namespace adhex

int main() { adhex::measure(); }
