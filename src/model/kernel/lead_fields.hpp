// The electrodes' lead fields on a block's owned cells, as a matrix that is never stored. Computing
// a field takes longer than using it, so it is applied to several samples' arrays at once.
#pragma once

#include "base/exact_sum.hpp"
#include "model/kernel/lead_kernels.hpp"
#include "model/kernel/selection.hpp"
#include "model/problem.hpp"

namespace adhex::model {

class LeadFields {
 public:
  /// Each is laid out as a field of the Rows. There are LeadBatch::most_samples at most.
  using Samples = std::span<double* const>;

  LeadFields(const Problem& problem, const Rows& rows, Vectors vectors);

  /// The owned vectors of the electrodes that are no points. They must stay in place.
  void set_given(std::vector<std::span<const double>> fields);

  /// Each field times each array, by electrode and then sample. They are right to about 1e-30 of
  /// their terms, so the total of all blocks rounds as the exact sum does, wherever blocks end.
  std::vector<ExactSum> project(const Selection& awake, Samples arrays) const;
  /// Its transpose. It writes all awake lines, with 0 in the ghosts, and returns the change of the
  /// arrays' parity.
  Parity expand(const Selection& awake, const Values& seeds, Samples arrays) const;

  Guarded guarded() const;

 private:
  /// The owned, awake cells of a line.
  struct OwnedLine {
    std::ptrdiff_t offset;
    Index local;
    unsigned lanes;
    std::size_t index = 0;  ///< Of the first in an owned vector, if there are given fields.
  };
  using Lines = std::span<const OwnedLine>;

  std::vector<OwnedLine> owned_lines(const Selection& awake, int x, Range rows) const;
  void place(Lines lines, LeadBatch& batch) const;
  void read_given(std::span<const double> field, Lines lines, double* to) const;
  /// Calls use(the first electrode, how many) whenever the batch has their fields.
  void for_each_few(Lines lines, LeadBatch& batch, const auto& use) const;
  void project_lines(Lines lines, Samples arrays, LeadBatch& batch, std::span<LeadSum> sums) const;
  Parity expand_lines(Lines lines, const Values& seeds, Samples arrays, LeadBatch& batch) const;

  const Rows& rows_;
  const LeadKernels& kernels_;
  std::vector<PointElectrode> points_;
  std::vector<std::span<const double>> given_;
  std::array<Values, 3> positions_;  ///< Along each of the kernel's axes, by local coordinate.
  Parity parity_ = 0;
};

/// Stores a line, and keeps the running parity of its array.
inline void replace_line(double* __restrict line, const double* __restrict values, Parity& parity) {
  Parity changes = 0;
  for (int lane = 0; lane < line_width; ++lane) replace(line[lane], values[lane], changes);
  parity ^= changes;
}

}  // namespace adhex::model
