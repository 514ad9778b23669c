#include "fit/search.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numbers>

namespace adhex::fit {
namespace {

/// A step must gain this share of what its slope promises (Armijo's condition).
constexpr double least_gain = 1e-4;
constexpr int most_rejected = 5;

/// A fit has converged once this many iterations together gain less than this share of the loss.
constexpr std::size_t settling_iterations = 5;
constexpr double settled_gain = 1e-6;

/// The fields are lifted while more than this share of the observations is unreached.
constexpr double lift_above = 0.05;
constexpr double longest_lift = 4;  // Doublings in one step.

/// Fewer unreached observations are those that the run's end cuts off by chance.
constexpr double mention_above = 0.001;

/// The held-out residual over the fitted one.
constexpr double overfitted_above = 1.5;

/// The change in the loss that the slope at a step's start promised.
double promised(std::span<const double> record) { return record[Record::sg] - record[Record::sy]; }

std::string advice(const Evaluated& last) {
  if (last.unreached > mention_above) {
    return fmt::format(
        " No front reached {:.3g}% of the observations, so they were not fitted: the tissue is too "
        "slow or the run too short. Start from faster tissue, widen the bounds, lengthen the run, "
        "or check that the stimuli capture.",
        100 * last.unreached);
  }
  const auto overfitted = [](std::optional<double> held_out, std::optional<double> fitted) {
    return held_out && fitted && *held_out > overfitted_above * *fitted;
  };
  if (!overfitted(last.held_out_rms, last.rms) &&
      !overfitted(last.held_out_trace_rms, last.trace_rms))
    return {};
  return " The held-out residual is well above the fitted one, so the fields have detail that the "
         "data do not support. Raise fit.smoothness, or fit regions.";
}

}  // namespace

Search::Next Search::judge(const Evaluated& evaluated, double penalty,
                           std::span<const double> record) {
  const double loss = evaluated.misfit + penalty;
  const double gradient_norm = std::sqrt(record[Record::free_gg]);
  const bool finite = std::isfinite(loss) && std::isfinite(gradient_norm);
  const Iteration iteration{
      static_cast<int>(history_.size()), ++evaluations_, loss, evaluated, gradient_norm, length_};
  if (history_.empty()) {
    if (!finite) refuse("the first guess gives a loss or a gradient that is not finite");
    return accept(iteration, record);
  }
  if (finite && loss < history_.back().loss + least_gain * std::min(promised(record), 0.0)) {
    return accept(iteration, record);
  }
  return lifting() ? lift_further(evaluated, record) : shorten(loss, record);
}

Search::Next Search::accept(Iteration iteration, std::span<const double> record) {
  const bool may_lift = liftable_ && (history_.empty() || lifting());
  history_.push_back(iteration);
  curvature_.add(evaluations_ - 1, record);
  if (lifting()) curvature_.forget();
  if (iteration.number >= iterations_) {
    return finish(fmt::format("Reached the limit of {} iterations.", iterations_));
  }
  if (may_lift && iteration.evaluated.unreached > lift_above) {
    direction_ = {.lift = std::numbers::ln2};
    length_ = 1;
    return Next::evaluate;
  }
  if (has_settled()) return finish("Converged: the loss has stopped falling.");
  return descend();
}

bool Search::has_settled() const {
  if (history_.size() <= settling_iterations) return false;
  const double earlier = history_[history_.size() - 1 - settling_iterations].loss;
  return earlier - history_.back().loss < settled_gain * std::abs(earlier);
}

/// Goes to the minimum of the parabola through the two losses and the first slope, within limits.
Search::Next Search::shorten(double loss, std::span<const double> record) {
  if (++rejected_ < most_rejected && record[Record::ss] > 0) {
    const double slope = promised(record);
    const double share = -slope / (2 * (loss - history_.back().loss - slope));
    length_ *= share > 0.1 ? std::min(share, 0.5) : 0.1;
    return Next::evaluate;
  }
  if (curvature_.evaluations().size() == 1) return finish("Stopped: no step lowers the loss.");
  curvature_.forget();
  return Next::aim;
}

/// Where conduction is blocked, a small lift changes nothing and a larger one may.
Search::Next Search::lift_further(const Evaluated& evaluated, std::span<const double> record) {
  const bool still_blocked = evaluated.unreached > 0.5;
  if (!still_blocked || length_ >= longest_lift || record[Record::ss] == 0) return descend();
  length_ *= 2;
  return Next::evaluate;
}

Search::Next Search::descend() {
  if (history_.back().gradient_norm > 0) return Next::aim;
  return finish("Stopped: the gradient is zero wherever the bounds allow a change.");
}

void Search::aim(std::span<const double> products) {
  direction_ = curvature_.direction(products, history_.back().loss);
  length_ = 1;
  rejected_ = 0;
}

void Search::stop() {
  if (reason_.empty()) finish("Stopped on request.");
}

Search::Next Search::finish(std::string reason) {
  reason_ = std::move(reason);
  return Next::finish;
}

std::string Search::verdict() const {
  return history_.empty() ? reason_ : reason_ + advice(history_.back().evaluated);
}

}  // namespace adhex::fit
