// A cell model's smooth switch (see cell_model.hpp) moves only in the few cells of a front. In
// nearly every vector it has settled at 0 or at 1, and the step then needs half the operations.
#pragma once

#include "model/kernel/cell_parameters.hpp"

namespace adhex::model {
inline namespace ADHEX_VECTORS_NAME {

/// If it is true, the values are below the level in all these lanes. Several vectors are quicker to
/// test without their masks.
template <std::size_t parts>
ADHEX_INLINE bool surely_below(const Parts<LaneMask, parts>& lanes, const Parts<Lanes, parts>& values,
                               double level) {
  if (parts == 1) return all_below(lanes[0], values[0], widen<Lanes>(level));
  if constexpr (parts == 2) return all_below(larger(values[0], values[1]), level);
  bool all = true;
  unroll<parts>([&](int part) ADHEX_INLINE_LAMBDA { all = all && all_below(values[part], level); });
  return all;
}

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
  /// and otherwise step(). That has the same bits, so it may also be called in the first case.
  template <std::size_t parts>
  ADHEX_INLINE void settle(const Parts<LaneMask, parts>& lanes, const Parts<Lanes, parts>& voltage,
                           const auto& step) const {
    if constexpr (may_settle) {
      if (surely_below(lanes, voltage, off_below_)) [[likely]]
        return step(Constant<0>{});
      bool on = true;
      unroll<parts>([&](int part) ADHEX_INLINE_LAMBDA {
        on = on && all_below(lanes[part], widen<Lanes>(on_above_), voltage[part]);
      });
      if (on) return step(Constant<1>{});
    }
    step();
  }

 private:
  double off_below_ = 0;
  double on_above_ = 0;
};

}  // namespace ADHEX_VECTORS_NAME
}  // namespace adhex::model
