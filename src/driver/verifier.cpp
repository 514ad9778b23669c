#include "driver/verifier.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "driver/bounded_gradient.hpp"
#include "model/band/bound.hpp"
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

Routine Verifier::run() {
  if (runner_.state.verification) {
    co_await take_up();
  } else {
    runner_.state.verification.emplace().next = problem_.sleeps ? Next::dense_run : Next::run;
    co_await verify_exchange(true);
    co_await verify_exchange(false);
  }
  for (Next& next = saved().next; next != Next::differences;) {
    if (next == Next::dense_run) co_await keep_dense_run();
    if (next == Next::run) co_await verify_run();
    if (next == Next::tangent) co_await verify_tangent();
    if (next == Next::transpose) co_await verify_transpose();
    next = static_cast<Next>(static_cast<int>(next) + 1);
    co_await save();
  }
  runner_.beats = saved().beats;
  runner_.outcome.loss = runner_.misfit();
  if (is_observed_) co_await verify_taylor(runner_.outcome.loss);
  runner_.beats = saved().beats;
  runner_.outcome.checks = saved().checks;
  runner_.outcome.digest.add(Digest::key("loss"), 0, runner_.outcome.loss);
}

sweep::Names Verifier::kept_registers() {
  const Next next = saved().next;
  sweep::Names names;
  if (next == Next::run) {
    for (const auto& [check, compared] : compared_outputs())
      std::ranges::transform(compared.names, std::back_inserter(names), dense_name);
    return names;
  }
  std::ranges::transform(variables_and_states(problem_), std::back_inserter(names),
                         sweep::direction_name);
  if (has_sources(problem_)) names.emplace_back(model::sources_name);
  for (int beat = 0; beat < std::ssize(problem_.beats); ++beat) {
    if (next == Next::tangent && is_observed_) names.push_back(kept_pull_name(beat));
    if (next == Next::transpose) names.push_back(change_name(beat));
  }
  return names;
}

/// Nothing is lost without it, so it waits for no disk.
Routine Verifier::save() {
  if (runner_.assignment.job.resources.save_every == 0 || !runner_.saves.kept())
    co_return runner_.saves.skip_keep();
  Ops ops{runner_.saves.keep(kept_registers(), runner_.point())};
  co_await runner_.run(std::move(ops));
}

Routine Verifier::take_up() {
  const Next next = saved().next;
  if (next == (problem_.sleeps ? Next::dense_run : Next::run)) co_return;
  Ops ops{sweep::Recall{kept_registers()}};
  co_await runner_.run(std::move(ops));
}

Routine Verifier::verify_run() {
  Routine run = is_observed_ ? evaluate_within_bound(runner_) : runner_.evaluate(false);
  co_await run;
  if (problem_.sleeps) co_await verify_band();
  saved().beats = runner_.beats;
  saved().width = runner_.evaluator.width();
  co_await direct_sources();
  Ops ops{sweep::Direct{}};
  if (is_observed_) append_dots_with_direction(ops);
  for (int beat = 0; is_observed_ && beat < std::ssize(problem_.beats); ++beat) {
    ops.emplace_back(sweep::Copy{pull_name(beat), kept_pull_name(beat)});
    ops.emplace_back(fit::Drop{{pull_name(beat)}});
  }
  sweep::Totals totals;
  co_await runner_.run(std::move(ops), totals);
  saved().slopes = values_of(totals.sums);
  saved().slope = total(totals.sums);
}

Routine Verifier::verify_exchange(bool integers) {
  Ops ops{sweep::TestExchange{integers}, sweep::Settle{}};
  sweep::Totals totals;
  co_await runner_.run(std::move(ops), totals);
  saved().checks.push_back(agreement(
      integers ? "exchange: <L x, y> = <x, L^T y> on integers" : "exchange: <L x, y> = <x, L^T y>",
      totals.sums[0].value(), totals.sums[1].value(), integers ? 0 : promised));
}

/// By the name of their check. A fibre's components count as one array.
std::map<std::string, Verifier::Compared> Verifier::compared_outputs() const {
  std::map<std::string, Compared> outputs{
      {"activation times", {outputs_of_beats(problem_), false}}};
  for (const std::string& name : is_observed_ ? variables_and_states(problem_) : sweep::Names()) {
    outputs["gradient by " + model::array_of(name)].names.push_back(model::gradient_name(name));
  }
  return outputs;
}

Routine Verifier::keep_dense_run() {
  for (int beat = 0; beat < std::ssize(problem_.beats); ++beat)
    runner_.state.evaluation.dense.insert(beat);
  co_await runner_.evaluate(is_observed_);
  Ops ops;
  for (const auto& [check, compared] : compared_outputs()) {
    for (const std::string& name : compared.names)
      ops.emplace_back(sweep::Copy{name, dense_name(name)});
  }
  co_await runner_.run(std::move(ops));
}

Routine Verifier::verify_band() {
  const double tolerance = model::dense_bound(problem_, runner_.misfit());
  const bool has_dense_bits = std::ranges::all_of(
      runner_.beats, [](const BeatState& beat) { return beat.passage.has_dense_bits; });
  const auto outputs = compared_outputs();
  for (const auto& [check, compared] : outputs) {
    Ops ops;
    for (const std::string& name : compared.names) {
      ops.emplace_back(sweep::Compare{name, dense_name(name)});
      ops.emplace_back(fit::Drop{{dense_name(name)}});
    }
    sweep::Totals totals;
    co_await runner_.run(std::move(ops), totals);
    const bool is_exact = has_dense_bits && !compared.is_gradient;
    const double allowed = compared.is_gradient ? tolerance : problem_.tolerance;
    saved().checks.push_back(
        closeness("band = dense run: " + check + (is_exact ? ", bit for bit" : ""), totals,
                  is_exact ? 0 : allowed));
  }
}

