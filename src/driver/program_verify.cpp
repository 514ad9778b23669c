// `verify`: the inner-product tests of the exchange and of the whole linearised run, the gradient
// against the tangent run, a Taylor test, and a job that sleeps against a dense run. L is the map
// from a change of the parameters to the change of the readouts.
#include <algorithm>
#include <cmath>

#include "driver/program.hpp"
#include "model/band/premises.hpp"
#include "model/parameter_names.hpp"
#include "model/sources.hpp"

namespace adhex::driver {
namespace {

constexpr double promised = 1e-12;

Check agreement(std::string name, double left, double right, double tolerance) {
  const double size = std::max(std::abs(left), std::abs(right));
  const double error = left == right ? 0 : std::abs(left - right) / size;
  return {std::move(name), left, right, error, tolerance, error <= tolerance};
}

/// One that any derivative would pass does not hold.
Check of_derivatives(Check check) {
  constexpr double loosest = 0.25;
  if ((check.left != 0 || check.right != 0) && check.tolerance <= loosest) return check;
  check.name += " (tests nothing)";
  check.passed = false;
  check.tests_nothing = true;
  return check;
}

double total(std::span<const ExactSum> sums) {
  ExactSum all;
  for (const ExactSum& sum : sums) all.add(sum);
  return all.value();
}

/// From the totals of some Compares, as if their arrays were one: the two 2-norms, and the worse of
/// the errors in that norm and in the largest entry.
Check closeness(std::string name, const sweep::Totals& totals, double tolerance) {
  std::array<double, 3> norms{};
  std::array<double, 3> largest{};
  for (std::size_t i = 0; i < totals.maxima.size(); ++i) {
    norms[i % 3] = std::hypot(norms[i % 3], std::sqrt(totals.sums[i].value()));
    largest[i % 3] = std::max(largest[i % 3], totals.maxima[i]);
  }
  const auto relative = [](const auto& size) {
    return size[2] == 0 ? 0 : size[2] / std::max(size[1], size[2]);
  };
  const double error = std::max(relative(norms), relative(largest));
  return {std::move(name), norms[0], norms[1], error, tolerance, error <= tolerance};
}

/// Near a perfect fit, a time's last bit is more than 1e-12 of the loss and of its gradient.
double near_a_fit(const model::Problem& problem, double loss) {
  if (std::ranges::count(problem.beats, model::Observation::cotangent, &model::Beat::observation) >
      0) {
    return promised;
  }
  const double residual = std::sqrt(2 * loss / static_cast<double>(problem.beats.size()));
  return std::clamp(promised * model::least_residual / residual, promised, 1.0);
}

}  // namespace

Routine Program::verify() {
  co_await verify_exchange(true);
  co_await verify_exchange(false);
  const bool observed = std::ranges::any_of(problem_.beats, &model::Beat::observed);
  if (problem_.sleeps) co_await keep_dense_run(observed);
  co_await evaluate(Ops(), observed);
  if (problem_.sleeps) co_await verify_band(observed);
  const std::vector<BeatState> beats = beats_;
  outcome_.loss = misfit();
  double slope = 0;
  co_await direct_sources(observed);
  co_await verify_tangent(observed, slope);
  co_await verify_transpose();
  if (observed) co_await verify_taylor(outcome_.loss, slope);
  beats_ = beats;
  outcome_.digest.add(Digest::key("loss"), 0, outcome_.loss);
}

Routine Program::verify_exchange(bool integers) {
  Ops ops{sweep::TestExchange{integers}, sweep::Settle{}};
  sweep::Totals totals;
  co_await stage(std::move(ops), totals);
  outcome_.checks.push_back(agreement(
      integers ? "exchange: <L x, y> = <x, L^T y> on integers" : "exchange: <L x, y> = <x, L^T y>",
      totals.sums[0].value(), totals.sums[1].value(), integers ? 0 : promised));
}

/// By the name of their check. A fibre's components count as one array.
std::map<std::string, Program::Compared> Program::compared_outputs(bool observed) const {
  std::map<std::string, Compared> outputs{
      {"activation times", {readout_names(problem_.beats.size()), false}}};
  for (const std::string& name : observed ? variables() : sweep::Names()) {
    const std::string key = model::is_fibre(name) ? "fibres" : name;
    outputs["gradient by " + key].names.push_back(model::gradient_name(name));
  }
  return outputs;
}

Routine Program::keep_dense_run(bool observed) {
  for (int beat = 0; beat < std::ssize(problem_.beats); ++beat)
    state_.evaluation.dense.insert(beat);
  co_await evaluate(Ops(), observed);
  Ops ops;
  for (const auto& [check, compared] : compared_outputs(observed)) {
    for (const std::string& name : compared.names)
      ops.emplace_back(sweep::Copy{name, dense_name(name)});
  }
  sweep::Totals totals;
  co_await stage(std::move(ops), totals);
}

Routine Program::verify_band(bool observed) {
  const double tolerance = near_a_fit(problem_, misfit());
  const auto outputs = compared_outputs(observed);
  for (const auto& [check, compared] : outputs) {
    Ops ops;
    for (const std::string& name : compared.names) {
      ops.emplace_back(sweep::Compare{name, dense_name(name)});
      ops.emplace_back(fit::Drop{{dense_name(name)}});
    }
    sweep::Totals totals;
    co_await stage(std::move(ops), totals);
    outcome_.checks.push_back(closeness("band = dense run: " + check, totals,
                                        compared.is_gradient ? tolerance : promised));
  }
}

/// As a Direct does for the fields.
Routine Program::direct_sources(bool observed) {
  if (!has_sources(problem_)) co_return;
  const Values numbers = numbers_of(problem_);
  Values gradient;
  if (observed) co_await sum_source_gradient(gradient);
  Values direction;
  for (std::size_t i = 0; i < numbers.size(); ++i) {
    const double size = 0.75 + seeded_uniform(Digest::key(model::sources_name), i) / 4;
    direction.push_back(observed && gradient[i] < 0 ? -size : size);
  }
  Ops ops{fit::Write{model::sources_name, numbers},
          fit::Write{sweep::direction_name(model::sources_name), direction}};
  sweep::Totals totals;
  co_await stage(std::move(ops), totals);
}

void Program::append_dots_with_direction(Ops& ops) const {
  for (const std::string& name : variables()) {
    ops.emplace_back(sweep::Dot{model::gradient_name(name), sweep::direction_name(name)});
  }
}

Routine Program::verify_tangent(bool observed, double& slope) {
  const int beats = static_cast<int>(problem_.beats.size());
  Ops ops{sweep::Direct{}};
  for (int beat = 0; beat < beats; ++beat) {
    ops.emplace_back(sweep::Tangent{beat, change_name(beat), beats_[beat].outcome.ran_densely});
    if (observed) ops.emplace_back(sweep::Dot{pull_name(beat), change_name(beat)});
  }
  if (observed) append_dots_with_direction(ops);
  ops.emplace_back(sweep::Settle{});
  sweep::Totals totals;
  co_await stage(std::move(ops), totals);
  if (!observed) co_return;
  const std::span<const ExactSum> sums = totals.sums;
  slope = total(sums.subspan(beats));
  outcome_.checks.push_back(of_derivatives(agreement("gradient times direction = tangent run",
                                                     slope, total(sums.first(beats)), promised)));
}

Routine Program::verify_transpose() {
  const int beats = static_cast<int>(problem_.beats.size());
  Ops ops;
  for (int beat = 0; beat < beats; ++beat) {
    ops.emplace_back(sweep::Forward{.beat = beat,
                                    .shape = plan_.shape(false),
                                    .reversed = true,
                                    .first_save = 1,
                                    .dense = beats_[beat].outcome.ran_densely});
    ops.emplace_back(sweep::Reverse{change_name(beat)});
    ops.emplace_back(sweep::Dot{change_name(beat), change_name(beat)});
  }
  append_dots_with_direction(ops);
  ops.emplace_back(sweep::Settle{});
  sweep::Totals totals;
  co_await stage(std::move(ops), totals);
  const std::span<const ExactSum> sums = totals.sums;
  outcome_.checks.push_back(
      of_derivatives(agreement("whole run: <L x, y> = <x, L^T y>", total(sums.first(beats)),
                               total(sums.subspan(beats)), promised)));
}

/// With a right gradient the remainder falls with the square of the step, and with a wrong one
/// only in proportion. The loss has slight kinks, so a remainder that is already tiny passes too.
Routine Program::verify_taylor(double loss, double slope) {
  constexpr double coarse = 1e-4;
  constexpr double fine = 1e-6;
  co_await evaluate(Ops(), false, coarse);
  const double coarse_remainder = std::abs(misfit() - loss - coarse * slope);
  co_await evaluate(Ops(), false, fine);
  const double allowed =
      std::max({1e-3 * coarse_remainder, 1e-5 * fine * std::abs(slope), 1e-14 * std::abs(loss)});
  const double difference = (misfit() - loss) / fine;
  const double size = std::max({std::abs(slope), std::abs(difference), 1e-300});
  outcome_.checks.push_back(
      of_derivatives(agreement("Taylor: finite difference = gradient times direction", difference,
                               slope, allowed / fine / size)));
}

}  // namespace adhex::driver
