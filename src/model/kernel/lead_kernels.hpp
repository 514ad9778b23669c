// Products of a few lead fields and a few samples' values, on a few lines of one plane. All of it
// stays in the first-level cache. No bit depends on the instruction set, nor on how many fields,
// samples or lines are taken together.
#pragma once

#include <array>

#include "model/kernel/line.hpp"
#include "model/lead_field.hpp"
#include "model/vectors.hpp"

namespace adhex::model {

struct LeadBatch {
  static constexpr int most_lines = 16;
  static constexpr int line_multiple = 4;  ///< Lines with values of 0 fill a batch up to this.
  static constexpr int most_samples = 6;
  static constexpr int most_fields = 8;
  static constexpr int cells = most_lines * line_width;

  alignas(line_bytes) double values[most_samples][cells]{};
  alignas(line_bytes) double rests[most_samples][cells]{};  ///< See add_product().
  alignas(line_bytes) double fields[most_fields][cells]{};
  alignas(line_bytes) double z[cells]{};  ///< Positions along the kernel's axes.
  alignas(line_bytes) double y[most_lines]{};
  double x = 0;
  int lines = 0;
};

/// A sum over lines, lane by lane.
struct alignas(line_bytes) LeadSum {
  double lanes[line_width]{};
  double rests[line_width]{};
};

/// The last two are indexed by the number of samples, less one, and use the first `fields`.
struct LeadKernels {
  void (*compute_field)(LeadBatch&, const PointElectrode&, int field);
  /// Adds field times values to `sums`, line after line. They are by field and sample.
  std::array<void (*)(const LeadBatch&, int fields, LeadSum* sums), LeadBatch::most_samples>
      project;
  /// Its transpose adds to the values and their rests, field after field. `seeds` are by field and
  /// sample.
  std::array<void (*)(LeadBatch&, int fields, const double* seeds), LeadBatch::most_samples> expand;
};

const LeadKernels& lead_kernels(Vectors vectors);

}  // namespace adhex::model
