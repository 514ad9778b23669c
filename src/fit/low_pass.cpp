#include "fit/low_pass.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "fit/registers.hpp"
#include "model/observables/delay.hpp"
#include "model/observables/smoothing.hpp"

namespace adhex::fit {
namespace {

// The figures behind these are in journal/rival-explanations.md.

constexpr double widest = 32;  // ms
constexpr double growth = 1.25;
/// ms. A narrower filter, such as a recorder's at 150 Hz, does no harm.
constexpr double least_harmful = 4.5;
/// Hz times ms: where a filter of unit width passes half of a wave.
constexpr double unit_cutoff = 700;
/// In variances of the noise: what it must save.
constexpr double least_saving = 16;
/// Of the simulated signals' size: what it must remove.
constexpr double least_removed = 0.005;
/// Of the power that it removes. A recording with more has sharp parts too, which the fit missed.
constexpr double most_sharp = 0.5;
/// ms. Only a filter this wide is named by the power that the recording lacks.
constexpr double least_by_power = 7;
/// Of the simulation's power above its cutoff: what must be lacking, by so many deviations. A
/// smoothed loss does not keep a fit from adding some sharp power of its own.
constexpr double least_lacking = 0.25;
constexpr double least_lacking_if_smoothed = 0.5;
constexpr double lacking_deviations = 3;
/// Of the simulated signals' size. A fit that leaves more is no measure of the recording.
constexpr double most_left = 0.4;

/// These are the sums for each width, after those for no filter. All are of recorded samples.
enum FilterSum : std::uint8_t {
  values,
  misfit,      ///< The squares of the residuals. These three are smoothed, as in the loss.
  size,        ///< Those of the simulation.
  removed,     ///< Those of what the filter takes from it.
  sharp_run,   ///< The same without smoothing.
  sharp_left,  ///< Those of what it would take from the residuals, beyond white noise's.
  raw_misfit,  ///< These three are not smoothed either.
  raw_size,
  recorded_size,
  simulated_power,  ///< Of what the filter takes from each, beyond white noise's.
  recorded_power,
  recorded_white,  ///< The white_squares() of the recording.
  filter_sums
};

/// What a filter removes: four times over, the row less its mean under a triangle.
Values sharp_part(Values row, double width) {
  constexpr int order = 4;
  Values weights(row.size(), 1);
  model::smooth_row(weights, width);
  for (int pass = 0; pass < order; ++pass) {
    Values sums = row;
    model::smooth_row(sums, width);
    for (std::size_t i = 0; i < row.size(); ++i) row[i] -= sums[i] / weights[i];
  }
  return row;
}

double squares_of(const Values& row) {
  return std::inner_product(row.begin(), row.end(), row.begin(), 0.0);
}

/// Those of a row's white noise, from second differences, which hardly anything else has.
double white_squares(const Values& row) {
  double squares = 0;
  for (std::size_t i = 2; i < row.size(); ++i) {
    const double bend = row[i] - 2 * row[i - 1] + row[i - 2];
    squares += bend * bend / 6;
  }
  return squares;
}

/// Of white noise's power, the share that a filter removes.
double sharp_share(double width) {
  Values impulse(static_cast<std::size_t>(16 * width) + 1);
  impulse[impulse.size() / 2] = 1;
  return squares_of(sharp_part(std::move(impulse), width));
}

/// One lead. Its recording is NaN in some samples.
struct RecordedLead {
  Values simulated;
  Values recorded;
  double smoothing = 0;

