// A small gradient with known bits. It shows a faulty processor, a build that fuses or reorders
// arithmetic, and a change of the arithmetic that forgot to raise numerics_version. The speed trial
// repeats the start of a larger one.
#include "base/hash.hpp"
#include "base/numerics.hpp"
#include "model/numbers/math.hpp"
#include "model/parameter_names.hpp"
#include "model/speed_trial.hpp"
#include "model/stepper.hpp"

namespace adhex::model {
namespace {

constexpr std::uint64_t known_digest = 0xeadc45ccc3c480cd;

Problem known_problem(const Equation& equation) {
  Problem problem{.grid = {.shape = {5, 6, 11}, .spacing = {0.2, 0.25, 0.3}},
                  .round_steps = 4,
                  .dt = 0.025,
                  .steps = 120};
  for (const ParameterInfo& parameter : equation.info().parameters) {
    const bool field = is_conductivity(parameter.name) || is_fibre(parameter.name);
    problem.parameters.push_back(
        {parameter.name, field ? std::nullopt : parameter.fallback, field});
  }
  problem.beats.push_back({.stimuli = {{.radius = 0.9, .end_step = 50, .amplitude = 1}}});
  return problem;
}

Fields known_fields(const Problem& problem, const Cells& cells) {
  Fields fields;
  std::uint64_t place = 0;
  for (const Parameter& parameter : problem.parameters) {
    for (std::size_t i = 0; !parameter.uniform && i < cells.padded_count(); ++i) {
      fields[parameter.name].push_back(0.2 + 0.1 * seeded_uniform(1, place++));
    }
  }
  return fields;
}

/// These come from a shared library, which may differ between machines.
void add_known_functions(Digest& digest) {
  for (std::uint64_t i = 0; i < 1000; ++i) {
    const double x = 20 * seeded_uniform(2, i);
    for (const double y : {exp(x), log(x * x), tanh(x / 8), pow(x * x, x)}) digest.add(0, i, y);
  }
}

void run_both_ways(const Problem& problem, Stepper& stepper) {
  const int k = problem.round_steps;
  stepper.start(0, {});
  stepper.tape().reserve(problem.rounds());
  std::vector<std::vector<Sample>> samples(problem.rounds());
  for (int r = 0; r < problem.rounds(); ++r) stepper.advance({r * k, k}, Taped::yes, &samples[r]);
  stepper.start_adjoint();
  for (int r = problem.rounds() - 1; r >= 0; --r) stepper.reverse({r * k, k}, samples[r]);
}

std::uint64_t digest_of_known_gradient() {
  const Equation& equation = *find_equation("mitchell-schaeffer");
  const Problem problem = known_problem(equation);
  const Cells cells(problem.grid, problem.grid.box(), problem.round_steps, {});
  const auto stepper = equation.stepper(problem, cells);
  stepper->set_parameters(known_fields(problem, cells));
  run_both_ways(problem, *stepper);
  Fields gradient;
  stepper->fold(gradient);

  Digest digest;
  add_known_functions(digest);
  for (const auto& [name, values] : gradient) {
    for (std::size_t i = 0; i < values.size(); ++i) digest.add(Digest::key(name), i, values[i]);
  }
  return digest.sum.low;
}

}  // namespace

bool arithmetic_is_sound() {
  const FlushSubnormals flush;
  return digest_of_known_gradient() == known_digest;
}

bool run_speed_trial() try {
  constexpr int repeats = 40;
  const FlushSubnormals flush;
  const Equation& equation = *find_equation("mitchell-schaeffer");
  Problem problem = known_problem(equation);
  problem.grid.shape = {8, 8, 64};
  problem.steps = 16;
  const Cells cells(problem.grid, problem.grid.box(), problem.round_steps, {});
  const auto stepper = equation.stepper(problem, cells);
  stepper->set_parameters(known_fields(problem, cells));
  for (int repeat = 0; repeat < repeats; ++repeat) run_both_ways(problem, *stepper);
  return true;
} catch (const std::exception&) {
  return false;
}

}  // namespace adhex::model
