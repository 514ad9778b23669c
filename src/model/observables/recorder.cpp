#include "model/observables/recorder.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

#include "model/numbers/math.hpp"
#include "model/observables/lead_groups.hpp"

namespace adhex::model {
namespace {

// The figures behind these are in journal/recorders-filter.md.

/// Hz. Recorders have no low-pass under the first, and one over the second bends no field.
constexpr double lowest_cutoff = 15;
constexpr double highest_cutoff = 250;
/// Of half the rate. A filter that is closer rings.
constexpr double highest_share = 0.8;
constexpr std::array usual_orders{1, 2, 4, 8};
/// A zero-phase filter runs twice, which makes it as steep as one of twice its order.
constexpr int highest_zero_phase_order = 4;
/// The cutoffs from the best of which a descent begins.
constexpr int rungs = 3;
/// A descent ends if a step would gain under this share of the misfit: that of each form of filter,
/// and then that of the best. The loss's derivative is exact only at a minimum.
constexpr double rough_gain = 1e-4;
constexpr double least_gain = 1e-12;
constexpr int most_steps = 20;
constexpr int most_halvings = 4;
constexpr double nudge = 1e-6;
/// Newton's steps then take differences of the misfit this far apart, and end at this gain.
constexpr double span = 2e-5;
constexpr double settled_gain = 1e-19;
constexpr double rounding_of_misfit = 1e-13;

double inner(const Values& one, const Values& other) {
  return std::inner_product(one.begin(), one.end(), other.begin(), 0.0);
}

/// Gauss and Newton's descent on the offset and the cutoff, for one form of filter at a time.
class RecorderSearch {
 public:
  /// The delay in columns with the filter's own, which hardly depends on the cutoff; and the
  /// cutoff's logarithm.
  using Place = std::array<double, 2>;
  struct Trial {
    Place place{};
    Recorder recorder;
    Values residuals;
    double misfit = INFINITY;
  };

  RecorderSearch(const Waves& waves, const Beat& beat, std::optional<double> offset,
                 bool fits_cutoff)
      : waves_(waves),
        beat_(beat),
        offset_(offset),
        fits_cutoff_(fits_cutoff),
        recorded_(waves.compared(waves.recorded)),
        highest_(log(std::min(highest_cutoff, highest_share * highest_frequency(waves.interval)))),
        lowest_(std::min(log(lowest_cutoff), highest_)) {}

  Trial first_trial(const Filter& form, double delay) const {
    Trial best = moved(form, {delay, highest_});
    for (int rung = 1; moves_cutoff(form) && rung <= rungs; ++rung) {
      Trial next = moved(form, {delay, highest_ + (lowest_ - highest_) * rung / (rungs + 1)});
      if (next.misfit < best.misfit) best = std::move(next);
    }
    return best;
  }

  Trial descend(Trial from, double enough) const {
    for (int count = 0; count < most_steps; ++count) {
      const auto [step, gain] = step_from(from);
      if (!(gain > enough * from.misfit)) break;
      Trial next;
      for (int cuts = 0; cuts <= most_halvings && !(next.misfit < from.misfit); ++cuts)
        next = stepped(from, step, cuts);
      if (!(next.misfit < from.misfit)) break;
      from = std::move(next);
    }
    return from;
  }

  /// A descent ends short of the minimum where the residuals are large, and the misfit can't show
  /// the last of the way. The loss's derivative would be off by as much.
  Trial settle(Trial from) const {
    for (int count = 0; count < most_steps; ++count) {
      const auto [step, gain] = newtons_step_from(from);
      if (!(gain > settled_gain * from.misfit)) break;
      Trial next = stepped(from, step, 0);
      if (!(next.misfit <= from.misfit * (1 + rounding_of_misfit))) break;
      from = std::move(next);
    }
    return from;
  }

