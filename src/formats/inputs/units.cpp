#include "formats/inputs/units.hpp"

namespace adhex::formats {

void doubt_spacing(const Grid& grid, Notes& notes) {
  double widest = 0;
  for (int axis = 0; axis < 3; ++axis) {
    if (!grid.thin(axis)) widest = std::max(widest, grid.spacing[axis]);
  }
  const char* unit = nullptr;
  if (widest >= 10) unit = "micrometres";
  if (widest > 0 && widest < 0.04) unit = widest < 0.002 ? "metres" : "cm";
  if (unit == nullptr) return;
  notes.push_back(fmt::format("grid.spacing is in mm, but {} looks like {}", widest, unit));
}

void doubt_step(double dt, Notes& notes) {
  if (dt < 1 && dt > 2e-4) return;
  notes.push_back(fmt::format("time.dt is in ms, but {} looks like {}", dt,
                              dt >= 1 ? "microseconds" : "seconds"));
}

void doubt_conductivity(const Spread& sigma_l, Notes& notes) {
  if (sigma_l.count == 0 || (sigma_l.most < 1 && sigma_l.most > 0.002)) return;
  const char* unit = "S/mm (multiply by 1000)";
  if (sigma_l.most >= 1)
    unit = sigma_l.most < 30 ? "mS/cm (divide by 10)" : "mS/m (divide by 1000)";
  notes.push_back(
      fmt::format("sigma_l is in S/m, but values up to {:.3g} look like {}", sigma_l.most, unit));
}

void doubt_times(const std::string& beat, const Spread& times, double duration, Notes& notes) {
  const double span = times.most - times.least;
  if (times.count < 2 || span == 0) return;
  const bool short_span = span < 0.5 && span < duration / 200;
  if (!short_span && (span < 2000 || span < duration * 50)) return;
  notes.push_back(fmt::format(
      "{}: recorded times are in ms, but a span of {:.3g} in a run of {:.4g} ms looks like {}",
      beat, span, duration, short_span ? "seconds" : "microseconds"));
}

void doubt_voltage(const std::string& beat, const Spread& traces, double rest, double threshold,
                   Notes& notes) {
  if (traces.count == 0) return;
  // Here 0 is rest and 1 the threshold. A beat peaks near 2, and noise may add as much again.
  const double least = (traces.least - rest) / (threshold - rest);
  const double most = (traces.most - rest) / (threshold - rest);
  if (least > -4 && least < 0.9 && most > 0.5 && most < 8) return;
  notes.push_back(fmt::format(
      "{}: recorded traces run from {:.3g} to {:.3g}, but this model's voltage rests at {} and "
      "activates at {}; scale them to it",
      beat, traces.least, traces.most, rest, threshold));
}

}  // namespace adhex::formats
