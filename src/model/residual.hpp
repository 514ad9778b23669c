// A recorded point beside the simulation: an electrode, or a pixel of a map.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "grid/box.hpp"

namespace adhex::model {

struct Residual {
  /// An electrode's number, or the global index of the cell at a pixel's centre.
  std::uint64_t point = 0;
  Point position{};
  double weight = 0;
  double recorded = 0;
  double simulated = 0;  ///< With the offset.
  bool held_out = false;
  bool reached = true;
  double conductivity =
      0;  ///< The geometric mean of the simulated tissue's there, or 0 if unknown.
  ADHEX_FIELDS(point, position, weight, recorded, simulated, held_out, reached, conductivity)

  double value() const { return simulated - recorded; }
};

/// Sorts them by point, and joins the parts of each pixel in their weighted mean. No bit depends on
/// the order in which they come.
void join_pixels(std::vector<Residual>& residuals);

/// One recorded value of a trace.
struct TraceValue {
  double residual = 0;
  std::optional<double> residual_before;  ///< That of the trace's last recorded value.
  /// The simulated value's derivative by the logarithm of the time since the last stimulus began.
  /// That is how much it would change if all waves were faster by a factor of e.
  double stretch = 0;
  double raw = 0;  ///< These two are those residuals before any smoothing.
  double raw_before = 0;
  bool held_out = false;
};

}  // namespace adhex::model
