#include "saves/save_pacer.hpp"

#include <algorithm>

namespace adhex::saves {
namespace {

/// In seconds, each of which grows with the time that a save takes.
struct Pace {
  double interval;
  double interval_per_save_second;
  /// Where saves are slow, one between folds would hold the job up until the next fold is late too.
  double wait_for_fold;
  double wait_per_save_second;
};
constexpr Pace calm_pace{2.5, 2, 5, 8};
constexpr Pace wary_pace{1, 1, 2, 8};

constexpr double most_interval = 6;
/// A save in reverse takes about 100 ns of a thread for each of its cells: to check and code them,
/// and at both ends of the network. It may cost a calm job this share of its time, and no interval
/// grows beyond the longest for that. See journal/rarer-saves.md.
constexpr double toll_per_cell = 1e-7;
constexpr double share_for_saves = 0.025;
constexpr double longest_interval = 10;
constexpr double overdue_after = 8;
/// A save comes early if the next place for it would stretch the interval by more than this.
constexpr double most_stretch = 1.5;
constexpr double longest_wait = 20;
/// No cheap place is waited for beyond `longest_interval`, or beyond so many times what a save
/// takes. That is judged once this share of it has passed, since blocks reverse in bursts.
constexpr double longest_gap_per_save_second = 3;
constexpr double share_before_judging = 0.55;
/// Reports are up to a few periods old, and the order has yet to travel.
constexpr double lead = 1;
/// Blocks reverse in bursts, and recompute between them, so their rate is a mean over this long.
constexpr double rate_memory = 2;
constexpr double given_up_after = 15;
/// A beat's last rounds have few awake tiles, and are quicker than those before.
constexpr double last_margin = 1.5;

}  // namespace

void SavePacer::measure(Duration now, std::uint32_t save) {
  // The time for which blocks load says nothing of their speed.
  if (seen_ && !moving_ && save <= seen_->second) return;
  if (seen_ && !std::exchange(moving_, true)) seen_.reset();
  if (seen_ && (save == seen_->second || seconds(now - seen_->first) < lead / 2)) return;
  if (seen_ && save > seen_->second) {
    const double passed = seconds(now - seen_->first);
    const double rate = (save - seen_->second) / passed;
    const bool in_bursts = ticks_per_second_ > 0 && save > beat_.first_save + beat_.segments.rounds;
    const double weight = in_bursts ? std::min(passed / rate_memory, 1.0) : 1;
    ticks_per_second_ += weight * (rate - ticks_per_second_);
    peak_rate_ = std::max(rate, peak_rate_ / 2);
  }
  seen_ = {now, save};
}

int SavePacer::soonest_tick(int fastest) const {
  return beat_.next_tick(fastest + 2 + static_cast<int>(peak_rate_ * lead), false);
}

int SavePacer::Beat::next_tick(int tick, bool cheap) const {
  const int last = 2 * segments.rounds;
  const auto is_cheap = [&](int at) {
    return at < segments.rounds ? segments.begins_at(at) : (last - at) % schedule::fold_rounds == 0;
  };
  while (tick < last && !(is_lossless(segments, work, tick) && (!cheap || is_cheap(tick)))) ++tick;
  return std::min(tick, last);
}

int SavePacer::Beat::spacing_at(int tick) const {
  return tick < segments.rounds ? segments.length_at(tick) : schedule::fold_rounds;
}

/// At the mean rate since the last save.
bool SavePacer::is_too_far(int tick, int fastest) const {
  return (tick - fastest) * unsaved_.seconds >
         (fastest - unsaved_.first_tick) * (longest_gap_ - unsaved_.seconds);
}

std::optional<int> SavePacer::choose_tick(int fastest, double waited, double interval) const {
  const int tick = soonest_tick(fastest);
  if (haste_ != Haste::none) return tick;
  const auto due = [&](int at) {
    return waited + (at - fastest) / std::max(ticks_per_second_, 1e-3);
  };
  const int spacing = beat_.spacing_at(tick);
  const bool cheap =
      spacing <= wait_for_fold_ * peak_rate_ && beat_.next_tick(tick, true) <= tick + 2 * spacing;
  const int end = beat_.next_tick(tick, cheap);
  const bool is_judged = unsaved_.seconds >= share_before_judging * longest_gap_;
  if (is_judged && (!cheap || is_too_far(end, fastest))) return tick;
  const bool early = due(end) < interval && due(beat_.next_tick(end + 1, cheap)) <
                                                std::min(interval + most_stretch, longest_gap_);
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
  if (!moving_ || last_save_ > unsaved_.since || report.fastest_tick < unsaved_.first_tick)
    unsaved_ = {report.fastest_tick, now};
  unsaved_.seconds = seconds(now - unsaved_.since);
  const double cost = report.save_seconds > 0 ? report.save_seconds : expected_seconds_;
  const bool wary = now < wary_until_;
  const Pace& pace = wary ? wary_pace : calm_pace;
  // Checkpoints are written however seldom it saves, so there a longer interval only makes each
  // save take longer.
  const bool forward = report.fastest_tick < beat.segments.rounds;
  const double affordable =
      wary || forward
          ? 0
          : std::min(cells_per_thread_ * toll_per_cell / share_for_saves, longest_interval);
  const double interval =
      forward ? pace.interval
              : std::max(affordable, std::clamp(cost * pace.interval_per_save_second, pace.interval,
                                                most_interval));
  wait_for_fold_ = std::clamp(std::max(cost * pace.wait_per_save_second, 2 * affordable),
                              pace.wait_for_fold, longest_wait);
  longest_gap_ = std::max(cost * longest_gap_per_save_second, longest_interval);
  const double waited = seconds(now - last_save_);
  // A tick that was chosen at the forward pass's rate comes far later than was thought.
  if (next_ != 0 && !reached_ && ticks_per_second_ > 0) {
    const auto tick = choose_tick(report.fastest_tick, waited, interval);
    if (tick && first_save + soonest_tick(*tick) < next_) next_ = first_save + *tick;
  }
  // Blocks would wait for the last save to be written, and one slow disk would hold up the job.
  if (report.writing && haste_ != Haste::behind_writes) return next_;
  // One that was missed never completes. A slower team may not even pass it for long.
  const double overdue = std::clamp(4 * report.save_seconds, overdue_after, given_up_after);
  const bool finished = next_ <= recorded || std::ranges::binary_search(report.saves, next_) ||
                        first_save + report.slowest_tick > next_;
  if (next_ != 0 && !finished && (!reached_ || waited < overdue)) return next_;
  std::optional<int> tick;
  if (wary && !moving_) {
    tick = beat_.next_tick(report.fastest_tick + beat_.spacing_at(report.fastest_tick) / 4 + 1,
                           !starved_);
  } else if (ticks_per_second_ > 0) {  // Until then, any tick is likely to be missed.
    tick = choose_tick(report.fastest_tick, waited, interval);
  }
  if (!tick || *tick >= 2 * beat.segments.rounds) return next_;
  // One that is still being written when the beat ends is never recorded, and holds up the result.
  const int left = 2 * beat.segments.rounds - *tick;
  if (haste_ == Haste::none && left < beat.segments.rounds &&
      left < last_margin * report.save_seconds * peak_rate_)
    return next_;
  reached_ = false;
  return next_ = first_save + *tick;
}

}  // namespace adhex::saves
