// The way from a line's cells to its elements' modes, and from their fluxes back to the cells.
// In a sheet every difference along x is zero, and is not computed.
#pragma once

#include "model/kernel/prefetch.hpp"
#include "model/numbers/or_zero.hpp"

namespace adhex::model {
inline namespace ADHEX_VECTORS_NAME {

inline constexpr int line_parts = line_width / lane_count;

/// A part's share of a bit for each lane of a line.
ADHEX_INLINE LaneMask part_of(unsigned bits, int part) {
  return lanes_of(bits >> part * lane_count);
}

/// Applies `change` to each member of `a`, and its like in `b`.
template <class N>
ADHEX_INLINE Face<OrZero<N>> each(const Face<OrZero<N>>& a, const Face<N>& b, const auto& change) {
  return {{change(a.sum.value, b.sum), a.sum.zero},
          {change(a.x.value, b.x), a.x.zero},
          {change(a.y.value, b.y), a.y.zero},
          {change(a.xy.value, b.xy), a.xy.zero}};
}

template <class N>
ADHEX_INLINE Face<N> values_of(const Face<OrZero<N>>& a) {
  return {a.sum.value, a.x.value, a.y.value, a.xy.value};
}

template <class N>
ADHEX_INLINE Modes<OrZero<N>> only(LaneMask lanes, const Modes<OrZero<N>>& m) {
  const auto kept = [&](const OrZero<N>& a) { return OrZero<N>{only(lanes, a.value), a.zero}; };
  return {kept(m.x), kept(m.y), kept(m.z), kept(m.xy), kept(m.xz), kept(m.yz), kept(m.xyz)};
}

/// Gives the modes of a field on the elements of consecutive lines.
template <class N, Form form>
class ModeReader {
 public:
  using Z = OrZero<N>;

  ADHEX_INLINE ModeReader(Source<N> plane, const Corners& first)
      : plane_(plane), here_(values_of(read(first, 0))) {}

  ADHEX_INLINE Modes<Z> next(const Corners& at, const Corners& next, int part) {
    const Face<Z> after = part + 1 < line_parts ? read(at, part + 1) : read(next, 0);
    const Face<N> here = std::exchange(here_, values_of(after));
    return modes(each(after, here, [](const N&, const N& own) { return own; }),
                 each(after, here, [](const N& b, const N& a) { return successors(a, b); }));
  }

  /// What a line reads of the row above its own.
  ADHEX_INLINE void fetch(const Corners& at) const {
    prefetch(plane_.values + at.next_y, 0);
    if (form != Form::sheet) prefetch(plane_.values + at.next_xy, 0);
  }

 private:
  ADHEX_INLINE Face<Z> read(const Corners& at, int part) const {
    const auto cells = [&](std::ptrdiff_t line) {
      return Z{held(plane_[line + part * lane_count]), false};
    };
    const auto edge_at = [&](std::ptrdiff_t line, std::ptrdiff_t next_x) {
      const Z own = cells(line);
      return form == Form::sheet ? Edge<Z>{own + own, {}} : edge(own, cells(next_x));
    };
    return face(edge_at(at.here, at.next_x), edge_at(at.next_y, at.next_xy));
  }

  Source<N> plane_;
  Face<N> here_;
};

/// Sums the fluxes of consecutive lines' elements into K times the field at their cells.
template <class N, Form form>
class Assembler {
 public:
  using Z = OrZero<N>;

  ADHEX_INLINE Assembler(const Slice& slice, const Face<N>& z_carry)
      : z_carry_(z_carry),
        y_carries_(static_cast<char*>(slice.y_carries)),
        x_carries_(static_cast<char*>(slice.x_carries)),
        first_place_(slice.first_place) {}

  ADHEX_INLINE N next(const Line& line, int part, const Modes<Z>& fluxes) {
    const Face<Z> up = upper_face(fluxes);
    const Face<N> below = std::exchange(z_carry_, values_of(up));
    const Face<Z> a = lower_face(
        each(up, below, [](const N& own, const N& last) { return predecessors(last, own); }),
        fluxes);

    Edge<N>& y_carry = carries<Edge<N>>(y_carries_, line.z)[part];
    const Edge<Z> b = lower_edge<Z>({{y_carry.sum, false}, {y_carry.x, form == Form::sheet}}, a);
    const Edge<Z> above = upper_edge(a);
    y_carry.sum = above.sum.value;
    if (form == Form::sheet) return b.sum.value;
    y_carry.x = above.x.value;

    N& x_carry = carries<N>(x_carries_, line.place - first_place_)[part];
    return lower_cell(Z{std::exchange(x_carry, upper_cell(b).value), false}, b).value;
  }

  const Face<N>& z_carry() const { return z_carry_; }

  ADHEX_INLINE void fetch(const Line& line) const {
    if (form == Form::sheet) return;
    prefetch(x_carries_, (std::ptrdiff_t{line.place} - first_place_) * (sizeof(N) / lane_count));
  }

 private:
  template <class T>
  ADHEX_INLINE static T* carries(char* first, std::size_t cells) {
    return reinterpret_cast<T*>(first + cells * (sizeof(T) / lane_count));
  }

  Face<N> z_carry_;
  char* y_carries_;
  char* x_carries_;
  std::ptrdiff_t first_place_;
};

}  // namespace ADHEX_VECTORS_NAME
}  // namespace adhex::model
