#include "driver/save_pacer.hpp"

#include <algorithm>

namespace adhex::driver {
namespace {

// In seconds.
constexpr double least_interval = 2;
constexpr double most_interval = 7;
constexpr double interval_per_save_second = 10;
/// Reports are up to a few periods old, and the order has yet to travel.
constexpr double lead = 1;
constexpr double worth_moving_to_fold = 2;
constexpr double given_up_after = 15;

}  // namespace

void SavePacer::measure(Duration now, std::uint32_t save) {
  if (seen_ && (save == seen_->second || seconds(now - seen_->first) < lead / 2)) return;
  if (seen_ && save > seen_->second) {
    ticks_per_second_ = (save - seen_->second) / seconds(now - seen_->first);
  }
  seen_ = {now, save};
}

int SavePacer::choose_tick(int fastest) const {
  const int tick = fastest + 2 + static_cast<int>(ticks_per_second_ * lead);
  if (tick < rounds_) return tick;
  const int round = std::min(2 * rounds_ - tick, rounds_ - 1);
  const int to_fold = round % sweep::fold_rounds;
  const bool near = to_fold < ticks_per_second_ * worth_moving_to_fold;
  return 2 * rounds_ - (near && !hurried_ ? round - to_fold : round);
}

std::uint32_t SavePacer::plan(Duration now, std::uint32_t first_save, const Report& report,
                              std::uint32_t recorded) {
  if (seen_ && seen_->second < first_save) seen_.reset();
  measure(now, first_save + report.fastest_tick);
  if (next_ < first_save) next_ = 0;
  if (next_ != 0 && !reached_ && first_save + report.fastest_tick >= next_) {
    reached_ = true;
    last_save_ = now;
  }
  const double interval =
      std::clamp(report.save_seconds * interval_per_save_second, least_interval, most_interval);
  const double waited = seconds(now - last_save_);
  // One that was missed never completes, and one on a slow disk must not be followed at once.
  const double overdue = std::clamp(4 * report.save_seconds, most_interval, given_up_after);
  const bool finished = next_ <= recorded || std::ranges::binary_search(report.saves, next_);
  if (next_ != 0 && !finished && (!reached_ || waited < overdue)) return next_;
  const int tick = choose_tick(report.fastest_tick);
  // A save at a fold is half the size, so it may come somewhat early too.
  const bool at_fold = tick > rounds_ && (2 * rounds_ - tick) % sweep::fold_rounds == 0;
  const double early = at_fold ? std::min(worth_moving_to_fold, interval / 3) : 0;
  if (tick >= 2 * rounds_ || (waited + lead + early < interval && !hurried_)) return next_;
  reached_ = false;
  return next_ = first_save + tick;
}

}  // namespace adhex::driver
