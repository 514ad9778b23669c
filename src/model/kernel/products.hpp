// diffusion.hpp on vectors: K times a field, line after line of a plane's list. A line is computed
// in as many parts as it has vectors.
//
// The list's next line serves as the next one along z, and a carry is read by the next row or plane
// that has a line in its place. Across a gap both are harmless, since the elements before a gap do
// not conduct. So the loop has no branch, whatever the shape of the tissue and of the mask.
#pragma once

#include <algorithm>

#include "model/kernel/prefetch.hpp"

namespace adhex::model {
inline namespace ADHEX_VECTORS_NAME {

inline constexpr int line_parts = line_width / lane_count;

/// A part's share of a bit for each lane of a line.
ADHEX_INLINE LaneMask part_of(unsigned bits, int part) {
  return lanes_of(bits >> part * lane_count);
}

/// Gives the modes of a field on the elements of consecutive lines.
template <class N>
class ModeReader {
 public:
  ADHEX_INLINE ModeReader(Source<N> plane, const Corners& first)
      : plane_(plane), here_(read(first, 0)) {}

  /// They are zero for elements that do not conduct, whatever was read.
  ADHEX_INLINE Modes<N> next(const Corners& at, const Corners& next, int part, LaneMask conducts) {
    const Face<N> a = here_;
    const Face<N> b = here_ = part + 1 < line_parts ? read(at, part + 1) : read(next, 0);
    const Modes<N> m = modes(a, {successors(a.sum, b.sum), successors(a.x, b.x),
                                 successors(a.y, b.y), successors(a.xy, b.xy)});
    return {only(conducts, m.x),  only(conducts, m.y),  only(conducts, m.z),  only(conducts, m.xy),
            only(conducts, m.xz), only(conducts, m.yz), only(conducts, m.xyz)};
  }

  /// What a line reads of the row above its own.
  ADHEX_INLINE void fetch(const Corners& at) const {
    prefetch(plane_.values + at.next_y, 0);
    prefetch(plane_.values + at.next_xy, 0);
  }

 private:
  ADHEX_INLINE Face<N> read(const Corners& at, int part) const {
    const auto cells = [&](std::ptrdiff_t line) { return held(plane_[line + part * lane_count]); };
    return face(edge(cells(at.here), cells(at.next_x)), edge(cells(at.next_y), cells(at.next_xy)));
  }

  Source<N> plane_;
  Face<N> here_;
};

/// Sums the fluxes of consecutive lines' elements into K times the field at their cells.
template <class N>
class Assembler {
 public:
  ADHEX_INLINE explicit Assembler(const Slice& slice)
      : y_carries_(static_cast<char*>(slice.y_carries)),
        x_carries_(static_cast<char*>(slice.x_carries)),
        first_place_(slice.first_place) {}

  ADHEX_INLINE N next(const Line& line, int part, const Modes<N>& fluxes) {
    const Face<N> below = z_carry_;
    const Face<N> up = z_carry_ = upper_face(fluxes);
    const Face<N> a = lower_face({predecessors(below.sum, up.sum), predecessors(below.x, up.x),
                                  predecessors(below.y, up.y), predecessors(below.xy, up.xy)},
                                 fluxes);
    Edge<N>& y_carry = carries<Edge<N>>(y_carries_, line.z)[part];
    const Edge<N> b = lower_edge(y_carry, a);
    y_carry = upper_edge(a);
    N& x_carry = carries<N>(x_carries_, line.place - first_place_)[part];
    const N product = lower_cell(x_carry, b);
    x_carry = upper_cell(b);
    return product;
  }

  ADHEX_INLINE void fetch(const Line& line) const {
    prefetch(x_carries_, (std::ptrdiff_t{line.place} - first_place_) * (sizeof(N) / lane_count));
  }

 private:
  template <class T>
  ADHEX_INLINE static T* carries(char* first, std::size_t cells) {
    return reinterpret_cast<T*>(first + cells * (sizeof(T) / lane_count));
  }

  Face<N> z_carry_{};
  char* y_carries_;
  char* x_carries_;
  std::ptrdiff_t first_place_;
};

/// K times a field, from the start of a row on.
template <class Number>
class Products {
 public:
  using N = Number;

  ADHEX_INLINE Products(Source<N> field, Source<N> coefficients, const Slice& slice, int first)
      : lines_(slice.lines),
        coefficients_(coefficients.shifted(slice.start * tensor_lines)),
        reader_(field.shifted(slice.start), slice.lines[first].at),
        assembler_(slice) {}

  ADHEX_INLINE N next(std::ptrdiff_t i, int part) {
    return next(i, part, [](const Modes<N>&, LaneMask) {});
  }

  /// Also calls use(the field's modes, the lanes that conduct).
  ADHEX_INLINE N next(std::ptrdiff_t i, int part, const auto& use) {
    const Line& line = lines_[i];
    const LaneMask conducts = part_of(line.elements, part);
    const Modes<N> modes = reader_.next(line.at, lines_[i + 1].at, part, conducts);
    use(modes, conducts);
    const Tensor<N> tensor = coefficients_.held_tensor(record(i) + part * lane_count);
    return assembler_.next(line, part, fluxes(tensor, modes));
  }

  /// For a later line, into the first level of the cache.
  ADHEX_INLINE void fetch(std::ptrdiff_t i) const {
    reader_.fetch(lines_[i + lines_ahead].at);
    assembler_.fetch(lines_[i + lines_ahead]);
    fetch_tensor(coefficients_.values, i);
  }

  ADHEX_INLINE void fetch_tensor(const double* plane, std::ptrdiff_t i) const {
#pragma GCC unroll 6
    for (int m = 0; m < tensor_lines; ++m)
      prefetch(plane + record(i + lines_ahead), m * line_bytes);
  }

  /// Where a line's Tensors are in their plane.
  ADHEX_INLINE std::ptrdiff_t record(std::ptrdiff_t i) const {
    return std::ptrdiff_t{lines_[i].at.here} * tensor_lines;
  }

 private:
  const Line* lines_;
  Source<N> coefficients_;
  ModeReader<N> reader_;
  Assembler<N> assembler_;
};

/// Calls finish(i, product) for each of these lines, where product(part) gives K times the field
/// and must be called once for each part, in order. Unless `fused`, the elements of some lines come
/// first and their cells after, since one loop for both would run out of registers.
template <bool fused, class Elements>
ADHEX_INLINE void for_each_line(Elements elements, Range lines, const auto& finish) {
  if constexpr (fused) {
    for (std::ptrdiff_t i = lines.begin; i < lines.end; ++i) {
      elements.fetch(i);
      finish(i, [&](int part) ADHEX_INLINE_LAMBDA { return elements.next(i, part); });
    }
  } else {
    constexpr int batch = 32;
    typename Elements::N products[batch][line_parts];
    for (std::ptrdiff_t first = lines.begin; first < lines.end; first += batch) {
      const std::ptrdiff_t end = std::min<std::ptrdiff_t>(first + batch, lines.end);
      for (std::ptrdiff_t i = first; i < end; ++i) {
        elements.fetch(i);
        unroll<line_parts>([&](int part) ADHEX_INLINE_LAMBDA {
          products[i - first][part] = elements.next(i, part);
        });
      }
      for (std::ptrdiff_t i = first; i < end; ++i) {
        finish(i, [&](int part) ADHEX_INLINE_LAMBDA { return products[i - first][part]; });
      }
    }
  }
}

#ifndef FUSE
#define FUSE 1
#endif
/// A small model's code is repeated for each part of a line, which is faster.
template <class Model>
inline constexpr bool is_small = Model::states.size() <= 4;

template <class Model>
inline constexpr bool fuses = FUSE&& is_small<Model>&& line_parts == 1;

template <class Model>
ADHEX_INLINE void for_each_part(const auto& visit) {
  if constexpr (is_small<Model>) {
    unroll<line_parts>(visit);
  } else {
    for (int part = 0; part < line_parts; ++part) visit(part);
  }
}

}  // namespace ADHEX_VECTORS_NAME
}  // namespace adhex::model
