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
  Values recorded;  ///< NaN where there is none.
};

/// The delay of the simulated rows, in columns, that leaves the least misfit. Every delay is
/// scanned, so no first guess is needed. A fitted gain counts only if it is positive, since half a
/// period's delay turns a wave over.
double best_delay(const Waves& waves, const Term& term);

}  // namespace adhex::model
