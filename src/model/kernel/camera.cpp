#include "model/kernel/camera.hpp"

namespace adhex::model {

Camera::Camera(const Rows& rows, const double* voltage, Round round, std::span<Exposure> frames)
    : rows_(rows), voltage_(voltage), frames_(frames) {
  take(round.first_step, rows.local(rows.cells().owned()));
}

void Camera::take(int step, const Box& box) const {
  for (Exposure& frame : frames_) {
    if (frame.step != step) continue;
    const Box owned = box.intersect(rows_.local(rows_.cells().owned()));
    if (owned.empty()) return;
    Parity changes = 0;
    rows_.for_each_segment(owned, [&](const Segment& segment) {
      double* const to = &frame.voltage[rows_.cells().owned_index(segment.first)];
      for (int i = 0; i < segment.count; ++i) replace(to[i], voltage_[segment.offset + i], changes);
    });
    merge_into(frame.parity, changes);
  }
}

}  // namespace adhex::model
