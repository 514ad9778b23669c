// Takes a round's frames inside the wavefront. The kernels know nothing of it: a cell is read
// between the slice that finishes it and the slice that next changes it.
#pragma once

#include "model/kernel/rows.hpp"
#include "model/kernel/slice.hpp"
#include "model/stepper.hpp"

namespace adhex::model {

class Camera {
 public:
  /// Before the round. All must outlive it.
  Camera(const Rows& rows, const double* voltage, Round round, std::span<Exposure> frames);

  /// Once a slice has taken `step`. Strips may do so side by side.
  void note(const Slice& slice, int step) const {
    if (frames_.empty()) return;
    take(step + 1, {{slice.x, slice.rows.begin, 0}, {slice.x + 1, slice.rows.end, rows_.width()}});
  }

 private:
  /// Copies the owned cells of a local box into the frames of this step.
  void take(int step, const Box& box) const;

  const Rows& rows_;
  const double* voltage_;
  std::span<Exposure> frames_;
};

}  // namespace adhex::model
