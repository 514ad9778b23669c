// The loops that fill and empty a strip's Rings. They are the same for all cell models.
#pragma once

#include "model/kernel/slice.hpp"
#include "model/vectors.hpp"

namespace adhex::model {

/// One plane of the fields of TissueArrays::sums, or of a stand-in for them.
struct PlaneSums {
  double* first = nullptr;
  std::ptrdiff_t stride = 0;
};

/// For one form and one instruction set. Each adds all values that it writes to a `parity`.
struct RingKernels {
  /// Writes a record for each line of some whole rows, of the plane that begins at `start`. They
  /// lie as the lines do in a field. The last row serves only as corners. `carries` has a record
  /// for each line of a row, and is zero.
  using Expand = void (*)(const Arrays&, std::ptrdiff_t start, std::span<const Line> lines,
                          double* records, double* carries, SpreadParity& parity);
  Expand expand;          ///< The elements' coefficients,
  Expand expand_changes;  ///< and their changes.
  /// The transpose: adds the sums of a slice's elements to those of their corners. The corners in
  /// the slice's own plane have theirs in `own`.
  void (*contract)(const Arrays&, const Slice&, PlaneSums own, double* carries);

  /// Each copies so many states of a plane's lines.
  using Copy = void (*)(std::span<const Line> lines, int states, const PlaneState& plane,
                        TapedLines tape, SpreadParity& parity);
  Copy record;
  Copy play_back;

  /// These only read. `values` are whole lines.
  void (*note_states)(std::span<const Line> lines, int states, const PlaneState& plane,
                      SpreadParity& parity);
  void (*note_records)(std::span<const Line> lines, const double* records, SpreadParity& parity);
  void (*note)(std::span<const double> values, SpreadParity& parity);
};

const RingKernels& ring_kernels(Vectors vectors, Form form);

}  // namespace adhex::model
