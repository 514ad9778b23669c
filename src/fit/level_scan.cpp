#include "fit/level_scan.hpp"

#include <algorithm>
#include <cmath>

#include "fit/objective.hpp"
#include "fit/range.hpp"

namespace adhex::fit {
namespace {

constexpr double step = 0.14;  // A factor of 1.15.
constexpr double far = 0.223;  // One of 1.25.
/// In variances of the noise. A false level then passes at three deviations.
constexpr double decisive = 9;

}  // namespace

LevelScan::LevelScan(const Unknown& unknown, double mean_level) : shifts_{0} {
  const Range range(unknown);
  for (const double bound : unknown.bounds) {
    const double end = range.level(bound) - mean_level;
    for (int steps = 1; (steps - 0.5) * step < std::abs(end); ++steps)
      shifts_.push_back(std::copysign(steps * step, end));
  }
}

void LevelScan::tell(const Evaluated& found) {
  const double rms = found.signal_rms.value_or(0);
  const double noise = std::max(rms, least_trace_residual);
  squares_.push_back(rms * rms);
  variances_.push_back(noise * noise / std::max(found.independent_signal_values, 1.0));
}

std::size_t LevelScan::best() const {
  return std::ranges::min_element(squares_) - squares_.begin();
}

// The least of the parabola through the best run and its neighbours, if it has both.
double LevelScan::best_shift() const {
  const double shift = shifts_[best()];
  const auto rise_at = [&](double offset) {
    const auto found = std::ranges::find_if(
        shifts_, [&](double other) { return std::abs(other - shift - offset) < step / 2; });
    return found == shifts_.end() ? NAN : squares_[found - shifts_.begin()] - squares_[best()];
  };
  const double below = rise_at(-step);
  const double above = rise_at(step);
  return below + above > 0 ? shift + step / 2 * (below - above) / (below + above) : shift;
}

LevelScan::Finding LevelScan::finding() const {
  const double margin = decisive * variances_[best()];
  if (squares_[best()] < squares_.front() - margin) return Finding::elsewhere;
  for (std::size_t i = 0; i < shifts_.size(); ++i) {
    if (std::abs(shifts_[i]) > far && squares_[i] < squares_.front() + margin)
      return Finding::not_shown;
  }
  return Finding::shown;
}

}  // namespace adhex::fit
