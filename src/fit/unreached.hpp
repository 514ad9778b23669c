// In a fit, a recorded point that no front reaches pulls on nothing. It adds a constant to the
// misfit, which is no noise, and which no step can gain from. See Recording::unreached_offset.
#pragma once

#include "base/fields.hpp"

namespace adhex::fit {

/// What such points add, in one beat or in all.
struct UnreachedPart {
  double misfit = 0;
  double square = 0;                 ///< To the activation times' mean square residual.
  double repolarisation_square = 0;  ///< To that of the repolarisation.
  ADHEX_FIELDS(misfit, square, repolarisation_square)
};

/// Such points have an offset of their own, so the misfit jumps as the run's end passes one. That
/// would stop a search. So a trial is compared as if they had the accepted iteration's offset.
struct OffsetGap {
  double offset = 0;  ///< That of the beat's other points. It counts from Beat::clock.
  double misfit = 0;  ///< What the beat's misfit would gain if all points had it.
  ADHEX_FIELDS(offset, misfit)
  bool operator==(const OffsetGap&) const = default;
};

}  // namespace adhex::fit