/// As a Direct does for the fields.
Routine Verifier::direct_sources() {
  if (!has_sources(problem_)) co_return;
  const Values numbers = numbers_of(problem_);
  Values gradient;
  if (is_observed_) co_await runner_.sum_source_gradient(gradient);
  Values direction;
  for (std::size_t i = 0; i < numbers.size(); ++i) {
    const double size = 0.75 + seeded_uniform(Digest::key(model::sources_name), i) / 4;
    direction.push_back(is_observed_ && gradient[i] < 0 ? -size : size);
  }
  Ops ops{fit::Write{model::sources_name, numbers},
          fit::Write{sweep::direction_name(model::sources_name), direction}};
  co_await runner_.run(std::move(ops));
}

void Verifier::append_dots_with_direction(Ops& ops) const {
  for (const std::string& name : variables_and_states(problem_)) {
    ops.emplace_back(sweep::Dot{model::gradient_name(name), sweep::direction_name(name)});
  }
}

Routine Verifier::verify_tangent() {
  const int beats = static_cast<int>(problem_.beats.size());
  Evaluator::Request request{.linearises = &saved()};
  co_await runner_.evaluate(std::move(request));
  Ops ops;
  for (int beat = 0; beat < beats; ++beat) {
    ops.emplace_back(sweep::Copy{pull_name(beat), change_name(beat)});
    ops.emplace_back(fit::Drop{{pull_name(beat)}});
    if (is_observed_) ops.emplace_back(sweep::Dot{kept_pull_name(beat), change_name(beat)});
  }
  sweep::Totals totals;
  co_await runner_.run(std::move(ops), totals);
  if (!is_observed_) co_return;
  saved().checks.push_back(of_derivatives(agreement("gradient times direction = tangent run",
                                                    saved().slope, total(totals.sums), promised)));
}

Routine Verifier::verify_transpose() {
  const int beats = static_cast<int>(problem_.beats.size());
  Evaluator::Request request{.reverse = true, .linearises = &saved()};
  co_await runner_.evaluate(std::move(request));
  Ops ops;
  for (int beat = 0; beat < beats; ++beat)
    ops.emplace_back(sweep::Dot{change_name(beat), change_name(beat)});
  append_dots_with_direction(ops);
  sweep::Totals totals;
  co_await runner_.run(std::move(ops), totals);
  const std::span<const ExactSum> sums = totals.sums;
  saved().checks.push_back(
      of_derivatives(agreement("whole run: <L x, y> = <x, L^T y>", total(sums.first(beats)),
                               total(sums.subspan(beats)), promised)));
}

Routine Verifier::shifted_misfit(sweep::Names moved, double shift, std::size_t& runs,
                                 double& found) {
  Values& misfits = saved().shifted_misfits;
  if (runs == misfits.size()) {
    Evaluator::Request request{.shift = shift, .shifted = std::move(moved)};
    co_await runner_.evaluate(std::move(request));
    misfits.push_back(runner_.misfit());
    co_await save();
  }
  found = misfits[runs++];
}

/// A kink of the loss spoils the difference of one step, and a wrong gradient those of all. So
/// `check` is the first that agrees, or else the closest.
Routine Verifier::compare_differences(sweep::Names moved, double slope, double noise,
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
Routine Verifier::verify_taylor(double loss) {
  std::map<std::string, std::pair<sweep::Names, double>> arrays;
  double all = 0;
  auto slope = saved().slopes.begin();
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
    co_await runner_.run(std::move(ops), totals);
    extremes[field] = {totals.maxima[0], 1 / totals.maxima[1]};
  }
  const auto jump = told->passed ? model::find_jump(problem_, extremes) : std::nullopt;
  std::optional<Check> wide;
  if (jump) co_await compare_wide_difference(*jump, runs, wide.emplace());
  // Not before the last run, since a save holds the checks.
  saved().checks.push_back(of_derivatives(*told));
  if (wide) saved().checks.push_back(*wide);
}

/// A step of a hundredth spans many of the small jumps that the model's jump puts into the loss.
/// Where those matter, the gradient and the differences scatter, and two may agree by chance. So
/// the differences over several steps must all agree, and `check` is the worst.
Routine Verifier::compare_wide_difference(model::Jump jump, std::size_t& runs, Check& check) {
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
      Check found = agreement(name, slope, saved().slope, tolerance);
      if (times == 1 || found.passed) own = std::move(found);
    }
    if (!own.passed || own.error >= check.error) check = std::move(own);
    if (!check.passed) break;
  }
}

/// The dense run and the job's own, the tangent run, its transpose, and the Taylor test's two
/// forward runs for each variable.
double Verifier::fraction(std::uint64_t cell_steps) const {
  const auto of_all_beats = [this](bool reverse) {
    return static_cast<double>(runner_.plan.cell_steps(runner_.plan.whole(), reverse) *
                               problem_.beats.size());
  };
  const double forward = of_all_beats(false);
  const double gradient = of_all_beats(true);
  const std::array runs{problem_.sleeps ? gradient : 0, gradient, forward, gradient};
  const auto before = [&](std::size_t next, std::size_t shifted) {
    return std::accumulate(runs.begin(), runs.begin() + static_cast<int>(next),
                           static_cast<double>(shifted) * forward);
  };
  const double saved =
      before(static_cast<std::size_t>(at_start_.next), at_start_.shifted_misfits.size());
  return (saved + static_cast<double>(cell_steps)) /
         before(runs.size(), 2 * variables_and_states(problem_).size());
}

}  // namespace adhex::driver
