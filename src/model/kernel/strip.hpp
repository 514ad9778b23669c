// diffusion.hpp on vectors. A strip is one vector's share of a run, within a slice's rows.
//
// A carry is read by the next row, plane or pencil that is stored. Across a gap it is zero, since
// the elements before a gap are inactive, so the carries need no clearing there.
#pragma once

#include <algorithm>
#include <limits>

#include "model/diffusion.hpp"
#include "model/kernel/slice.hpp"

namespace adhex::model {
inline namespace ADHEX_VECTORS_NAME {

using model::predecessors;
using model::store;
using model::successors;

inline constexpr int strips_per_pencil = pencil_width / lane_count;

struct Strip {
  int number;  ///< Within the plane.
  Range rows;
  bool continues;  ///< Whether a carry comes from the row before.
  std::ptrdiff_t lane;
  std::ptrdiff_t here, next_x, next_z, next_xz;  ///< As in a Run.

  std::ptrdiff_t offset(int y) const { return here + std::ptrdiff_t{y} * pencil_width; }
  std::ptrdiff_t tensor(int y) const { return (offset(y) - lane) * tensor_lines + lane; }
  Lanes rate(const Arrays& arrays, int y) const {
    return load(arrays.distinct_rates + lane +
                arrays.rate_places[(here - lane) / pencil_width + y]);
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
    for (int lane = 0; lane < pencil_width; lane += lane_count) {
      const int next = lane + lane_count;
      const bool last = next == pencil_width;
      visit(Strip{run.pencil * strips_per_pencil + lane / lane_count, rows, continues, lane,
                  run.here + lane, run.next_x + lane, last ? run.next_z : run.here + next,
                  last ? run.next_xz : run.next_x + next},
            r);
    }
  }
}

/// The cells of a strip that the forward step changes.
class LiveCells {
 public:
  ADHEX_INLINE LiveCells(const Slice& slice, const Strip& strip)
      : rows_(slice.live_rows), bars_(slice.bars + strip.number * lane_count) {}

  bool row(int y) const { return rows_.contains(y); }
  LaneMask lanes(int y, Lanes rate) const {
    constexpr double infinity = std::numeric_limits<double>::infinity();
    static constexpr Lanes barred = Lanes{} + infinity;
    return below(load(row(y) ? bars_ : reinterpret_cast<const double*>(&barred)), rate);
  }

 private:
  Range rows_;
  const double* bars_;
};

/// An array of N. A Tangent's changes are in an array of their own.
template <class N>
struct Source {
  const double* values;
  const double* changes = nullptr;

  N operator[](std::ptrdiff_t offset) const {
    if constexpr (is_dual<N>) {
      return {load(values + offset), {{load(changes + offset)}}};
    } else {
      return load(values + offset);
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
      : field_(field),
        strip_(strip),
        next_y_(next_y),
        lower_(read(std::ptrdiff_t{strip.rows.begin} * pencil_width)) {}

  Modes<N> next(int y) {
    const Face<N> upper = read(std::ptrdiff_t{y} * pencil_width + next_y_);
    return modes(std::exchange(lower_, upper), upper);
  }

 private:
  Face<N> read(std::ptrdiff_t row) const {
    const N near = field_[strip_.here + row];
    const N far = field_[strip_.next_x + row];
    return face(edge(near, successors(near, field_[strip_.next_z + row])),
                edge(far, successors(far, field_[strip_.next_xz + row])));
  }

  Source<N> field_;
  Strip strip_;
  std::ptrdiff_t next_y_;
  Face<N> lower_;
};

/// Sums the fluxes of a strip's elements into K v at its cells, row after row.
template <class N>
class Assembler {
 public:
  ADHEX_INLINE Assembler(const Slice& slice, const Strip& strip)
      : y_slot_(static_cast<Face<N>*>(slice.y_carries) + strip.number),
        x_carry_(static_cast<Edge<N>*>(slice.x_carries) + strip.number * slice.tile_rows +
                 (strip.rows.begin - slice.tile_row)),
        z_carry_(static_cast<N*>(slice.z_carries) + (strip.rows.begin - slice.tile_row)) {
    if (strip.continues) y_carry_ = *y_slot_;
  }

  N next(const Modes<N>& fluxes) {
    const Face<N> a = lower_face(y_carry_, fluxes);
    y_carry_ = upper_face(fluxes);
    const Edge<N> b = lower_edge(*x_carry_, a);
    *x_carry_++ = upper_edge(a);
    const N upper = upper_cell(b);
    return lower_cell(predecessors(std::exchange(*z_carry_++, upper), upper), b);
  }

  void finish() const { *y_slot_ = y_carry_; }

 private:
  Face<N> y_carry_{};
  Face<N>* y_slot_;
  Edge<N>* x_carry_;
  N* z_carry_;
};

}  // namespace ADHEX_VECTORS_NAME
}  // namespace adhex::model
