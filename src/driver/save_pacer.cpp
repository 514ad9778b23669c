#include "driver/save_pacer.hpp"

#include <algorithm>

namespace adhex::driver {
namespace {

// In seconds.
constexpr double least_interval = 2;
constexpr double most_interval = 8;
/// Waiting for a fold may stretch an interval this far.
constexpr double longest_interval = 9.5;
/// Where saves are slow, one between folds would hold the job up until the next fold is late too.
constexpr double wait_per_save_second = 8;
constexpr double longest_wait = 20;
constexpr double interval_per_save_second = 15;
/// Reports are up to a few periods old, and the order has yet to travel.
constexpr double lead = 1;
constexpr double given_up_after = 15;

}  // namespace

void SavePacer::measure(Duration now, std::uint32_t save) {
  if (seen_ && (save == seen_->second || seconds(now - seen_->first) < lead / 2)) return;
  if (seen_ && save > seen_->second) {
    ticks_per_second_ = (save - seen_->second) / seconds(now - seen_->first);
  }
  seen_ = {now, save};
}

int SavePacer::soonest_tick(int fastest) const {
  return next_tick(fastest + 2 + static_cast<int>(ticks_per_second_ * lead), false);
}

/// The first from `tick` on that can be saved, or the beat's last. A forward save is `cheap` where
/// its state is a checkpoint anyway, and a reverse one at a fold, where it is half the size.
int SavePacer::next_tick(int tick, bool cheap) const {
  const schedule::Segments& segments = beat_.segments;
  const int last = 2 * segments.rounds;
  const auto is_cheap = [&](int at) {
    return at < segments.rounds ? segments.begins_at(at) : (last - at) % schedule::fold_rounds == 0;
  };
  while (tick < last && !(is_lossless(segments, beat_.work, tick) && (!cheap || is_cheap(tick))))
    ++tick;
  return std::min(tick, last);
}

std::optional<int> SavePacer::choose_tick(int fastest, double waited, double interval,
                                          bool wary) const {
  const int tick = soonest_tick(fastest);
  if (hurried_) return tick;
  const auto due = [&](int at) {
    return waited + (at - fastest) / std::max(ticks_per_second_, 1e-3);
  };
  const int spacing = tick < beat_.segments.rounds ? beat_.segments.length : schedule::fold_rounds;
  const bool cheap = !wary && spacing <= wait_for_fold_ * ticks_per_second_ &&
                     next_tick(tick, true) <= tick + 2 * spacing;
  const int end = next_tick(tick, cheap);
  const bool early = due(end) < interval && due(next_tick(end + 1, cheap)) < longest_interval;
  return early ? std::nullopt : std::optional(end);
}

std::uint32_t SavePacer::plan(Duration now, const Beat& beat, const Report& report,
                              std::uint32_t recorded) {
  const std::uint32_t first_save = beat.first_save;
  beat_ = beat;
  if (seen_ && seen_->second < first_save) seen_.reset();
  measure(now, first_save + report.fastest_tick);
  if (next_ < first_save) next_ = 0;
  if (next_ != 0 && !reached_ && first_save + report.fastest_tick >= next_) {
    reached_ = true;
    last_save_ = now;
  }
  const double cost = report.save_seconds > 0 ? report.save_seconds : expected_seconds_;
  const bool wary = now < wary_until_;
  const double interval =
      std::clamp(cost * (wary ? 2 : interval_per_save_second), least_interval, most_interval);
  wait_for_fold_ =
      std::clamp(report.save_seconds * wait_per_save_second, longest_interval, longest_wait);
  const double waited = seconds(now - last_save_);
  // A fold that was chosen at the forward pass's rate comes far later than was thought.
  if (next_ != 0 && !reached_ && waited >= wait_for_fold_) {
    const int tick = soonest_tick(report.fastest_tick);
    if (tick > beat.segments.rounds + 1 && first_save + soonest_tick(tick) < next_)
      next_ = first_save + tick;
  }
  // Blocks would wait for the last save to be written, and one slow disk would hold up the job.
  if (report.writing) return next_;
  // One that was missed never completes.
  const double overdue = std::clamp(4 * report.save_seconds, most_interval, given_up_after);
  const bool finished = next_ <= recorded || std::ranges::binary_search(report.saves, next_);
  if (next_ != 0 && !finished && (!reached_ || waited < overdue)) return next_;
  // A tick that is chosen before the blocks' speed is known is likely to be missed.
  if (ticks_per_second_ == 0 && seconds(now - seen_->first) < lead) return next_;
  const auto tick = choose_tick(report.fastest_tick, waited, interval, wary);
  if (!tick || *tick >= 2 * beat.segments.rounds) return next_;
  reached_ = false;
  return next_ = first_save + *tick;
}

}  // namespace adhex::driver