 private:
  /// Half the misfit's first and second derivatives.
  struct Bowl {
    double on_delay, on_cutoff, of_delay, of_cutoff, of_both;
  };

  /// By a step that is halved so many times, and that delays by no more than the run's length.
  Trial stepped(const Trial& from, const Place& step, int cuts) const {
    const auto longest = static_cast<double>(waves_.columns);
    return moved(from.recorder.filter,
                 {from.place[0] + std::clamp(std::ldexp(step[0], -cuts), -longest, longest),
                  std::clamp(from.place[1] + std::ldexp(step[1], -cuts), lowest_, highest_)});
  }

  bool moves_cutoff(const Filter& form) const { return fits_cutoff_ && form.low_pass > 0; }

  Trial moved(Filter form, Place place) const {
    if (moves_cutoff(form)) form.low_pass = exp(place[1]);
    const double free_offset = (place[0] - lag_of(form, waves_.interval)) * waves_.interval;
    Recorder recorder{offset_.value_or(free_offset), form};
    Values values = waves_.simulated;
    recorder.record(values, waves_.columns, waves_.interval);
    values = waves_.compared(std::move(values));
    recorder.chest_gain = raise_chest_leads(values);
    const double gain = gain_for(beat_, inner(values, recorded_), inner(values, values));
    for (std::size_t i = 0; i < values.size(); ++i) values[i] = gain * values[i] - recorded_[i];
    const double misfit = inner(values, values);
    return {place, recorder, std::move(values), misfit};
  }

  /// By their best gain, which it returns.
  double raise_chest_leads(Values& values) const {
    if (beat_.signals.value().chest_leads.empty()) return 1;
    const auto is_chest = [&](std::size_t i) { return waves_.is_chest[i / waves_.columns]; };
    GroupSums sums;
    for (std::size_t i = 0; i < values.size(); ++i)
      sums.add(is_chest(i), values[i] * recorded_[i], values[i] * values[i]);
    const double gain = sums.best_chest_gain(!has_direction_in_doubt(beat_));
    for (std::size_t i = 0; i < values.size(); ++i) values[i] *= is_chest(i) ? gain : 1;
    return gain;
  }

  /// Of the residuals. It is 0 along what is given.
  Values slope_at(const Trial& at, std::size_t axis) const {
    const bool is_open = axis == 0 ? !offset_ : moves_cutoff(at.recorder.filter);
    if (!is_open) return Values(at.residuals.size());
    Place place = at.place;
    place.at(axis) += nudge;
    Values slope = moved(at.recorder.filter, place).residuals;
    for (std::size_t i = 0; i < slope.size(); ++i) slope[i] = (slope[i] - at.residuals[i]) / nudge;
    return slope;
  }

  std::pair<Place, double> step_from(const Trial& from) const {
    const Values by_delay = slope_at(from, 0);
    const Values by_cutoff = slope_at(from, 1);
    return step_in(
        from, {inner(by_delay, from.residuals), inner(by_cutoff, from.residuals),
               inner(by_delay, by_delay), inner(by_cutoff, by_cutoff), inner(by_delay, by_cutoff)});
  }

  std::pair<Place, double> newtons_step_from(const Trial& from) const {
    const auto slope_and_bend = [&](double delay, double cutoff) {
      const auto rise = [&](double by) {
        const Place place{from.place[0] + by * delay, from.place[1] + by * cutoff};
        return (moved(from.recorder.filter, place).misfit - from.misfit) / 2;
      };
      const double ahead = rise(span);
      const double behind = rise(-span);
      return std::pair((ahead - behind) / (2 * span), (ahead + behind) / (span * span));
    };
    const auto [on_delay, of_delay] = slope_and_bend(1, 0);
    const auto [on_cutoff, of_cutoff] = slope_and_bend(0, 1);
    const double of_both = (slope_and_bend(1, 1).second - of_delay - of_cutoff) / 2;
    return step_in(from, {on_delay, on_cutoff, of_delay, of_cutoff, of_both});
  }

