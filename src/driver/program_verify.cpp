// `verify`: the inner-product tests of the exchange and of the whole linearised run, the gradient
// against the tangent run, a Taylor test, and a job that sleeps against a dense run. L is the map
// from a change of the parameters to the change of the readouts. Each run is an evaluation, and
// is saved like any other.
#include <algorithm>
#include <cmath>

#include "driver/program.hpp"
#include "model/band/bound.hpp"
#include "model/jumps.hpp"
#include "model/observables/observable.hpp"
#include "model/parameter_names.hpp"
#include "model/sources.hpp"

namespace adhex::driver {
namespace {

using Next = saves::Verification::Next;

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

/// How far rounding may move the loss. `slope` is its rate of change as all variables move uphill.
double noise_of(const model::Problem& problem, double loss, double slope) {
  double noise = 1e-14 * std::abs(loss) + 1e-13 * std::abs(slope);
  const auto is_recorded = [](const model::Beat& beat) {
    return beat.observation != model::Observation::cotangent;
  };
  if (std::ranges::all_of(problem.beats, is_recorded)) {
    // A residual has the last bits of its time, or of a trace whose size is 1.
    const double size = problem.beats.front().timed() ? problem.dt * problem.steps : 0;
    noise += 1e-15 * std::sqrt(2 * std::abs(loss)) * std::max(size, 10.0);
  }
  return noise;
}

}  // namespace

Routine Program::verify() {
  const bool observed = std::ranges::any_of(problem_.beats, model::is_observed);
  if (state_.verification) {
    co_await recall_verification();
  } else {
    state_.verification.emplace().next = problem_.sleeps ? Next::dense_run : Next::run;
    co_await verify_exchange(true);
    co_await verify_exchange(false);
  }
  for (Next& next = verification().next; next != Next::differences;) {
    if (next == Next::dense_run) co_await keep_dense_run(observed);
    if (next == Next::run) co_await verify_run(observed);
    if (next == Next::tangent) co_await verify_tangent(observed);
    if (next == Next::transpose) co_await verify_transpose();
    next = static_cast<Next>(static_cast<int>(next) + 1);
    co_await commit_verification();
  }
  beats_ = verification().beats;
  outcome_.loss = misfit();
  if (observed) co_await verify_taylor(outcome_.loss);
  beats_ = verification().beats;
  outcome_.checks = verification().checks;
  outcome_.digest.add(Digest::key("loss"), 0, outcome_.loss);
}

sweep::Names Program::kept_in_verify() {
  const bool observed = std::ranges::any_of(problem_.beats, model::is_observed);
  const Next next = verification().next;
  sweep::Names names;
  if (next == Next::run) {
    for (const auto& [check, compared] : compared_outputs(observed))
      std::ranges::transform(compared.names, std::back_inserter(names), dense_name);
    return names;
  }
  std::ranges::transform(variables_and_states(problem_), std::back_inserter(names),
                         sweep::direction_name);
  if (has_sources(problem_)) names.emplace_back(model::sources_name);
  for (int beat = 0; beat < std::ssize(problem_.beats); ++beat) {
    if (next == Next::tangent && observed) names.push_back(kept_pull_name(beat));
    if (next == Next::transpose) names.push_back(change_name(beat));
  }
  return names;
}

/// Nothing is lost without it, so it waits for no disk.
Routine Program::commit_verification() {
  if (assignment_.job.resources.save_every == 0 || !saves_.kept()) co_return saves_.skip_keep();
  Ops ops{saves_.keep(kept_in_verify(), point())};
  sweep::Totals totals;
  co_await stages_.run(std::move(ops), totals);
}

Routine Program::recall_verification() {
  const Next next = verification().next;
  if (next == (problem_.sleeps ? Next::dense_run : Next::run)) co_return;
  Ops ops{sweep::Recall{kept_in_verify()}};
  sweep::Totals totals;
  co_await stages_.run(std::move(ops), totals);
}

Routine Program::verify_run(bool observed) {
  Routine run = observed ? evaluate_within_bound() : evaluate(Ops(), false);
  co_await run;
  if (problem_.sleeps) co_await verify_band(observed);
  verification().beats = beats_;
  verification().width = evaluator_.width();
  co_await direct_sources(observed);
  Ops ops{sweep::Direct{}};
  if (observed) append_dots_with_direction(ops);
  for (int beat = 0; observed && beat < std::ssize(problem_.beats); ++beat) {
    ops.emplace_back(sweep::Copy{pull_name(beat), kept_pull_name(beat)});
    ops.emplace_back(fit::Drop{{pull_name(beat)}});
  }
  sweep::Totals totals;
  co_await stages_.run(std::move(ops), totals);
  verification().slopes = values_of(totals.sums);
  verification().slope = total(totals.sums);
}

Routine Program::verify_exchange(bool integers) {
  Ops ops{sweep::TestExchange{integers}, sweep::Settle{}};
  sweep::Totals totals;
  co_await stages_.run(std::move(ops), totals);
  verification().checks.push_back(agreement(
      integers ? "exchange: <L x, y> = <x, L^T y> on integers" : "exchange: <L x, y> = <x, L^T y>",
      totals.sums[0].value(), totals.sums[1].value(), integers ? 0 : promised));
}

/// By the name of their check. A fibre's components count as one array.
std::map<std::string, Program::Compared> Program::compared_outputs(bool observed) const {
  std::map<std::string, Compared> outputs{
      {"activation times", {outputs_of_beats(problem_), false}}};
  for (const std::string& name : observed ? variables_and_states(problem_) : sweep::Names()) {
    outputs["gradient by " + model::array_of(name)].names.push_back(model::gradient_name(name));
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
  co_await stages_.run(std::move(ops), totals);
}

Routine Program::verify_band(bool observed) {
  const double tolerance = model::dense_bound(problem_, misfit());
  const bool has_dense_bits = std::ranges::all_of(
      beats_, [](const BeatState& beat) { return beat.passage.has_dense_bits; });
  const auto outputs = compared_outputs(observed);
  for (const auto& [check, compared] : outputs) {
    Ops ops;
    for (const std::string& name : compared.names) {
      ops.emplace_back(sweep::Compare{name, dense_name(name)});
      ops.emplace_back(fit::Drop{{dense_name(name)}});
    }
    sweep::Totals totals;
    co_await stages_.run(std::move(ops), totals);
    const bool is_exact = has_dense_bits && !compared.is_gradient;
    const double allowed = compared.is_gradient ? tolerance : problem_.tolerance;
    verification().checks.push_back(
        closeness("band = dense run: " + check + (is_exact ? ", bit for bit" : ""), totals,
                  is_exact ? 0 : allowed));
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
  co_await stages_.run(std::move(ops), totals);
}

void Program::append_dots_with_direction(Ops& ops) const {
  for (const std::string& name : variables_and_states(problem_)) {
    ops.emplace_back(sweep::Dot{model::gradient_name(name), sweep::direction_name(name)});
  }
}

Routine Program::verify_tangent(bool observed) {
  const int beats = static_cast<int>(problem_.beats.size());
  Evaluator::Request request{.linearises = &verification()};
  co_await evaluate(std::move(request));
  Ops ops;
  for (int beat = 0; beat < beats; ++beat) {
    ops.emplace_back(sweep::Copy{pull_name(beat), change_name(beat)});
    ops.emplace_back(fit::Drop{{pull_name(beat)}});
    if (observed) ops.emplace_back(sweep::Dot{kept_pull_name(beat), change_name(beat)});
  }
  sweep::Totals totals;
  co_await stages_.run(std::move(ops), totals);
  if (!observed) co_return;
  verification().checks.push_back(
      of_derivatives(agreement("gradient times direction = tangent run", verification().slope,
                               total(totals.sums), promised)));
}

Routine Program::verify_transpose() {
  const int beats = static_cast<int>(problem_.beats.size());
  Evaluator::Request request{.reverse = true, .linearises = &verification()};
  co_await evaluate(std::move(request));
  Ops ops;
  for (int beat = 0; beat < beats; ++beat)
    ops.emplace_back(sweep::Dot{change_name(beat), change_name(beat)});
  append_dots_with_direction(ops);
  sweep::Totals totals;
  co_await stages_.run(std::move(ops), totals);
  const std::span<const ExactSum> sums = totals.sums;
  verification().checks.push_back(
      of_derivatives(agreement("whole run: <L x, y> = <x, L^T y>", total(sums.first(beats)),
                               total(sums.subspan(beats)), promised)));
}

Routine Program::shifted_misfit(sweep::Names moved, double shift, std::size_t& runs,
                                double& found) {
  Values& misfits = verification().shifted_misfits;
  if (runs == misfits.size()) {
    Evaluator::Request request{.shift = shift, .shifted = std::move(moved)};
    co_await evaluate(std::move(request));
    misfits.push_back(misfit());
    co_await commit_verification();
  }
  found = misfits[runs++];
}

/// A kink of the loss spoils the difference of one step, and a wrong gradient those of all. So
/// `check` is the first that agrees, or else the closest.
Routine Program::compare_differences(sweep::Names moved, double slope, double noise,
                                     std::size_t& runs, Check& check) {
  constexpr double share = 1e-5;
  static constexpr std::array factors{1.0, 0.1, 10.0, 0.3, 3.0, 0.01};
  // A loss that has overflowed must fail the check, and not make the step NaN.
  const double wanted = noise / (share * std::abs(slope));
  const double usual = slope == 0 || std::isnan(wanted) ? 1e-6 : std::clamp(wanted, 1e-6, 1e-4);
  for (const double factor : factors) {
    const double step = factor * usual;
    double above = 0;
    double below = 0;
    co_await shifted_misfit(moved, step, runs, above);
    co_await shifted_misfit(moved, -step, runs, below);
    const double difference = (above - below) / (2 * step);
    const double size = std::max({std::abs(slope), std::abs(difference), 1e-300});
    Check found = agreement({}, difference, slope,
                            std::max({share, problem_.tolerance, noise / step / size}));
    if (factor == factors.front() || found.passed || found.error < check.error)
      check = std::move(found);
    if (check.passed) break;
  }
}

/// Each array moves by itself, or one with a small share of the slope would go unseen. The check
/// is of the first that fails, or else of the one with the largest slope.
Routine Program::verify_taylor(double loss) {
  std::map<std::string, std::pair<sweep::Names, double>> arrays;
  double all = 0;
  auto slope = verification().slopes.begin();
  for (const std::string& name : variables_and_states(problem_)) {
    auto& [names, sum] = arrays[model::array_of(name)];
    names.push_back(name);
    sum += *slope;
    all += *slope++;
  }
  std::optional<Check> told;
  std::size_t runs = 0;
  for (const auto& [array, part] : arrays) {
    Check check;
    co_await compare_differences(part.first, part.second, noise_of(problem_, loss, all), runs,
                                 check);
    check.name = "Taylor: finite difference = gradient times direction, by " + array;
    if (!told || !check.passed || std::abs(check.right) > std::abs(told->right)) told = check;
    if (!check.passed) break;
  }
  if (!told) co_return;
  std::map<std::size_t, Values> extremes;
  for (const std::size_t field : model::cell_fields(problem_)) {
    Ops ops{sweep::Gauge{.name = problem_.parameters[field].name}};
    sweep::Totals totals;
    co_await stages_.run(std::move(ops), totals);
    extremes[field] = {totals.maxima[0], 1 / totals.maxima[1]};
  }
  const auto jump = told->passed ? model::find_jump(problem_, extremes) : std::nullopt;
  std::optional<Check> wide;
  if (jump) co_await compare_wide_difference(*jump, runs, wide.emplace());
  // Not before the last run, since a save holds the checks.
  verification().checks.push_back(of_derivatives(*told));
  if (wide) verification().checks.push_back(*wide);
}

/// A step of a hundredth spans many of the small jumps that the model's jump puts into the loss.
/// Where those matter, the gradient and the differences scatter, and two may agree by chance. So
/// the differences over several steps must all agree, and `check` is the worst.
Routine Program::compare_wide_difference(model::Jump jump, std::size_t& runs, Check& check) {
  static constexpr std::array steps{0.01, 0.007, 0.005, 0.003, 0.002};
  constexpr double tolerance = 0.01;
  const std::string name = fmt::format(
      "wide difference = gradient times direction, though the rate of {} jumps at {} = {:.4g}",
      jump.state, equation_of(problem_).info().states.front().name, jump.voltage);
  for (const double step : steps) {
    Check own;
    // Near a fit, the loss's cubic term outweighs the gradient. Twice the step takes it out.
    for (int times = 1; times <= 2 && !own.passed; ++times) {
      double above = 0;
      double below = 0;
      co_await shifted_misfit(variables_and_states(problem_), times * step, runs, above);
      co_await shifted_misfit(variables_and_states(problem_), -times * step, runs, below);
      const double difference = (above - below) / (2 * times * step);
      const double slope = times == 1 ? difference : (4 * own.left - difference) / 3;
      Check found = agreement(name, slope, verification().slope, tolerance);
      if (times == 1 || found.passed) own = std::move(found);
    }
    if (!own.passed || own.error >= check.error) check = std::move(own);
    if (!check.passed) break;
  }
}

}  // namespace adhex::driver
