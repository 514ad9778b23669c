// The way from a field's cells to its elements' modes. In a sheet every difference along x is zero,
// and is not computed.
#pragma once

#include <algorithm>

#include "model/kernel/prefetch.hpp"
#include "model/numbers/or_zero.hpp"

namespace adhex::model {
inline namespace ADHEX_VECTORS_NAME {

#ifdef __SANITIZE_THREAD__
inline constexpr bool thread_sanitizer = true;
#else
inline constexpr bool thread_sanitizer = false;
#endif

/// The face whose members are read(a member of `from`).
template <Form form>
ADHEX_INLINE auto face_from(const auto& read, const auto&... from) {
  using Z = OrZero<decltype(read(from.sum...))>;
  constexpr bool flat = form == Form::sheet;
  return Face<Z>{{read(from.sum...), false},
                 flat ? Z{} : Z{read(from.x...), false},
                 {read(from.y...), false},
                 flat ? Z{} : Z{read(from.xy...), false}};
}

template <Form form, class N>
ADHEX_INLINE Face<N> face_at(Source<N> plane, Source<N> next, const Corners& at, int part, int shift = 0) {
  using Z = OrZero<N>;
  const auto cells = [&](Source<N> from, std::ptrdiff_t line) {
    return Z{held(from[line + part * lane_count + shift]), false};
  };
  const auto edge_at = [&](std::ptrdiff_t line, std::ptrdiff_t next_x) {
    const Z own = cells(plane, line);
    return form == Form::sheet ? Edge<Z>{own + own, {}} : edge(own, cells(next, next_x));
  };
  const auto [sum, x, y, xy] = face(edge_at(at.here, at.next_x), edge_at(at.next_y, at.next_xy));
  return {sum.value, x.value, y.value, xy.value};
}

/// The voltage or its adjoint, on the lines of a slice.
template <class N, Form form>
class CoupledField {
 public:
  ADHEX_INLINE CoupledField(Source<N> plane, Source<N> next, const Slice& slice)
      : plane_(plane), next_(next), lines_(slice.lines), last_(entry(slice.live.end - 1)) {}

  ADHEX_INLINE const Line* entry(std::ptrdiff_t i) const { return lines_ + i; }
  ADHEX_INLINE Face<N> face(const Corners& at, int part, int shift = 0) const {
    return face_at<form>(plane_, next_, at, part, shift);
  }

  /// No element reaches past the last live line, so it does not matter that another thread may be
  /// writing what the next one reads. The test is slow, and spares that read only where it must:
  /// for the sanitizer, and in a sheet, whose Rings have no margin.
  ADHEX_INLINE const Corners& after(const Line* line) const {
    return ((thread_sanitizer || form == Form::sheet) && line == last_ ? line : line + 1)->at;
  }

  /// What a later line reads of the row above its own.
  ADHEX_INLINE void fetch(const Line* line) const {
    const Corners& at = line[lines_ahead].at;
    prefetch_soon<form>(plane_.values + at.next_y, 0);
    if (form != Form::sheet) prefetch_soon<form>(next_.values + at.next_xy, 0);
  }

 private:
  Source<N> plane_;
  Source<N> next_;
  const Line* lines_;
  const Line* last_;
};

/// Gives the modes of a batch's elements, one vector after another. It first stores all their
/// faces, so that a step along z is only an unaligned load.
template <class N, Form form>
class StoredModes {
 public:
  /// It lies outside, so that the rest can stay in registers.
  using Room = Face<Column<N>>;

  ADHEX_INLINE StoredModes(const auto& field, Range batch, Room& room) : faces_(room) {
    std::ptrdiff_t to = 0;
    const auto* const end = field.entry(batch.end);
    for (const auto* line = field.entry(batch.begin); line != end; ++line, to += line_width) {
      field.fetch(line);
      const Corners at = line->at;
      unroll<line_parts>(
          [&](int part) ADHEX_INLINE_LAMBDA { set(to + part * lane_count, field.face(at, part)); });
    }
    set(to, field.face(field.after(end - 1), 0));
  }

  ADHEX_INLINE Modes<OrZero<N>> next(const auto& /*field*/, const auto* /*line*/, int /*part*/) {
    const std::ptrdiff_t at = std::exchange(at_, at_ + lane_count);
    return modes(face_from<form>([&](const Column<N>& c) { return HELD(c[at]); }, faces_),
                 face_from<form>([&](const Column<N>& c) { return held(c[at + 1]); }, faces_));
  }

 private:
  ADHEX_INLINE void set(std::ptrdiff_t at, const Face<N>& face) {
    faces_.sum.set(at, face.sum);
    faces_.y.set(at, face.y);
    if (form == Form::sheet) return;
    faces_.x.set(at, face.x);
    faces_.xy.set(at, face.xy);
  }

  Room& faces_;
  std::ptrdiff_t at_ = 0;
};

/// The same where a line is one vector. There are then enough registers to keep its face in them.
template <class N, Form form>
class RunningModes {
 public:
  struct Room {};

  ADHEX_INLINE RunningModes(const auto& field, Range batch, Room& /*room*/)
      : here_(field.face(field.entry(batch.begin)->at, 0)) {}

  ADHEX_INLINE Modes<OrZero<N>> next(const auto& field, const auto* line, int part) {
    if (part == 0) field.fetch(line);
    const Face<N> after =
        part + 1 < line_parts ? field.face(line->at, part + 1) : field.face(field.after(line), 0);
    const Face<N> here = std::exchange(here_, after);
    return modes(
        face_from<form>([](const N& own) { return own; }, here),
        face_from<form>([](const N& a, const N& b) { return successors(a, b); }, here, after));
  }

 private:
  Face<N> here_;
};

template <class N, Form form>
class DirectModes {
 public:
  struct Room {};

  ADHEX_INLINE DirectModes(const auto& /*field*/, Range /*batch*/, Room& /*room*/) {}

  ADHEX_INLINE Modes<OrZero<N>> next(const auto& field, const auto* line, int part) {
    if (part == 0) field.fetch(line), at_ = line->at;
    const auto own = [](const N& own) { return own; };
    return modes(face_from<form>(own, field.face(at_, part)),
                 face_from<form>(own, field.face(at_, part, 1)));
  }
  Corners at_;
};

}  // namespace ADHEX_VECTORS_NAME
}  // namespace adhex::model
