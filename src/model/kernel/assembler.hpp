// The way from the elements' fluxes back to the cells. In a sheet every difference along x is zero,
// and is not computed.
#pragma once

#include "model/kernel/lane_parity.hpp"
#include "model/kernel/prefetch.hpp"
#include "model/numbers/or_zero.hpp"

namespace adhex::model {
inline namespace ADHEX_VECTORS_NAME {

/// Sums the fluxes of consecutive lines' elements into K times the field at their cells: first
/// along_y(), and then along_z_and_x().
template <class N, Form form>
class Assembler {
 public:
  using Z = OrZero<N>;

  ADHEX_INLINE Assembler(const Arrays& arrays, const Slice& slice, const Edge<N>& z_carry)
      : z_carry_(z_carry),
        y_carries_(static_cast<char*>(slice.y_carries)),
        x_carries_(held(moved(static_cast<char*>(slice.x_carries),
                              -std::ptrdiff_t{slice.first_place} * (sizeof(N) / lane_count)))),
        q_(arrays.mean_square) {}

  ADHEX_INLINE Side<N> along_y(const Line& line, int part, const Modes<Z>& fluxes) {
    Side<N>& carry = carries<Side<N>>(y_carries_, line.z)[part];
    const Side<Z> a = lower_side(known(carry), fluxes, q_);
    const Side<Z> above = upper_side(fluxes, q_);
    carry.sum = above.sum.value;
    carry.z = above.z.value;
    if (!flat) carry.x = above.x.value;
    if (!flat) carry.xz = above.xz.value;
    return {a.sum.value, a.x.value, a.z.value, a.xz.value};
  }

  ADHEX_INLINE N* x_carries(const Line& line) const { return carries<N>(x_carries_, line.place); }

  ADHEX_INLINE N along_z_and_x(const Side<N>& side, N* x_carry) {
    const Side<Z> a = known(side);
    const Edge<Z> up = upper_edge(a, q_);
    const Edge<N> last = std::exchange(z_carry_, {up.sum.value, up.x.value});
    const Edge<Z> b = lower_edge<Z>(
        {{predecessors(last.sum, up.sum.value), false}, {predecessors(last.x, up.x.value), flat}},
        a, q_);
    if (flat) return b.sum.value;
    const N above = upper_cell(b).value;
    const N below = held(std::exchange(*x_carry, above));
    if constexpr (!is_dual<N>) x_changes_.add(below, above);
    return lower_cell(Z{below, false}, b).value;
  }

  const Edge<N>& z_carry() const { return z_carry_; }
  const LaneParity& x_changes() const { return x_changes_; }

 private:
  static constexpr bool flat = form == Form::sheet;

  ADHEX_INLINE static Side<Z> known(const Side<N>& a) {
    return {{a.sum, false}, flat ? Z{} : Z{a.x, false}, {a.z, false}, flat ? Z{} : Z{a.xz, false}};
  }

  template <class T>
  ADHEX_INLINE static T* carries(char* first, std::size_t cells) {
    return reinterpret_cast<T*>(moved(first, cells * (sizeof(T) / lane_count)));
  }

  Edge<N> z_carry_;
  char* y_carries_;
  char* x_carries_;  ///< Where those of place 0 would be.
  double q_;
  LaneParity x_changes_;
};

}  // namespace ADHEX_VECTORS_NAME
}  // namespace adhex::model
