// Waveforms on another clock, and the clock on which they best match a recording.
//
// A delayed row is read between its columns by a cubic (Catmull and Rom's), so a misfit has a
// derivative by the delay. Before its first column and after its last, a row keeps their values.
#pragma once

#include <span>

#include "grid/cells.hpp"
#include "model/problem.hpp"

namespace adhex::model {

/// Replaces the value in each column j by that at j - `delay`, in each row of so many `columns`.
void delay_rows(std::span<double> rows, std::size_t columns, double delay);
/// The transpose of that.
void gather_delayed_rows(std::span<double> rows, std::size_t columns, double delay);

/// The fitted rows of a term, one after another.
struct Waves {
  std::size_t columns = 0;
  double interval = 1;  ///< ms between two columns.
  double width = 0;     ///< Of the smoothing, in columns.
  Values simulated;
  Values recorded;             ///< NaN where there is none.
  std::vector<bool> is_chest;  ///< Whether each row has the further gain of the chest leads.

  /// Those rows as the loss takes them: smoothed, and 0 where nothing was recorded.
  Values compared(Values rows) const;
};

/// Whether its signals alone must tell which way a front runs, and by their sign. Times, traces or
/// a pinned stimulus would tell that too.
bool has_direction_in_doubt(const Beat& beat);

/// The gain of the beat's signals, from the sums of the simulation times the recording and itself.
/// If the direction is in doubt, a fitted one counts only if it is positive.
double gain_for(const Beat& beat, double product, double square);

/// The delay of the beat's simulated signals, in columns, that leaves the least misfit. Every delay
/// is scanned, so no first guess is needed.
double best_delay(const Waves& waves, const Beat& beat);

}  // namespace adhex::model
