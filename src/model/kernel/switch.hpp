// A cell model's smooth switch (see cell_model.hpp) moves only in the few cells of a front. In
// nearly every vector it has settled at 0 or at 1, and the step then needs half the operations.
#pragma once

#include "model/kernel/cell_parameters.hpp"

namespace adhex::model {
inline namespace ADHEX_VECTORS_NAME {

template <class Model, class Parameters>
class Switch {
 public:
  static constexpr bool may_settle = Parameters::uniform && requires(Parameters p) {
    Model::switch_range(p.inputs(0));
  };

  /// The switch counts as off only below each of the further `levels`, and as on only above.
  ADHEX_INLINE explicit Switch(const Parameters& parameters, auto... levels) {
    if constexpr (may_settle) {
      const auto [lowest, highest] = Model::switch_range(parameters.inputs(0));
      off_below_ = lowest;
      on_above_ = highest;
      ((off_below_ = smaller(off_below_, levels), on_above_ = larger(on_above_, levels)), ...);
    }
  }

  /// Calls step(Constant<0>) if it is off in all the lanes, step(Constant<1>) if it is on in all,
  /// and otherwise step().
  ADHEX_INLINE auto settle(LaneMask lanes, Lanes voltage, const auto& step) const {
    if constexpr (may_settle) {
      if (all_below(lanes, voltage, widen<Lanes>(off_below_))) return step(Constant<0>{});
      if (all_below(lanes, widen<Lanes>(on_above_), voltage)) return step(Constant<1>{});
    }
    return step();
  }

 private:
  double off_below_ = 0;
  double on_above_ = 0;
};

}  // namespace ADHEX_VECTORS_NAME
}  // namespace adhex::model
