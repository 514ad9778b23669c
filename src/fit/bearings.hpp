// Whether a fitted field is really an anisotropy that the job lacks.
//
// A front shows only the conductivity in its own direction, its *bearing* n. So tissue whose tensor
// is wrong by one factor exp(n' C n) can be matched by a field that follows the bearings, and no
// residual shows that. The rival tissue has the tensor, and the field without that factor. It gives
// the same fronts, so the flatter of the two is the better fit.
//
// The C that leaves the least total variation is sought on a few coarse bins, since a fitted field
// follows the bearings only in steps. True scars keep their edges with any C, and don't move it.
#pragma once

#include "base/packed_sums.hpp"
#include "fit/field_op.hpp"

namespace adhex::fit {

class Registers;

/// The SumBearings::bin for tissue of this Extent::radius.
Index bearing_bin(const Grid& grid, double radius);

/// `times` are the op's, padded.
PackedSums sum_bearings(const SumBearings& op, const Values& times, const Cells& cells,
                        const Registers& registers);

struct RivalTensor {
  double spread = 0;      ///< The deviation of n' C n over the tissue.
  double flattening = 0;  ///< The mean slope of the field's logarithm that it saves, by the radius.

  bool explains_the_field() const;
};

/// `sums` are those of a SumBearings, added up over the beats.
RivalTensor rival_tensor(const Values& sums, const Grid& grid, double radius);

}  // namespace adhex::fit
