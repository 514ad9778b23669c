#include "placement/move_policy.hpp"

#include <algorithm>
#include <utility>

#include "protocol/cost_model.hpp"

namespace adhex::placement {
namespace {

using namespace std::chrono_literals;

/// The rest of the job must gain this many times the cost.
constexpr double margin = 3;
/// Nodes that stay free for this long are not just between two jobs.
constexpr double seconds_to_stay_free = 8;
/// A node has been slow for about this long before its rate shows it.
constexpr double seconds_to_notice = 2;
/// Paces drift and fits end early, so a gain is counted for no more evaluations than this.
constexpr double trusted_evaluations = 3;
/// No evaluation takes a job further than this many of its average ones.
constexpr double longest_stride = 2;
constexpr int most_wariness = 64;
/// Each of these without a move halves the wariness.
constexpr Duration forgetting = 10min;

}  // namespace

void MovePolicy::follow(Duration now, Epoch epoch, const Standing& standing) {
  now_.time = now;
  advance(standing);
  if (standing.position.phase == Phase::coarse) last_coarse_ = standing.position.evaluation;
  // Only now, since a new epoch has at first the standing of the last.
  const Epoch before = std::exchange(epoch_, epoch);
  if (before == epoch) return;
  evidence_.reset();
  began_ = before == 0 ? std::optional(now_) : std::nullopt;
}

void MovePolicy::advance(const Standing& standing) {
  const bool next_evaluation = standing.position.evaluation > position_.evaluation;
  // A job that has gone back, or runs a beat again, can gain by a move too. But what a move itself
  // has set it back is part of that move's cost.
  const bool computes = standing.cell_steps_left && standing.position.phase != Phase::loading;
  if (computes && !(last_move_ && last_move_->under_way) && !next_evaluation &&
      standing.fraction_done < furthest_) {
    furthest_ = standing.fraction_done;
    position_ = standing.position;
  }
  if (standing.fraction_done <= furthest_ && !next_evaluation) return;
  // A fit that converges leaps over its other iterations, which says nothing of its pace.
  if (!next_evaluation)
    now_.progress += std::min(standing.fraction_done - furthest_, longest_stride / evaluations_);
  if (next_evaluation) {
    fresh_ = began_.has_value() && last_coarse_ != position_.evaluation;
    evaluation_ = now_.time - began_.value_or(now_).time;
    began_ = now_;
  }
  furthest_ = standing.fraction_done;
  position_ = standing.position;
  measure_move(now_.time - std::exchange(advanced_, now_.time));
}

/// A move costs the time for which it kept the job from getting further.
void MovePolicy::measure_move(Duration standstill) {
  if (!last_move_ || !last_move_->under_way) return;
  double& cost = costs_[last_move_->phase];
  cost = std::max(cost, seconds(standstill));
  last_move_->under_way = epoch_ == last_move_->epoch;
}

/// No less than a guess: blocks must load, and in reverse record one tape again.
double MovePolicy::cost(double rate, double loading) const {
  const double evaluation_seconds = 1 / (rate * evaluations_);
  const double rebuilding =
      evaluation_seconds *
      (position_.phase == Phase::reverse ? cost::moving_in_reverse : cost::moving_forward);
  const double guess = std::max(loading, 1 + rebuilding);
  return costs_.contains(position_.phase) ? std::max(guess, costs_.at(position_.phase)) : guess;
}

/// The last move is judged up to the moment at which the case for another began.
int MovePolicy::wariness(const Moment& to) const {
  if (!last_move_) return 1;
  const Moment& from = last_move_->at;
  const bool paid = to.progress - from.progress > last_move_->rate * seconds(to.time - from.time);
  const auto halvings = std::min<Duration::rep>((now_.time - from.time) / forgetting, 30);
  return std::clamp((paid ? wariness_ / 2 : wariness_ * 2) >> halvings, 1, most_wariness);
}

bool MovePolicy::advises(const MoveEstimate& estimate) {
  if (estimate.gain < cost::least_gain_of_a_move || (last_move_ && last_move_->under_way)) {
    evidence_.reset();
    return false;
  }
  if (!evidence_) evidence_ = {now_, now_.time, estimate.gain * seconds_to_notice};
  evidence_->seconds_lost +=
      estimate.gain * seconds(now_.time - std::exchange(evidence_->last, now_.time));
  const double progress = now_.progress - evidence_->since.progress;
  if (progress <= 0) return false;
  const double lasted = seconds(now_.time - evidence_->since.time);
  const double rate = progress / lasted;
  const double price = cost(rate / (1 - estimate.gain), estimate.loading);
  const int wary = wariness(evidence_->since);
  const double proof = estimate.speculative
                           ? evidence_->seconds_lost / (wary * price)
                           : lasted / (wary * std::max(price, seconds_to_stay_free));
  const bool pays = estimate.gain * (1 - furthest_) / rate >= margin * price;
  evidence_->nearly_enough = pays && proof >= 0.5;
  if (!pays || proof < 1) return false;
  note_move(wary, rate);
  return true;
}

bool MovePolicy::advises_between_evaluations(const MoveEstimate& estimate) {
  if (estimate.gain < cost::least_gain_of_a_move || (last_move_ && last_move_->under_way))
    return false;
  const double each = seconds(evaluation_);
  const double left = std::min(evaluations_ * (1 - furthest_), trusted_evaluations);
  const double rate = 1 / (each * evaluations_);
  const int wary = wariness(now_);
  if (estimate.gain * each * left < wary * cost(rate, estimate.loading)) return false;
  note_move(wary, rate);
  return true;
}

void MovePolicy::note_move(int wariness, double rate) {
  ADHEX_CHECK(wariness >= 1 && wariness <= most_wariness);
  ADHEX_CHECK(!last_move_ || !last_move_->under_way);
  wariness_ = wariness;
  last_move_ = {now_, rate, position_.phase, epoch_};
  costs_.erase(position_.phase);
  evidence_.reset();
}

}  // namespace adhex::placement