  /// With the misfit that it should save. The cutoff stays in its range.
  std::pair<Place, double> step_in(const Trial& from, Bowl bowl) const {
    auto& [on_delay, on_cutoff, of_delay, of_cutoff, of_both] = bowl;
    const auto ratio = [](double above, double below) { return below > 0 ? above / below : 0; };
    of_cutoff -= of_both * ratio(of_both, of_delay);
    on_cutoff -= of_both * ratio(on_delay, of_delay);
    const double change =
        std::clamp(-ratio(on_cutoff, of_cutoff), lowest_ - from.place[1], highest_ - from.place[1]);
    return {{-ratio(on_delay + of_both * change, of_delay), change},
            on_delay * ratio(on_delay, of_delay) - change * (2 * on_cutoff + of_cutoff * change)};
  }

  const Waves& waves_;
  const Beat& beat_;
  std::optional<double> offset_;
  bool fits_cutoff_;
  Values recorded_;
  double highest_;  ///< These two bound the cutoff's logarithm.
  double lowest_;
};

/// If its cutoff is open, each has some low-pass, but for the first, which has none.
std::vector<Filter> forms_of(const Term& term, FilterForms tried) {
  const OpenFilter& open = term.open_filter;
  std::vector<Filter> forms;
  const auto add = [&](const Filter& form) {
    if (std::ranges::count(forms, form) == 0) forms.push_back(form);
  };
  if (open.low_pass) add(term.filter);
  for (const int order : usual_orders) {
    for (const bool is_causal : {false, true}) {
      if (tried == (is_causal ? FilterForms::zero_phase : FilterForms::causal)) continue;
      const Filter form{open.low_pass ? highest_cutoff : term.filter.low_pass,
                        term.filter.high_pass, open.order ? order : term.filter.order,
                        open.causality ? is_causal : term.filter.is_causal};
      if (form.is_causal || order <= highest_zero_phase_order) add(form);
    }
  }
  return forms;
}

double best_offset(Waves waves, const Beat& beat, const Filter& filter) {
  filter_rows(waves.simulated, waves.columns, waves.interval, filter);
  return best_delay(waves, beat) * waves.interval;
}

}  // namespace

void Recorder::record(std::span<double> rows, std::size_t columns, double interval) const {
  filter_rows(rows, columns, interval, filter);
  delay_rows(rows, columns, offset / interval);
}

void Recorder::gather(std::span<double> rows, std::size_t columns, double interval) const {
  gather_delayed_rows(rows, columns, offset / interval);
  gather_filtered_rows(rows, columns, interval, filter);
}

Recorder best_recorder(const Waves& waves, const Beat& beat, std::optional<double> offset,
                       std::optional<Filter> filter, FilterForms forms) {
  const Term& term = beat.signals.value();
  if (waves.recorded.empty()) return {offset.value_or(0), filter.value_or(term.filter)};
  if (filter && term.chest_leads.empty())
    return {offset ? *offset : best_offset(waves, beat, *filter), *filter};
  const RecorderSearch search(waves, beat, offset, !filter && term.open_filter.low_pass);
  RecorderSearch::Trial best{.recorder = {offset.value_or(0), term.filter}};
  std::optional<double> delay;
  for (const Filter& form : filter ? std::vector{*filter} : forms_of(term, forms)) {
    // A high-pass changes the waves too much for one scan to serve all its forms.
    if (!offset && (!delay || form.high_pass > 0))
      delay = best_offset(waves, beat, form) / waves.interval + lag_of(form, waves.interval);
    auto found = search.descend(search.first_trial(form, delay.value_or(0)), rough_gain);
    if (found.misfit < best.misfit) best = std::move(found);
  }
  if (best.residuals.empty()) return best.recorder;
  return search.settle(search.descend(best, least_gain)).recorder;
}

}  // namespace adhex::model
