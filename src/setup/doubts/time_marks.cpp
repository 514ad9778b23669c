// Numbers that stand for "no time": -1, 0, 9999 and the like. Any of them can be a true time, so
// each is judged by how often it comes, where, and how far it lies from the others.
#include <cmath>
#include <map>

#include "setup/doubts/pacing.hpp"

namespace adhex::setup {
namespace {

/// One of the recorded times, and the times that differ from it.
class Suspect {
 public:
  Suspect(double value, const Pacing& pacing) : value_(value), pacing_(pacing) {
    for (const Arrival& arrival : pacing.arrivals) {
      (arrival.time == value ? marked_ : others_).push_back(arrival);
    }
    times_ = values_of(others_, &Arrival::time);
    std::ranges::sort(times_);
  }

  std::optional<Doubt> doubt() const {
    if (others_.size() < 4) return {};
    const bool whole = numbers().is_whole(value_);
    if (!is_far_out() && !(whole && (is_heaped() || is_out_of_place()))) return {};
    const double share = static_cast<double>(std::max<std::size_t>(marked_.size(), 1)) /
                         static_cast<double>(pacing_.arrivals.size());
    return Doubt{
        "time-marks",
        fmt::format(R"({}: {:.2g}% of the times are exactly {:g}, which looks like a mark for )"
                    R"("no time"; the others run from {:.4g} to {:.4g} ms)",
                    pacing_.cutter.observed_name(), std::min(100 * share, 99.0), value_,
                    times_.front(), times_.back()),
        "Write NaN where no time was recorded"};
  }

 private:
  const TimeNumbers& numbers() const { return pacing_.cutter.time_numbers(); }
  bool is_minus_one() const { return value_ == -1 || numbers().is(value_, -1); }

  double gap() const { return std::max(times_.front() - value_, value_ - times_.back()); }

  /// A site that is paced late may have a time far from the others, but only within the run.
  bool is_far_out() const {
    const double duration = pacing_.problem.dt * pacing_.problem.steps;
    return gap() > std::max(2 * (times_.back() - times_.front()), duration);
  }

  /// Whether it comes far more often than the values next to it, as it would not if the times had
  /// only been rounded.
  bool is_frequent() const {
    std::map<double, std::size_t> counts;
    for (const double time : times_) ++counts[time];
    auto near = counts.lower_bound(value_);
    for (int i = 0; i < 3 && near != counts.begin(); ++i) --near;
    std::size_t most = 0;
    for (int i = 0; i < 6 && near != counts.end(); ++i) most = std::max(most, near++->second);
    return marked_.size() > 4 * most;
  }

  /// Paced cells may well share the first time, if that is not before their stimulus, nor long
  /// before the next.
  bool is_heaped() const {
    if (value_ > times_.back()) return is_frequent();
    if (value_ > times_.front() || !is_frequent()) return false;
    return (is_minus_one() && times_.front() >= 0 && gap() > -value_) || gap() > longest_lead();
  }

  /// ms by which the marked points could truly be ahead of all others: twice the time for which a
  /// site is paced, and in which its front rises and gets from them to the next.
  double longest_lead() const {
    const Arrival& next = *std::ranges::min_element(others_, {}, &Arrival::time);
    const double way = std::ranges::min(values_of(marked_, [&](const Arrival& mark) {
      return distance_between(mark.position, next.position, pacing_.problem.grid);
    }));
    const StimulusSpec& paced =
        *std::ranges::max_element(pacing_.spec.stimuli, {}, &StimulusSpec::duration);
    return 2 * (paced.duration + pacing_.tissue.upstroke() + way / pacing_.tissue.slowest());
  }

  /// The share of the other times that lie between the value and the time nearest to `mark`.
  double jump_beside(const Arrival& mark) const {
    const Arrival& nearest = *std::ranges::min_element(others_, {}, [&](const Arrival& other) {
      return distance_between(mark.position, other.position, pacing_.problem.grid);
    });
    const auto [low, high] = std::minmax(value_, nearest.time);
    return share_of(times_, [lo = low, hi = high](double time) { return lo < time && time < hi; });
  }

  bool is_out_of_place() const {
    if (marked_.empty() || value_ > times_.back()) return false;
    const bool earliest = value_ < times_.front();
    if (!earliest && !is_frequent()) return false;
    const std::span some(marked_.data(), std::min<std::size_t>(marked_.size(), 64));
    const double near = quantile(values_of(others_, &Arrival::distance), 0.2);
    const double misplaced = share_of(some, [&](const Arrival& mark) {
      return (!earliest || mark.distance > near) && jump_beside(mark) > (earliest ? 0.25 : 0.1);
    });
    return misplaced > 0.3 && (numbers().is(value_, 0) || is_minus_one() || is_frequent());
  }

  double value_;
  const Pacing& pacing_;
  std::vector<Arrival> marked_;
  std::vector<Arrival> others_;
  Values times_;  ///< Of the others, sorted.
};

}  // namespace

bool is_all_nines(double value) {
  return fmt::format("{:.6g}", value).find_first_not_of("-9.") == std::string::npos;
}

std::optional<Doubt> doubt_time_marks(const Pacing& pacing) {
  if (pacing.arrivals.empty()) return std::nullopt;
  const Spread all = pacing.cutter.times();
  if (all.least == all.most && pacing.arrivals.size() > 4) {
    return Doubt{"time-marks",
                 fmt::format("{}: every time is exactly {:g}, so it shows no front",
                             pacing.cutter.observed_name(), all.most),
                 "Check that the file holds the times"};
  }
  const TimeNumbers& numbers = pacing.cutter.time_numbers();
  const auto as_read = [&](double mark) {
    const auto found = std::ranges::find_if(
        pacing.arrivals, [&](const Arrival& arrival) { return numbers.is(arrival.time, mark); });
    return found == pacing.arrivals.end() ? mark : found->time;
  };
  for (const double value : {all.most, all.least, as_read(0), as_read(-1)}) {
    // Any other wild time is a wrong annotation, which a fit sets aside.
    const bool round =
        numbers.is_whole(value) || is_all_nines(value) || is_all_nines(numbers.in_file(value));
    if (!round || value < all.least || value > all.most) continue;
    if (auto doubt = Suspect(value, pacing).doubt()) return doubt;
  }
  return std::nullopt;
}

}  // namespace adhex::setup
