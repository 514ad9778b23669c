// A cell grazes the threshold if its voltage comes very near it, and the next step does not take it
// clear above. The dense run may then have a crossing that a sleeping one lacks, or the reverse, so
// the two times may differ by any amount. Such a beat is run again densely.
#pragma once

namespace adhex::model {

/// The voltages from `low` up to `high` may be on the threshold's other side in the dense run. If
/// both are the threshold, nothing grazes it.
struct NearThreshold {
  double low = 0;
  double high = 0;

  /// Of one step. It counts only in a cell that had not crossed before the previous one.
  bool is_grazed(double before, double after) const {
    return low <= before && before < high && after < high;
  }
};

}  // namespace adhex::model
