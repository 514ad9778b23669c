#include "fit/search.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>
#include <utility>

#include "fit/objective.hpp"
#include "fit/site_slant.hpp"
#include "fit/turn.hpp"
#include "model/sources.hpp"

namespace adhex::fit {
namespace {

using Why = Reason::Kind;

/// A step must gain this share of what its slope promises (Armijo's condition).
constexpr double least_gain = 1e-4;
constexpr int most_rejected = 5;
constexpr int most_rejected_shifts = 3;

/// A fit has converged once this many iterations together gain less than this share of the loss.
/// With the weight from the data, the last gains would be far below what the noise decides.
constexpr std::size_t settling_iterations = 5;
constexpr double settled_gain = 1e-6;
constexpr double settled_gain_in_noise = 1e-3;
constexpr double settled_gain_in_traces = 1e-4;  // They have far more values than a map has.

/// The fields are lifted while more than this share of the observations is unreached.
constexpr double lift_above = 0.05;
constexpr double blocked_above = 0.5;
constexpr double longest_lift = 4;  // Doublings in one step.

/// Fibres are turned after the shifts if most are crossed, and then at intervals if many are.
constexpr int most_whole_turns = 2;
constexpr int most_turns = 4;
constexpr int turn_interval = 10;
constexpr double many_crossed = 0.05;

/// One step that loses a front may just be too long. After more, fitted sites grow by this factor.
constexpr int losses_before_widening = 2;
constexpr double widening = 1.5;

/// Points are counted as fewer once those iterations gain less than this share of the loss. Their
/// residuals must correlate by more than the verdict allows, and be larger than what a sharp scar
/// leaves of exact times, in ms.
constexpr double slow_gain = 0.02;
constexpr double least_alike = 0.12;
constexpr double most_alike = 0.9;
constexpr double least_shared_noise = 0.1;
constexpr double least_recount = 1.7;  // It raises the weight by 30%.

/// The change in the loss that the slope at a step's start promised.
double promised(const Trial& trial) { return trial.record[Record::sg] - trial.record[Record::sy]; }

double slight_gain_at(double loss, const Settings& settings) {
  if (settings.timed_beats == 0)
    return settled_gain_in_traces * std::max(loss, least_trace_residual * least_trace_residual / 2);
  return settled_gain_in_noise * std::max(loss, least_noise * least_noise / 2);
}

bool is_fitted_radius(const std::vector<SourceRange>& sources, std::size_t number) {
  return number % model::source_numbers == model::source_radius &&
         sources[number].bounds[0] < sources[number].bounds[1];
}

/// The least of the fitted radii that can still grow, if there is any.
std::optional<double> narrowest_radius(const std::vector<SourceRange>& sources,
                                       const Values& numbers) {
  std::optional<double> least;
  for (std::size_t i = 0; i < numbers.size(); ++i) {
    if (is_fitted_radius(sources, i) && numbers[i] < sources[i].bounds[1])
      least = std::min(least.value_or(numbers[i]), numbers[i]);
  }
  return least;
}

}  // namespace

Search::Search(const Settings& settings)
    : iterations_(settings.iterations),
      liftable_(std::ranges::any_of(settings.unknowns, &Unknown::lift)),
      smoothings_(settings.smoothings) {
  if (settings.staged) whole_.emplace();
}

// The last stage has two shares of the iterations.
Search::Next Search::judge(const Trial& trial, const Settings& settings) {
  const Next next = judge_in_stage(trial, settings);
  if (smoothings_.empty()) return recounts(next, settings) ? Next::evaluate : next;
  const auto share = (iterations_ - stage_began_) / (std::ssize(smoothings_) + 2);
  const bool is_over = next == Next::finish || history_.back().number >= stage_began_ + share;
  return is_over && history_.back().number < iterations_ ? narrow() : next;
}

/// If it does, the next move is none, and is accepted whatever its loss.
bool Search::recounts(Next next, const Settings& settings) {
  const Iteration& last = history_.back();
  if (!settings.automatic || settings.weight ||
      std::cmp_greater_equal(last.number + settling_iterations, iterations_))
    return false;
  const bool slows =
      next == Next::aim && gains_.size() == settling_iterations &&
      std::accumulate(gains_.begin(), gains_.end(), 0.0) < slow_gain * last.movable_loss();
  if (!slows && !converged_) return false;
  const double alike = std::min(last.evaluated.correlation, most_alike);
  if (alike < least_alike || last.evaluated.rms < least_shared_noise) return false;
  // About the sum of a point's correlations with all others, on a surface.
  const double redundancy = 1 + 5 * alike / (1 - alike);
  if (redundancy < least_recount * redundancy_) return false;
  redundancy_ = redundancy;
  clear_move();
  stage_began_ = static_cast<int>(history_.size());
  renewing_ = true;
  converged_ = false;
  reason_ = {};
  return true;
}

/// The next move is none, and is accepted whatever its loss.
Search::Next Search::narrow() {
  clear_move();
  smoothings_.erase(smoothings_.begin());
  stage_began_ = static_cast<int>(history_.size());
  renewing_ = true;
  converged_ = false;
  reason_ = {};
  if (whole_) whole_.emplace();
  return Next::evaluate;
}

Search::Next Search::judge_in_stage(const Trial& trial, const Settings& settings) {
  Iteration iteration{static_cast<int>(history_.size()),
                      ++evaluations_,
                      trial.evaluated.misfit + trial.penalty,
                      trial.evaluated,
                      std::sqrt(trial.record[Record::free_gg]),
                      length_,
                      trial.weight,
                      trial.on_bound};
  iteration.sources = sources_at(settings, trial.whole.sources);
  iteration.smoothing = smoothing();
  const auto is_finite = [](double value) { return std::isfinite(value); };
  const bool finite = is_finite(iteration.loss) && is_finite(iteration.gradient_norm) &&
                      std::ranges::all_of(trial.whole.source_slopes, is_finite);
  if (history_.empty() && !finite) {
    refuse("the first guess gives a loss or a gradient that is not finite");
  }
  if (history_.empty() || (finite && is_better(trial, trial.loss_as_before()))) {
    return accept(trial, iteration, settings);
  }
  if (renewing_) return finish({finite ? Why::no_step_lowers : Why::not_finite});
  if (loses_front(trial) && ++fronts_lost_ >= losses_before_widening) {
    const std::optional<double> radius =
        narrowest_radius(settings.sources, history_.back().sources);
    if (radius) return widen_sites(widening * *radius);
  }
  if (turning_) return descend();
  if (!lifting()) return shorten(trial, trial.loss_as_before(), settings);
  if (lift_further(trial)) return Next::evaluate;
  return before_lift_ ? go_on(Trial(*before_lift_), settings) : descend();
}

bool Search::was_held_back() const { return fronts_lost_ >= losses_before_widening; }

bool Search::loses_front(const Trial& trial) const {
  return loses_a_front(history_.back().evaluated.fronts, trial.evaluated.fronts);
}

// Where little conducts, the loss says little.
bool Search::is_better(const Trial& trial, double loss) const {
  const double before = history_.back().evaluated.unreached;
  const double now = trial.evaluated.unreached;
  if (loses_front(trial)) return false;
  if (renewing_) return true;
  if (turning_) return now <= before + lift_above;
  if (lifting() && (whole_ || length_ < 0)) {
    if (now >= before) return false;
    if (before > blocked_above && now < before / 2) return true;
  }
  return loss < history_.back().loss + least_gain * std::min(promised(trial), 0.0);
}

Search::Next Search::accept(const Trial& trial, Iteration iteration, const Settings& settings) {
  const bool may_lift = liftable_ && (history_.empty() || (lifting() && length_ > 0));
  const double gain = history_.empty() ? 0 : history_.back().loss - trial.loss_as_before();
  const Evaluated& found = trial.evaluated;
  const double screened = std::abs(found.misfit - found.misfit_as_before.value_or(found.misfit));
  curvature_.add(evaluations_ - 1, trial.record, screened > std::abs(gain));
  if (lifting() || turning_ || (stage_began_ > 0 && iteration.number == stage_began_)) {
    curvature_.forget();
    gains_.clear();
  } else if (!history_.empty() && !whole_ && !renewing_) {
    gains_.push_back(gain);
    if (gains_.size() > settling_iterations) gains_.erase(gains_.begin());
  }
  history_.push_back(iteration);
  forget_earlier_sources(history_);
  clear_move();
  if (settings.automatic && has_settled(settings)) return converge();
  if (iteration.number >= iterations_) return finish({Why::limit, iterations_});
  if (may_lift && found.unreached > lift_above) {
    direction_.lift = std::numbers::ln2;
    before_lift_ = trial;
    return Next::evaluate;
  }
  return has_settled(settings) ? converge() : go_on(trial, settings);
}

/// From the accepted `trial`, once lifts are over.
Search::Next Search::go_on(const Trial& trial, const Settings& settings) {
  clear_move();
  if (!whole_) {
    const bool due = history_.back().number % turn_interval == 0;
    return due && turns_ < most_turns && trial.crossed > many_crossed ? turn() : descend();
  }
  shift_ = whole_->aim(settings, trial.whole, history_.back().step);
  if (shift_) return Next::evaluate;
  return trial.crossed > 0.5 && turns_ < most_whole_turns ? turn() : descend();
}

bool Search::has_settled(const Settings& settings) const {
  if (settings.automatic) {
    return gains_.size() == settling_iterations &&
           std::accumulate(gains_.begin(), gains_.end(), 0.0) <
               slight_gain_at(history_.back().movable_loss(), settings);
  }
  if (history_.size() <= stage_began_ + settling_iterations) return false;
  const Iteration& earlier = history_[history_.size() - 1 - settling_iterations];
  return std::abs(earlier.loss - history_.back().loss) <
         settled_gain * std::abs(earlier.movable_loss());
}

/// Goes to the minimum of the parabola through the two losses and the first slope, within limits.
Search::Next Search::shorten(const Trial& trial, double loss, const Settings& settings) {
  const double slope = promised(trial);
  const bool moved = trial.record[Record::ss] > 0 ||
                     sources_at(settings, trial.whole.sources) != history_.back().sources;
  if (++rejected_ < (whole_ ? most_rejected_shifts : most_rejected) && moved) {
    const double share = -slope / (2 * (loss - history_.back().loss - slope));
    length_ *= share > 0.1 ? std::min(share, 0.5) : 0.1;
    return Next::evaluate;
  }
  if (whole_) return descend();
  // The loss has slight kinks, which end a search that has nothing left to gain.
  const double slight =
      slight_gain_at(history_.back().movable_loss(), settings) / settling_iterations;
  if (settings.automatic && !gains_.empty() && gains_.back() < slight) return converge();
  if (curvature_.evaluations().size() == 1)
    return finish({was_held_back() ? Why::steps_lose_fronts : Why::no_step_lowers});
  curvature_.forget();
  clear_move();
  return Next::aim;
}

/// The next move is none but what the new bounds force, and is accepted whatever its loss.
Search::Next Search::widen_sites(double least_radius) {
  clear_move();
  least_radius_ = least_radius;
  fronts_lost_ = 0;
  renewing_ = true;
  gains_.clear();
  if (whole_) whole_.emplace();
  return Next::evaluate;
}

void Search::limit(std::vector<SourceRange>& sources) const {
  for (std::size_t i = 0; i < sources.size(); ++i) {
    auto& [lower, upper] = sources[i].bounds;
    if (is_fitted_radius(sources, i)) lower = std::clamp(least_radius_, lower, upper);
  }
}

/// Where conduction is blocked, a small lift changes nothing and a larger one may. Then it tries
/// slower tissue, since a stimulus fails to capture where too much of its charge drains away.
bool Search::lift_further(const Trial& trial) {
  const bool still_blocked = trial.evaluated.unreached > blocked_above;
  if (still_blocked && std::abs(length_) < longest_lift && trial.record[Record::ss] > 0) {
    length_ *= 2;
    return true;
  }
  if (length_ < 0 || !(whole_ || still_blocked)) return false;
  length_ = -1;
  return true;
}

Search::Next Search::turn() {
  turning_ = true;
  ++turns_;
  if (whole_) whole_.emplace();
  return Next::evaluate;
}

Search::Next Search::descend() {
  clear_move();
  whole_.reset();
  if (history_.back().gradient_norm > 0) return Next::aim;
  return finish({Why::no_gradient});
}

void Search::clear_move() {
  direction_ = {};
  before_lift_.reset();
  shift_.reset();
  step_.reset();
  turning_ = renewing_ = false;
  length_ = 1;
  rejected_ = 0;
}

void Search::aim(Direction direction, bool preconditioned) {
  direction_ = std::move(direction);
  if (preconditioned) step_ = evaluations_;
}

void Search::add_move(const Settings& settings, const Memory& memory,
                      std::vector<FieldOp>& ops) const {
  for (std::size_t u = 0; u < settings.unknowns.size(); ++u) {
    const Unknown& unknown = settings.unknowns[u];
    const double shift = shift_ ? shift_->by_unknown[u] : 0;
    ops.emplace_back(Move{unknown, memory, direction_, length_, shift, step_});
    if (!shift_ || !unknown.is_fibre()) continue;
    Rotate rotate{unknown, shift_->rotation};
    for (double& part : rotate.by) part *= length_;
    ops.emplace_back(std::move(rotate));
  }
  const std::optional<Anisotropy> anisotropy = fitted_anisotropy(settings);
  if (turning_ && anisotropy) ops.emplace_back(TurnLevels{*anisotropy, whole_ && turns_ > 1});
}

Values Search::move_sources(const Settings& settings, const Memory& memory,
                            const SourceMemory& sources) const {
  return sources.moved(settings.sources, memory, direction_, shift_ ? shift_->of_sources : Values(),
                       length_);
}

// Single cells of nearly isotropic tissue cross by chance, and whole fields do not.
double Search::crossed_above() const { return whole_ ? 1.03 : 1.1; }

void Search::renew(int iterations) {
  iterations_ = static_cast<int>(history_.size()) + iterations;
  renewing_ = true;
  converged_ = false;
  reason_ = {};
  gains_.clear();
  whole_.reset();
}

void Search::stop() {
  if (reason_.kind == Why::none) finish({Why::request});
}

Search::Next Search::converge() {
  converged_ = true;
  return finish({Why::minimum});
}

Search::Next Search::finish(Reason reason) {
  clear_move();
  reason_ = reason;
  return Next::finish;
}

}  // namespace adhex::fit
