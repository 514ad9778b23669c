// The electrodes and the leads of a job's ECGs and electrograms, which are its "signals".
//
// An electrode's potential is  -voltage_scale chi cm z' K v,  where z is its lead field: a number
// for each cell. A lead is a weighted sum of electrodes.
#pragma once

#include <string>
#include <vector>

#include "grid/grid.hpp"

namespace adhex::model {

struct Lead {
  struct Part {
    int electrode = 0;
    double weight = 0;
    ADHEX_FIELDS(electrode, weight)
  };
  std::string name;
  std::vector<Part> parts;
  ADHEX_FIELDS(name, parts)
};

/// All beats share it.
struct Signals {
  std::vector<Point> positions;  ///< Of the first electrodes, in mm.
  int lead_fields = 0;           ///< How many follow them, each as the input lead_field_name().
  std::vector<Lead> leads;
  double electrode_radius = 0.5;  ///< mm
  double sigma_bath = 0.7;        ///< S/m
  double voltage_scale = 100;     ///< mV for each unit of the voltage.
  int stride = 1;  ///< The steps from one sample to the next. The first is at step 0.
  /// Whether one of the lead fields is somewhere far flatter than elsewhere. It may then see
  /// nothing but a front's far tail.
  bool has_flat_field = false;
  /// The samples from one recorded value to the next. A recorder filters before it thins, so a
  /// simulation needs more samples than the recording has. Its user sees only the recorded ones.
  int thinning = 1;
  ADHEX_FIELDS(positions, lead_fields, leads, electrode_radius, sigma_bath, voltage_scale, stride,
               has_flat_field, thinning)
  std::uint32_t unwritten_fields() const { return thinning > 1 ? 0 : has_flat_field ? 1 : 2; }

  int electrodes() const { return static_cast<int>(positions.size()) + lead_fields; }
  /// How many samples are taken before this step.
  int samples_before(int step) const { return (step + stride - 1) / stride; }
  /// The steps in time.trace_interval, and how many such values come before a step.
  int recorded_stride() const { return stride * thinning; }
  int recorded_before(int step) const { return (samples_before(step) + thinning - 1) / thinning; }
};

inline std::string lead_field_name(int number) { return "lead_field_" + std::to_string(number); }
inline std::string signals_name(int beat) { return "signals_" + std::to_string(beat); }
inline std::string observed_signals_name(int beat) { return "observed_" + signals_name(beat); }

}  // namespace adhex::model
