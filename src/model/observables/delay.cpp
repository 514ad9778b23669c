#include "model/observables/delay.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>

#include "model/observables/smoothing.hpp"

namespace adhex::model {
namespace {

/// ms. No heart's signal has a spike so narrow that a scan in such steps would pass it.
constexpr double scanned_step = 0.5;
/// They narrow two steps of the scan to where a double can tell no misfits apart.
constexpr int golden_sections = 36;

/// Calls visit(a delayed value's place, that of one of its four sources, the factor between).
void for_each_tap(std::size_t size, std::size_t columns, double delay, const auto& visit) {
  const double whole = std::floor(-delay);
  const double u = -delay - whole;
  const std::array factors{u * (u * (2 - u) - 1) / 2, 1 + u * u * (3 * u - 5) / 2,
                           u * (1 + u * (4 - 3 * u)) / 2, u * u * (u - 1) / 2};
  const auto last = static_cast<std::ptrdiff_t>(columns) - 1;
  const auto shift = static_cast<std::ptrdiff_t>(whole) - 1;
  for (std::size_t first = 0; first < size; first += columns) {
    for (std::ptrdiff_t j = 0; j <= last; ++j) {
      for (int tap = 0; tap < 4; ++tap)
        visit(first + j, first + std::clamp<std::ptrdiff_t>(j + shift + tap, 0, last),
              factors[tap]);
    }
  }
}

/// The misfit, but for a constant and a factor.
class Match {
 public:
  void add(double simulated, double recorded) {
    product_ += simulated * recorded;
    square_ += simulated * simulated;
  }
  double misfit(const Beat& beat) const {
    const double gain = gain_for(beat, product_, square_);
    return gain * (gain * square_ - 2 * product_);
  }

 private:
  double product_ = 0;
  double square_ = 0;
};

Values smoothed(Values rows, std::size_t columns, double width) {
  for (std::size_t first = 0; first < rows.size(); first += columns)
    smooth_row(std::span(rows).subspan(first, columns), width);
  return rows;
}

Values only_where_recorded(Values rows, const Waves& waves) {
  for (std::size_t i = 0; i < rows.size(); ++i) {
    if (std::isnan(waves.recorded[i])) rows[i] = 0;
  }
  return rows;
}

/// The best multiple of `step`. It smooths only once, and so is a little off beside a gap.
int scan(const Waves& waves, const Beat& beat, int step) {
  const auto columns = static_cast<int>(waves.columns);
  const double width = std::max<double>(waves.width, step);
  const Values simulated = smoothed(waves.simulated, columns, width);
  const Values recorded = smoothed(only_where_recorded(waves.recorded, waves), columns, width);
  std::pair<double, int> best{INFINITY, 0};
  for (int size = 0; size < columns; size += step) {
    for (const int delay : {size, -size}) {
      Match match;
      for (std::size_t first = 0; first < recorded.size(); first += columns) {
        for (int j = 0; j < columns; j += step) {
          if (std::isnan(waves.recorded[first + j])) continue;
          match.add(simulated[first + std::clamp(j - delay, 0, columns - 1)], recorded[first + j]);
        }
      }
      if (match.misfit(beat) < best.first) best = {match.misfit(beat), delay};
    }
  }
  return best.second;
}

/// Goes downhill in such steps, and then cuts the last two in golden sections.
double nearest_minimum(const auto& misfit_at, double from, double step, double farthest) {
  double least = misfit_at(from);
  for (const double way : {step, -step}) {
    for (; std::abs(from + way) < farthest; from += way) {
      const double next = misfit_at(from + way);
      if (!(next < least)) break;
      least = next;
    }
  }
  std::array ends{from - step, from + step};
  for (int cut = 0; cut < golden_sections; ++cut) {
    const int wider = ends[1] - from > from - ends[0] ? 1 : 0;
    const double tried = from + (2 - std::numbers::phi) * (ends[wider] - from);
    if (const double misfit = misfit_at(tried); misfit < least) {
      least = misfit;
      ends[1 - wider] = std::exchange(from, tried);
    } else {
      ends[wider] = tried;
    }
  }
  return from;
}

}  // namespace

void delay_rows(std::span<double> rows, std::size_t columns, double delay) {
  if (delay == 0) return;
  const Values given(rows.begin(), rows.end());
  std::ranges::fill(rows, 0.0);
  for_each_tap(rows.size(), columns, delay, [&](std::size_t to, std::size_t from, double factor) {
    rows[to] += factor * given[from];
  });
}

void gather_delayed_rows(std::span<double> rows, std::size_t columns, double delay) {
  if (delay == 0) return;
  const Values given(rows.begin(), rows.end());
  std::ranges::fill(rows, 0.0);
  for_each_tap(rows.size(), columns, delay, [&](std::size_t to, std::size_t from, double factor) {
    rows[from] += factor * given[to];
  });
}

bool has_direction_in_doubt(const Beat& beat) {
  const auto moves = [](const Stimulus& site) { return site.smooth.has_value(); };
  return beat.has_only_signals() && beat.signals.value().fit_gain &&
         std::ranges::any_of(beat.stimuli, moves);
}

Values Waves::compared(Values rows) const {
  rows = smoothed(only_where_recorded(std::move(rows), *this), columns, width);
  return only_where_recorded(std::move(rows), *this);
}

double gain_for(const Beat& beat, double product, double square) {
  const Term& term = beat.signals.value();
  const bool can_fit = (product > 0 || !has_direction_in_doubt(beat)) && std::isnormal(square);
  return !term.fit_gain ? term.gain : (can_fit ? product / square : 0);
}

double best_delay(const Waves& waves, const Beat& beat) {
  const Values recorded = waves.compared(waves.recorded);
  const auto misfit_at = [&](double delay) {
    Values simulated = waves.simulated;
    delay_rows(simulated, waves.columns, delay);
    simulated = waves.compared(std::move(simulated));
    Match match;
    for (std::size_t i = 0; i < recorded.size(); ++i) match.add(simulated[i], recorded[i]);
    return match.misfit(beat);
  };
  const auto columns = static_cast<double>(waves.columns);
  const auto step = static_cast<int>(
      std::clamp(std::max(scanned_step / waves.interval, waves.width / 8), 1.0, columns));
  return nearest_minimum(misfit_at, scan(waves, beat, step), step, columns);
}

}  // namespace adhex::model
