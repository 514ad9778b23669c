// diffusion.hpp on vectors. A strip is a run's share of a slice's rows. Each row is one line, and
// is computed in as many parts as it has vectors.
//
// A carry is read by the next row, plane or pencil that is stored. Across a gap it is zero, since
// the elements before a gap are inactive, so the carries need no clearing there.
#pragma once

#include <algorithm>

#include "model/cell_model.hpp"
#include "model/diffusion.hpp"
#include "model/kernel/slice.hpp"

namespace adhex::model {
inline namespace ADHEX_VECTORS_NAME {

using model::predecessors;
using model::store;
using model::successors;

inline constexpr int line_parts = pencil_width / lane_count;

struct Strip {
  int pencil;
  Range rows;
  bool continues;                                ///< Whether a carry comes from the row before.
  std::ptrdiff_t here, next_x, next_z, next_xz;  ///< As in a Run.

  std::ptrdiff_t offset(std::ptrdiff_t y, int part) const {
    return here + y * pencil_width + part * lane_count;
  }
  std::ptrdiff_t tensor(std::ptrdiff_t y, int part) const {
    return offset(y, 0) * tensor_lines + part * lane_count;
  }
};

/// Calls visit(strip, the number of its run) for each strip of the slice.
ADHEX_INLINE void for_each_strip(const Slice& slice, const auto& visit) {
  for (std::size_t r = 0; r < slice.runs.size(); ++r) {
    const Run& run = slice.runs[r];
    const Range rows{std::max(run.y_begin, slice.rows.begin), std::min(run.y_end, slice.rows.end)};
    if (rows.begin >= rows.end) continue;
    const bool continues =
        rows.begin > slice.box_row && (rows.begin > run.y_begin || run.continues);
    visit(Strip{run.pencil, rows, continues, run.here, run.next_x, run.next_z, run.next_xz}, r);
  }
}

/// An array of N. A Tangent's changes are in an array of their own.
template <class N>
struct Source {
  const double* values;
  const double* changes = nullptr;

  N operator[](std::ptrdiff_t offset) const {
    if constexpr (is_dual<N>) {
      return {load_unaligned(values + offset), {{load_unaligned(changes + offset)}}};
    } else {
      return load_unaligned(values + offset);
    }
  }

  Tensor<N> tensor(std::ptrdiff_t record) const {
    const auto line = [&](int m) { return (*this)[record + m * pencil_width]; };
    return {line(0), line(1), line(2), line(3), line(4), line(5)};
  }
};

ADHEX_INLINE void store(double* record, const Tensor<Lanes>& tensor) {
  store(record + 0 * pencil_width, tensor.xx);
  store(record + 1 * pencil_width, tensor.yy);
  store(record + 2 * pencil_width, tensor.zz);
  store(record + 3 * pencil_width, tensor.xy);
  store(record + 4 * pencil_width, tensor.xz);
  store(record + 5 * pencil_width, tensor.yz);
}

ADHEX_INLINE Lanes change_of(const auto& a) { return derivative<0, Lanes>(a); }

ADHEX_INLINE Tangent<Lanes> successors(const Tangent<Lanes>& a, const Tangent<Lanes>& next) {
  return {successors(a.value, next.value), {{successors(change_of(a), change_of(next))}}};
}

ADHEX_INLINE Tangent<Lanes> predecessors(const Tangent<Lanes>& previous, const Tangent<Lanes>& a) {
  return {predecessors(previous.value, a.value),
          {{predecessors(change_of(previous), change_of(a))}}};
}

/// Gives the modes of a field on a strip's elements, row after row.
template <class N>
class ModeReader {
 public:
  ADHEX_INLINE ModeReader(Source<N> field, const Strip& strip, std::ptrdiff_t next_y)
      : field_(field), strip_(strip), next_y_(next_y) {
    const std::ptrdiff_t row = std::ptrdiff_t{strip.rows.begin} * pencil_width;
    unroll<line_parts>([&](int part) { lower_[part] = read(row, part); });
  }

  Modes<N> next(std::ptrdiff_t y, int part) {
    const Face<N> upper = read(y * pencil_width + next_y_, part);
    return modes(std::exchange(lower_[part], upper), upper);
  }

 private:
  Face<N> read(std::ptrdiff_t row, int part) const {
    const auto edge_of = [&](std::ptrdiff_t line, std::ptrdiff_t next_line) {
      const std::ptrdiff_t at = line + row + part * lane_count;
      const N cells = field_[at];
      const bool last = part == line_parts - 1;
      return edge(cells, last ? successors(cells, field_[next_line + row]) : field_[at + 1]);
    };
    return face(edge_of(strip_.here, strip_.next_z), edge_of(strip_.next_x, strip_.next_xz));
  }

  Source<N> field_;
  Strip strip_;
  std::ptrdiff_t next_y_;
  std::array<Face<N>, line_parts> lower_;
};

/// Sums the fluxes of a strip's elements into K v at its cells, row after row.
template <class N>
class Assembler {
 public:
  ADHEX_INLINE Assembler(const Slice& slice, const Strip& strip)
      : y_slots_(static_cast<Face<N>*>(slice.y_carries) + strip.pencil * line_parts),
        x_carry_(static_cast<Edge<N>*>(slice.x_carries) +
                 (strip.pencil * slice.tile_rows + strip.rows.begin - slice.tile_row) * line_parts),
        z_carry_(static_cast<N*>(slice.z_carries) + (strip.rows.begin - slice.tile_row)) {
    if (strip.continues) unroll<line_parts>([&](int part) { y_carries_[part] = y_slots_[part]; });
  }

  N next(const Modes<N>& fluxes, int part) {
    const Face<N> a = lower_face(y_carries_[part], fluxes);
    y_carries_[part] = upper_face(fluxes);
    const Edge<N> b = lower_edge(*x_carry_, a);
    *x_carry_++ = upper_edge(a);
    const N below = part == 0 ? *z_carry_ : upper_;
    upper_ = upper_cell(b);
    if (part == line_parts - 1) *z_carry_++ = upper_;
    return lower_cell(predecessors(below, upper_), b);
  }

  void finish() const {
    unroll<line_parts>([&](int part) { y_slots_[part] = y_carries_[part]; });
  }

 private:
  std::array<Face<N>, line_parts> y_carries_{};
  N upper_{};
  Face<N>* y_slots_;
  Edge<N>* x_carry_;
  N* z_carry_;
};

}  // namespace ADHEX_VECTORS_NAME
}  // namespace adhex::model
