// This file is compiled once for each instruction set.
#include "model/kernel/ring_kernels.hpp"

#include "model/kernel/prefetch.hpp"
#include "model/numbers/or_zero.hpp"
#include "model/tissue.hpp"

namespace adhex::model {
inline namespace ADHEX_VECTORS_NAME {
namespace {

using MaybeLanes = OrZero<Lanes>;

/// A Tensor's members, by their place in a record.
template <Form form>
struct Record {
  Lanes lines[record_lines(form)];

  ADHEX_INLINE MaybeLanes member(int m) const {
    return has_member(form, m) ? MaybeLanes{lines[line_of(form, m)], false} : MaybeLanes{};
  }
};

template <Form form>
ADHEX_INLINE void for_each_member(const auto& visit) {
  unroll<tensor_members>([&](auto m) ADHEX_INLINE_LAMBDA {
    if constexpr (has_member(form, m)) visit(m, line_of(form, m));
  });
}

/// Those of one plane's cells and of the next one's.
template <Form form>
class ShortFibres {
 public:
  ADHEX_INLINE ShortFibres(const TissueArrays& tissue, std::ptrdiff_t start)
      : x_(tissue.fibres + (tissue.layered ? 0 : start)),
        z_(x_ + tissue.fibre_stride),
        layered_(tissue.layered) {}

  /// `at` is the line's place or that of its next one along x.
  ADHEX_INLINE std::ptrdiff_t place(const Line& line, std::uint32_t at) const {
    return layered_ ? line.z : at;
  }
  ADHEX_INLINE void fetch(std::ptrdiff_t place) const {
    prefetch(x_ + place, 0);
    if (form != Form::planar) prefetch(z_ + place, 0);
  }
  ADHEX_INLINE MaybeLanes x(std::ptrdiff_t place) const { return {held(load(x_ + place)), false}; }
  ADHEX_INLINE MaybeLanes z(std::ptrdiff_t place) const {
    return form == Form::planar ? MaybeLanes{} : MaybeLanes{held(load(z_ + place)), false};
  }

 private:
  const double* x_;
  const double* z_;
  bool layered_;
};

template <Form form>
class CellTensors {
 public:
  ADHEX_INLINE CellTensors(const Arrays& arrays, std::ptrdiff_t start)
      : along_(arrays.tissue.along + start),
        across_(along_ + arrays.stride),
        fibres_(arrays.tissue, start) {}

  ADHEX_INLINE Record<form> at(const Line& line, std::uint32_t place, int lane) const {
    const std::ptrdiff_t fibre = fibres_.place(line, place) + lane;
    const auto [xx, yy, zz, xy, xz, yz] =
        tensor_of(Conduction<MaybeLanes>{{held(load(along_ + place + lane)), false},
                                         {held(load(across_ + place + lane)), false},
                                         fibres_.x(fibre),
                                         fibres_.z(fibre)});
    const Lanes members[]{xx.value, yy.value, zz.value, xy.value, xz.value, yz.value};
    Record<form> record;
    for_each_member<form>([&](int m, int n) ADHEX_INLINE_LAMBDA { record.lines[n] = members[m]; });
    return record;
  }

 private:
  const double* along_;
  const double* across_;
  ShortFibres<form> fibres_;
};

template <Form form>
class CellChanges {
 public:
  ADHEX_INLINE CellChanges(const Arrays& arrays, std::ptrdiff_t start)
      : changes_(arrays.tissue.changes + start), stride_(arrays.stride) {}

  ADHEX_INLINE Record<form> at(const Line& /*line*/, std::uint32_t place, int lane) const {
    Record<form> record;
    unroll<record_lines(form)>([&](int n) ADHEX_INLINE_LAMBDA {
      record.lines[n] = load(changes_ + n * stride_ + place + lane);
    });
    return record;
  }

 private:
  const double* changes_;
  std::ptrdiff_t stride_;
};

/// The sums of tissue.hpp, from the last line to the first. As in products.hpp, whatever comes
/// across a gap reaches only elements that do not conduct.
template <Form form, class Cells>
[[gnu::flatten]] void sum_corners(const Arrays& arrays, std::ptrdiff_t start,
                                  std::span<const Line> lines, double* records, double* carries,
                                  SpreadParity& parity) {
  constexpr int size = record_lines(form);
  const Cells cells(arrays, start);
  Record<form> scales;
  for_each_member<form>([&](int m, int n) ADHEX_INLINE_LAMBDA {
    scales.lines[n] = widen<Lanes>(arrays.tissue.scales[m] * (2.0 / arrays.tissue.rows_in_element));
  });
  Record<form> following{};
  LaneParity written;
  for (const Line* listed = lines.data() + lines.size(); listed != lines.data();) {
    const Line line = *--listed;
    double* const record = records + std::size_t{line.at.here} * size;
    double* const carry = carries + std::size_t{line.z} * size;
    unroll<line_parts>([&](int done) ADHEX_INLINE_LAMBDA {
      const int lane = (line_parts - 1 - done) * lane_count;
      const Record<form> own = cells.at(line, line.at.here, lane);
      const Record<form> next = form == Form::sheet ? own : cells.at(line, line.at.next_x, lane);
      unroll<size>([&](int n) ADHEX_INLINE_LAMBDA {
        const int at = n * line_width + lane;
        const Lanes edge = own.lines[n] + next.lines[n];
        const Lanes face = edge + load(carry + at);
        store(carry + at, edge);
        const Lanes above = successors(face, std::exchange(following.lines[n], face));
        const Lanes coefficient = (face + above) * scales.lines[n];
        store(record + at, coefficient);
        written.add(coefficient);
      });
    });
  }
  written.add_to(parity);
}

/// From the sums by the members of a cell's D to its fields of TissueArrays::sums.
template <Form form, bool tensors>
ADHEX_INLINE auto cell_sums(const Record<form>& by, const ShortFibres<form>& fibres,
                            std::ptrdiff_t place) {
  if constexpr (tensors) {
    return std::to_array(by.lines);
  } else {
    const auto [along, across] = by_conductivities<MaybeLanes>(
        {by.member(0), by.member(1), by.member(2), by.member(3), by.member(4), by.member(5)},
        fibres.x(place), fibres.z(place));
    return std::array{along.value, across.value};
  }
}

template <std::size_t fields>
ADHEX_INLINE void add_parts(PlaneSums sums, std::ptrdiff_t place,
                            const std::array<Lanes, fields>& parts, LaneParity& changes) {
  unroll<fields>([&](int field) ADHEX_INLINE_LAMBDA {
    double* const sum = sums.first + field * sums.stride + place;
    const Lanes old = held(load(sum));
    changes.replace(sum, old, old + parts[field]);
  });
}

/// The sums of an element that does not conduct count as zero, so only zeros come across a gap, or
/// go to a line that stands in for its own neighbour.
template <Form form, bool tensors>
[[gnu::flatten, gnu::noinline]] void contract_to(const Arrays& arrays, const Slice& slice,
                                                 PlaneSums own, double* carries) {
  constexpr int size = record_lines(form);
  const ShortFibres<form> fibres(arrays.tissue, slice.start);
  const bool layered = arrays.tissue.layered;
  const PlaneSums next{arrays.tissue.sums + slice.start, arrays.stride};
  Record<form> scales;
  for_each_member<form>([&](int m, int n) ADHEX_INLINE_LAMBDA {
    scales.lines[n] = widen<Lanes>(arrays.tissue.scales[m]);
  });
  Record<form> previous{};
  LaneParity changes;
  const double* record = slice.sums + std::ptrdiff_t{slice.visited.begin} * size * line_width;
  for (const Line& listed : slice.lines_in(slice.visited)) {
    const Line line = listed;
    const Line& later = (&listed)[lines_ahead];
    if (!tensors && !layered) fibres.fetch(later.at.next_x);
    for (const std::ptrdiff_t field : {0, 1})
      prefetch(next.first + field * next.stride + later.at.next_x, 0);
    double* const carry = carries + std::size_t{line.z} * size;
    unroll<line_parts>([&](int part) ADHEX_INLINE_LAMBDA {
      const int lane = part * lane_count;
      const LaneMask elements = lanes_of(line.elements, part);
      Record<form> faces;
      unroll<size>([&](int n) ADHEX_INLINE_LAMBDA {
        const int at = n * line_width + lane;
        const Lanes sum = held(load(record + at));
        changes.add(sum);
        const Lanes scaled = only(elements, sum) * scales.lines[n];
        const Lanes edge = scaled + predecessors(std::exchange(previous.lines[n], scaled), scaled);
        faces.lines[n] = edge + load(carry + at);
        store(carry + at, edge);
      });
      auto parts = cell_sums<form, tensors>(faces, fibres, fibres.place(line, line.at.here) + lane);
      add_parts(own, line.at.here + lane, parts, changes);
      if (form == Form::sheet) return;
      if (!layered) parts = cell_sums<form, tensors>(faces, fibres, line.at.next_x + lane);
      add_parts(next, line.at.next_x + lane, parts, changes);
    });
    record += size * line_width;
  }
  changes.add_to(slice.parities->accumulators);
}

template <Form form>
void contract(const Arrays& arrays, const Slice& slice, PlaneSums own, double* carries) {
  (arrays.tissue.sums_tensors ? contract_to<form, true> : contract_to<form, false>)(arrays, slice,
                                                                                    own, carries);
}

/// Calls move(a vector in the plane, its place on a tape), which returns its value.
template <int states>
ADHEX_INLINE void move_some(std::span<const Line> lines, double* first, std::ptrdiff_t stride,
                            TapedLines tape, LaneParity& values, const auto& move) {
  for (const Line& line : lines) {
    double* const here = first + line.at.here;
    unroll<states>([&](int state) ADHEX_INLINE_LAMBDA {
      unroll<line_parts>([&](int part) ADHEX_INLINE_LAMBDA {
        const int lane = part * lane_count;
        values.add(move(here + state * stride + lane,
                        moved(tape.first, (state * tape.stride + lane) * sizeof(double))));
      });
    });
    tape.first = moved(tape.first, line_bytes);
  }
}

ADHEX_INLINE void move_states(std::span<const Line> lines, int states, const PlaneState& plane,
                              TapedLines tape, SpreadParity& parity, const auto& move) {
  LaneParity values;
  for (int state = 0; state < states; state += 2) {
    double* const first = plane.voltage + state * plane.stride;
    const TapedLines taped{tape.first + state * tape.stride, tape.stride};
    if (state + 1 < states) {
      move_some<2>(lines, first, plane.stride, taped, values, move);
    } else {
      move_some<1>(lines, first, plane.stride, taped, values, move);
    }
  }
  values.add_to(parity);
}

[[gnu::flatten]] void record_states(std::span<const Line> lines, int states,
                                    const PlaneState& plane, TapedLines tape,
                                    SpreadParity& parity) {
  move_states(lines, states, plane, tape, parity, [](const double* from, double* to) {
    const Lanes values = load(from);
    bypass_cache(to, values);
    return values;
  });
}

[[gnu::flatten]] void play_back(std::span<const Line> lines, int states, const PlaneState& plane,
                                TapedLines tape, SpreadParity& parity) {
  move_states(lines, states, plane, tape, parity, [](double* to, const double* from) {
    const Lanes values = load(from);
    store(to, values);
    return values;
  });
}

[[gnu::flatten]] void note_states(std::span<const Line> lines, int states, const PlaneState& plane,
                                  SpreadParity& parity) {
  move_states(lines, states, plane, {}, parity,
              [](const double* at, const double* /*taped*/) { return load(at); });
}

template <Form form>
[[gnu::flatten]] void note_records(std::span<const Line> lines, const double* records,
                                   SpreadParity& parity) {
  LaneParity parts[line_parts];
  for (const Line& line : lines) {
    const double* const record = records + std::size_t{line.at.here} * record_lines(form);
    unroll<record_lines(form) * line_parts>(
        [&](int n) { parts[n % line_parts].add(load(record + n * lane_count)); });
  }
  for (const LaneParity& part : parts) part.add_to(parity);
}

[[gnu::flatten]] void note_lines(std::span<const double> values, SpreadParity& parity) {
  LaneParity parts[line_parts];
  const double* const end = values.data() + values.size();
#pragma GCC unroll 2
  for (const double* line = values.data(); line != end; line += line_width)
    unroll<line_parts>([&](int part) { parts[part].add(load(line + part * lane_count)); });
  for (const LaneParity& part : parts) part.add_to(parity);
}

template <Form form>
constexpr RingKernels ring_kernels_of{.expand = sum_corners<form, CellTensors<form>>,
                                      .expand_changes = sum_corners<form, CellChanges<form>>,
                                      .contract = contract<form>,
                                      .record = record_states,
                                      .play_back = play_back,
                                      .note_states = note_states,
                                      .note_records = note_records<form>,
                                      .note = note_lines};

}  // namespace

extern const std::array<RingKernels, 3> ring_kernels_by_form;
const std::array<RingKernels, 3> ring_kernels_by_form{
    ring_kernels_of<Form::solid>, ring_kernels_of<Form::planar>, ring_kernels_of<Form::sheet>};

}  // namespace ADHEX_VECTORS_NAME

#if !defined(ADHEX_VECTORS_AVX512) && !defined(ADHEX_VECTORS_AVX2)

namespace avx2 {
extern const std::array<RingKernels, 3> ring_kernels_by_form;
}
namespace avx512 {
extern const std::array<RingKernels, 3> ring_kernels_by_form;
}

const RingKernels& ring_kernels(Vectors vectors, Form form) {
  constexpr std::array builds{&portable::ring_kernels_by_form, &avx2::ring_kernels_by_form,
                              &avx512::ring_kernels_by_form};
  return (*builds[static_cast<int>(vectors)])[static_cast<int>(form)];
}

#endif

}  // namespace adhex::model