  Values where_recorded(Values row) const {
    for (std::size_t i = 0; i < row.size(); ++i) {
      if (std::isnan(recorded[i])) row[i] = 0;
    }
    return row;
  }
  double smoothed_squares(const Values& row) const {
    Values smoothed = where_recorded(row);
    model::smooth_row(smoothed, smoothing);
    return squares_of(where_recorded(std::move(smoothed)));
  }
  void add_sums(double width, double white_share, std::span<ExactSum> sums) const {
    const Values sharp = sharp_part(simulated, width);
    Values left(sharp.size());
    for (std::size_t i = 0; i < left.size(); ++i) left[i] = simulated[i] - sharp[i] - recorded[i];
    left = where_recorded(std::move(left));
    Values filled = recorded;
    for (std::size_t i = 0; i < filled.size(); ++i) {
      if (std::isnan(filled[i])) filled[i] = simulated[i];
    }
    const auto power = [&](const Values& row) {
      return squares_of(sharp_part(row, width)) - white_share * white_squares(row);
    };
    sums[values].add(squares_of(where_recorded(Values(left.size(), 1))));
    sums[misfit].add(smoothed_squares(left));
    sums[size].add(smoothed_squares(simulated));
    sums[removed].add(smoothed_squares(sharp));
    sums[sharp_run].add(squares_of(where_recorded(sharp)));
    sums[sharp_left].add(power(left));
    sums[raw_misfit].add(squares_of(left));
    sums[raw_size].add(squares_of(where_recorded(simulated)));
    sums[recorded_size].add(squares_of(where_recorded(recorded)));
    sums[simulated_power].add(power(simulated));
    sums[recorded_power].add(power(filled));
    sums[recorded_white].add(white_squares(filled));
  }
};

/// The filter that lowers the loss most.
std::optional<LowPass> by_misfit(const TryFilters& op, const Values& sums, double interval) {
  std::size_t best = 0;
  for (std::size_t filter = 1; filter < op.widths.size(); ++filter) {
    if (sums[filter * filter_sums + misfit] < sums[best * filter_sums + misfit]) best = filter;
  }
  const std::span with = std::span(sums).subspan(best * filter_sums);
  const double width = op.widths[best] * interval;
  const double saving = sums[misfit] - with[misfit];
  const double independent = sums[values] / std::max(op.smoothing, 1.0);
  if (width < least_harmful || saving * independent <= least_saving * with[misfit] ||
      with[removed] <= least_removed * least_removed * with[size] ||
      with[sharp_left] > most_sharp * with[sharp_run]) {
    return std::nullopt;
  }
  return LowPass{unit_cutoff / width, saving / sums[misfit]};
}

/// A causal filter also shifts each frequency by another time, so that none of the ladder fits. And
/// a smoothed loss hardly sees any filter. But either recording lacks the simulation's sharp power.
std::optional<LowPass> by_power(const TryFilters& op, const Values& sums, double interval) {
  if (sums[raw_misfit] >= most_left * most_left * sums[raw_size]) return std::nullopt;
  const double for_gain = std::max(sums[raw_size] / sums[recorded_size], 1.0);
  const double least = op.smoothing > 1 ? least_lacking_if_smoothed : least_lacking;
  std::optional<LowPass> widest_found;
  for (std::size_t filter = 1; filter < op.widths.size(); ++filter) {
    const std::span with = std::span(sums).subspan(filter * filter_sums);
    const double width = op.widths[filter] * interval;
    if (width < least_by_power || with[sharp_run] <= least_removed * least_removed * with[raw_size])
      continue;
    const double lacking = with[simulated_power] - for_gain * std::max(with[recorded_power], 0.0);
    const double deviation = with[recorded_white] * std::sqrt(2 / with[values]);
    if (lacking - lacking_deviations * deviation > least * with[sharp_run])
      widest_found = LowPass{unit_cutoff / width, std::min(lacking / sums[raw_misfit], 1.0)};
  }
  return widest_found;
}

}  // namespace

// A triangle that is one sample wide changes nothing.
Values filter_widths(double interval) {
  Values widths{1};
  for (double width = std::max(2.0, 2 / interval); width * interval <= widest; width *= growth)
    widths.push_back(width);
  return widths;
}

std::vector<ExactSum> try_filters(const TryFilters& op, const Registers& registers) {
  std::vector<ExactSum> sums(op.widths.size() * filter_sums);
  const Values& recorded = registers.read(op.recorded);
  if (recorded.empty()) return sums;
  Values simulated = registers.read(op.simulated);
  model::delay_rows(simulated, op.columns, op.delay);
  for (std::size_t filter = 0; filter < op.widths.size(); ++filter) {
    const double white_share = sharp_share(op.widths[filter]);
    for (const int row : op.rows) {
      RecordedLead lead{.smoothing = op.smoothing};
      for (int column = 0; column < op.columns; ++column) {
        const std::size_t i = static_cast<std::size_t>(row) * op.columns + column;
        lead.simulated.push_back(op.gain * simulated.at(i));
        lead.recorded.push_back(recorded.at(i));
      }
      lead.add_sums(op.widths[filter], white_share, std::span(sums).subspan(filter * filter_sums));
    }
  }
  return sums;
}

std::optional<LowPass> low_pass_of(const TryFilters& op, const Values& sums, double interval) {
  const std::optional<LowPass> filter = by_misfit(op, sums, interval);
  return filter ? filter : by_power(op, sums, interval);
}

}  // namespace adhex::fit
