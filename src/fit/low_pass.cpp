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

/// These are the sums for each width, after those for no filter. All are of recorded samples.
enum FilterSum : std::uint8_t {
  values,
  misfit,      ///< The squares of the residuals. These three are smoothed, as in the loss.
  size,        ///< Those of the simulation.
  removed,     ///< Those of what the filter takes from it.
  sharp_run,   ///< The same without smoothing.
  sharp_left,  ///< Those of what it would take from the residuals, beyond white noise's.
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
    double white = 0;  // From second differences, which hardly anything but noise has.
    for (std::size_t i = 2; i < left.size(); ++i) {
      const double bend = left[i] - 2 * left[i - 1] + left[i - 2];
      white += bend * bend / 6;
    }
    sums[values].add(squares_of(where_recorded(Values(left.size(), 1))));
    sums[misfit].add(smoothed_squares(left));
    sums[size].add(smoothed_squares(simulated));
    sums[removed].add(smoothed_squares(sharp));
    sums[sharp_run].add(squares_of(where_recorded(sharp)));
    sums[sharp_left].add(squares_of(sharp_part(left, width)) - white_share * white);
  }
};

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

}  // namespace adhex::fit
