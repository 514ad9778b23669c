// The way from the elements' fluxes back to the cells. In a sheet every difference along x is zero,
// and is not computed.
#pragma once

#include "model/kernel/lane_parity.hpp"
#include "model/kernel/prefetch.hpp"
#include "model/kernel/source.hpp"
#include "model/numbers/or_zero.hpp"

namespace adhex::model {
inline namespace ADHEX_VECTORS_NAME {

/// What the elements at one z give to the edge above them, and to their own.
template <class N>
struct Halves {
  Edge<N> upper, lower;
};

/// Sums the fluxes of consecutive lines' elements into K times the field at their cells: first
/// along_y(), then along z with one of the two classes below, and then along_x().
template <class N, Form form>
class Assembler {
 public:
  using Z = OrZero<N>;

  ADHEX_INLINE Assembler(const Arrays& arrays, const Slice& slice)
      : y_carries_(static_cast<char*>(slice.y_carries)),
        x_carries_(held(moved(static_cast<char*>(slice.x_carries),
                              -std::ptrdiff_t{slice.first_place} * (sizeof(N) / lane_count)))),
        q_(arrays.mean_square) {}

  ADHEX_INLINE Halves<N> along_y(const Line& line, int part, const Modes<Z>& fluxes) {
    Side<N>& carry = carries<Side<N>>(y_carries_, line.z)[part];
    const Side<Z> a = lower_side(known(carry), fluxes, q_);
    const Side<Z> above = upper_side(fluxes, q_);
    carry.sum = above.sum.value;
    carry.z = above.z.value;
    if (!flat) carry.x = above.x.value;
    if (!flat) carry.xz = above.xz.value;
    const Edge<Z> upper = upper_edge(a, q_);
    const Edge<Z> lower = lower_edge({}, a, q_);
    return {{upper.sum.value, upper.x.value}, {lower.sum.value, lower.x.value}};
  }

  ADHEX_INLINE N* x_carries(const Line& line) const { return carries<N>(x_carries_, line.place); }

  ADHEX_INLINE N along_x(const Edge<N>& b, N* x_carry) {
    if (flat) return b.sum;
    const N above = upper_cell(b);
    const N below = held(std::exchange(*x_carry, above));
    x_changes_.add(value_of(below), value_of(above));
    if constexpr (is_dual<N>) x_changes_.add(change_of(below), change_of(above));
    return lower_cell(below, b);
  }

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

  char* y_carries_;
  char* x_carries_;  ///< Where those of place 0 would be.
  double q_;
  LaneParity x_changes_;
};

/// Adds the Halves of consecutive vectors along z, where a line is one vector. It holds one line's.
template <class N, Form form>
class RunningHalves {
 public:
  struct Room {};

  ADHEX_INLINE RunningHalves(const Edge<N>& carry, Room& /*room*/) : carry_{carry.sum, carry.x} {}

  ADHEX_INLINE void set(std::ptrdiff_t /*at*/, const Halves<N>& halves) {
    upper_sum_ = halves.upper.sum;
    upper_x_ = halves.upper.x;
    lower_sum_ = halves.lower.sum;
    lower_x_ = halves.lower.x;
  }

  ADHEX_INLINE Edge<N> joined(std::ptrdiff_t /*at*/) {
    const auto join = [](N& carry, const N& upper, const N& lower) ADHEX_INLINE_LAMBDA {
      return predecessors(std::exchange(carry, upper), upper) + lower;
    };
    return {join(carry_.sum, upper_sum_, lower_sum_),
            form == Form::sheet ? N{} : join(carry_.x, upper_x_, lower_x_)};
  }

  ADHEX_INLINE void leave(std::ptrdiff_t /*end*/, Edge<N>& carry) const {
    carry.sum = carry_.sum;
    carry.x = carry_.x;
  }

 private:
  Edge<N> carry_;
  N upper_sum_{}, upper_x_{}, lower_sum_{}, lower_x_{};
};

/// The same for narrower vectors. It stores a batch's, so that a step along z is an unaligned load.
template <class N, Form form>
class StoredHalves {
 public:
  using Room = Halves<Column<N>>;

  ADHEX_INLINE StoredHalves(const Edge<N>& carry, Room& room) : room_(room) {
    set(room.upper, 0, carry);
  }

  ADHEX_INLINE void set(std::ptrdiff_t at, const Halves<N>& halves) {
    set(room_.upper, at + lane_count, halves.upper);
    set(room_.lower, at, halves.lower);
  }

  ADHEX_INLINE Edge<N> joined(std::ptrdiff_t at) const {
    const std::ptrdiff_t below = at + lane_count - 1;
    return {room_.upper.sum[below] + room_.lower.sum[at],
            flat ? N{} : room_.upper.x[below] + room_.lower.x[at]};
  }

  ADHEX_INLINE void leave(std::ptrdiff_t end, Edge<N>& carry) const {
    carry.sum = room_.upper.sum[end];
    if (!flat) carry.x = room_.upper.x[end];
  }

 private:
  static constexpr bool flat = form == Form::sheet;

  ADHEX_INLINE static void set(Edge<Column<N>>& columns, std::ptrdiff_t at, const Edge<N>& edge) {
    columns.sum.set(at, edge.sum);
    if (!flat) columns.x.set(at, edge.x);
  }

  Room& room_;
};

}  // namespace ADHEX_VECTORS_NAME
}  // namespace adhex::model
