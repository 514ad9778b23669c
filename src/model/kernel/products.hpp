// diffusion.hpp on vectors, for a batch of consecutive lines of a plane's list. A line is computed
// in as many parts as it has vectors.
//
// The list's next line serves as the next one along z, and a carry is read by the next row or plane
// that has a line in its place. Across a gap both are harmless, since the elements before a gap do
// not conduct. So no loop branches on the shape of the tissue or of the mask.
//
// With AVX-512 a batch is one loop. With narrower vectors it is three: faces, elements and sums.
// One would spill its registers, and its chains would be longer than a processor looks ahead.
#pragma once

#include "model/kernel/assembler.hpp"
#include "model/kernel/faces.hpp"

namespace adhex::model {
inline namespace ADHEX_VECTORS_NAME {

template <class N>
ADHEX_INLINE Modes<OrZero<N>> masked(LaneMask lanes, const Modes<OrZero<N>>& m) {
  const auto kept = [&](const OrZero<N>& a) { return OrZero<N>{only(lanes, a.value), a.zero}; };
  return {kept(m.x), kept(m.y), kept(m.z), kept(m.xy), kept(m.xz), kept(m.yz), kept(m.xyz)};
}

template <Form form>
ADHEX_INLINE void fetch_tensor(const double* record) {
  constexpr int lines = record_lines(form);
#pragma GCC unroll 6
  for (int line = 0; line < lines; ++line) prefetch_soon<form>(record, line * line_bytes);
}

template <Form form, class N>
ADHEX_INLINE Tensor<OrZero<N>> tensor_from(const auto& member) {
  const auto get = [&](int m) ADHEX_INLINE_LAMBDA {
    return has_member(form, m) ? OrZero<N>{member(line_of(form, m) * line_width), false}
                               : OrZero<N>{};
  };
  return {get(0), get(1), get(2), get(3), get(4), get(5)};
}

template <class N, Form form>
using ModeReader = std::conditional_t<one_loop, RunningModes<N, form>, MODES<N, form>>;

/// Adds to the sums of a batch's elements, from the voltage before the step. Sums that begin
/// `anew` are not read.
template <Form form, bool anew>
class Sensitivities {
 public:
  using Room = typename VMODES<Lanes, form>::Room;

  ADHEX_INLINE Sensitivities(const Arrays& arrays, const Slice& slice, Range batch, Room& room)
      : voltage_({slice.before.voltage}, {slice.before.next_x}, slice),
        modes_(voltage_, batch, room),
        sums_(held(slice.sums + std::ptrdiff_t{batch.begin} * line_width * record_lines(form))),
        q_(arrays.mean_square) {}

  /// For each part of each line in turn. An element that does not conduct may get any sum.
  ADHEX_INLINE void add(const Line* line, int part, const Modes<OrZero<Lanes>>& adjoint) {
    constexpr std::ptrdiff_t size = record_lines(form) * line_width;
    if (part == 0) fetch_tensor<form>(sums_ + lines_ahead * size);
    const auto voltage = modes_.next(voltage_, line, part);
    double* const sums = sums_ + part * lane_count;
    if (part + 1 == line_parts) sums_ += size;
    Lanes lines[record_lines(form)];
    unroll<record_lines(form)>([&](int n) ADHEX_INLINE_LAMBDA {
      lines[n] = anew ? Lanes{} : load(sums + n * line_width);
    });
    if (!anew) note(lines);
    const auto [xx, yy, zz, xy, xz, yz] = subtract_sensitivity(
        tensor_from<form, Lanes>([&](int place) { return lines[place / line_width]; }), adjoint,
        voltage, q_);
    const Lanes members[]{xx.value, yy.value, zz.value, xy.value, xz.value, yz.value};
    unroll<tensor_members>([&](int m) ADHEX_INLINE_LAMBDA {
      if (has_member(form, m))
        store(sums + line_of(form, m) * line_width, lines[line_of(form, m)] = members[m]);
    });
    note(lines);
  }

  ADHEX_INLINE void end_batch(const Slice& slice) const {
    changes_.add_to(slice.parities->accumulators);
  }

 private:
  /// The old values are noted apart from the new ones, so that none of them has to be kept.
  ADHEX_INLINE void note(const Lanes* lines) {
    constexpr int count = record_lines(form);
    unroll<count / 2>([&](int n)
                          ADHEX_INLINE_LAMBDA { changes_.add(lines[2 * n], lines[2 * n + 1]); });
    if (count % 2 == 1) changes_.add(lines[count - 1]);
  }

  CoupledField<Lanes, form> voltage_;
  VMODES<Lanes, form> modes_;
  double* sums_;
  double q_;
  LaneParity changes_;
};

/// Stands in for them on the way forward.
struct NoSensitivities {
  struct Room {};
  ADHEX_INLINE explicit NoSensitivities(const auto&... /*unused*/) {}
  ADHEX_INLINE void add(const auto&... /*unused*/) {}
  ADHEX_INLINE void end_batch(const Slice& /*slice*/) const {}
};

/// Takes lines from their fluxes to their inflows. It holds copies, which no store can alias.
template <class N, Form form, bool may_force, bool scales>
class Sums {
 public:
  using Joiner = std::conditional_t<one_loop, RunningHalves<N, form>, StoredHalves<N, form>>;

  ADHEX_INLINE Sums(const Arrays& arrays, const Slice& slice)
      : assembler_(arrays, slice),
        rates_(arrays.distinct_rates),
        first_place_(slice.first_place),
        forcing_{slice.forcing, is_dual<N> ? slice.forcing + slice.places : nullptr} {}

  /// Gives the joiner the halves of each part of the elements' next line, from `at` on. `line` is a
  /// copy of the listed one.
  template <int part = 0>
  ADHEX_INLINE void begin(const Line* listed, const Line line, auto& elements, Joiner& joiner,
                          std::ptrdiff_t at) {
    joiner.set(at + part * lane_count,
               assembler_.along_y(line, part, elements.next(listed, line, part)));
    if constexpr (part + 1 < line_parts) begin<part + 1>(listed, line, elements, joiner, at);
  }

  /// From `at` on, the joiner has what begin() gave it for the line.
  ADHEX_INLINE void finish(const Line line, Joiner& joiner, std::ptrdiff_t at, N* inflows) {
    N* const carries = assembler_.x_carries(line);
    unroll<line_parts>([&](int part) ADHEX_INLINE_LAMBDA { inflows[part] = N{}; });
    if (may_force && forcing_.values != nullptr) [[unlikely]] {
      unroll<line_parts>([&](int part) ADHEX_INLINE_LAMBDA {
        inflows[part] = forcing_[line.place - first_place_ + part * lane_count];
      });
    }
    unroll<line_parts>([&](int part) ADHEX_INLINE_LAMBDA {
      const N sum = assembler_.along_x(joiner.joined(at + part * lane_count), carries + part);
      inflows[part] =
          scales ? inflow(inflows[part], load(rates_ + line.rates + part * lane_count), sum) : sum;
    });
  }

  template <int part = 0>
  ADHEX_INLINE void whole(const Line* listed, const Line line, auto& elements, Edge<N>& carry, N* inflows) {
    const Halves<N> h = assembler_.along_y(line, part, elements.next(listed, line, part));
    const Edge<N> b{predecessors(carry.sum, h.upper.sum) + h.lower.sum,
       form == Form::sheet ? N{} : predecessors(carry.x, h.upper.x) + h.lower.x};
    carry.sum = h.upper.sum;
    carry.x = h.upper.x;
    N forcing{};
    if (may_force && forcing_.values != nullptr) [[unlikely]]
      forcing = forcing_[line.place - first_place_ + part * lane_count];
    const N sum = assembler_.along_x(b, assembler_.x_carries(line) + part);
    inflows[part] = scales ? inflow(forcing, load(rates_ + line.rates + part * lane_count), sum) : sum;
    if constexpr (part + 1 < line_parts) whole<part + 1>(listed, line, elements, carry, inflows);
  }

  ADHEX_INLINE void end(const Slice& slice) const {
    assembler_.x_changes().add_to(*slice.x_carries_parity);
  }

 private:
  Assembler<N, form> assembler_;
  const double* rates_;
  std::uint32_t first_place_;
  Source<N> forcing_;
};

/// The fluxes of a batch's elements, one vector after another.
template <class N, Form form, bool reverse, bool anew = false>
class Fluxes {
 public:
  using Accumulator = std::conditional_t<reverse, Sensitivities<form, anew>, NoSensitivities>;
  struct Room {
    typename ModeReader<N, form>::Room faces;
    typename Accumulator::Room voltage_faces;
  };

  ADHEX_INLINE Fluxes(const Arrays& arrays, const Slice& slice, Range batch, Room& room)
      : field_(coupled(arrays, slice)),
        reader_(field_, batch, room.faces),
        sensitivities_(arrays, slice, batch, room.voltage_faces),
        tensors_(Source<N>{slice.coefficients, slice.coefficient_changes}.shifted(0)) {}

  ADHEX_INLINE Modes<OrZero<N>> next(const Line* listed, const Line& line, int part) {
    if (part == 0) fetch_tensor<form>(tensors_.values + listed[lines_ahead].at.here * size);
    const std::ptrdiff_t record = line.at.here * size + part * lane_count;
    LaneMask elements = lanes_of(line.elements, part);
    if (HM && !one_loop) asm("" : "+x"(elements));
    if constexpr (MC && !reverse && !one_loop) {
      const auto modes = reader_.next(field_, listed, part);
      return fluxes(tensor_from<form, N>([&](int place) ADHEX_INLINE_LAMBDA { return held(only(elements, tensors_[record + place])); }), modes);
    }
    auto modes = masked(elements, reader_.next(field_, listed, part));
    sensitivities_.add(listed, part, modes);
    const auto tensor = tensor_from<form, N>(
        [&](int place) ADHEX_INLINE_LAMBDA { return held(tensors_[record + place]); });
    return fluxes(tensor, modes);
  }

  ADHEX_INLINE void end_batch(const Slice& slice) const { sensitivities_.end_batch(slice); }

 private:
  static constexpr std::ptrdiff_t size = record_lines(form);

  ADHEX_INLINE static CoupledField<N, form> coupled(const Arrays& arrays, const Slice& slice) {
    if constexpr (reverse || is_dual<N>) {
      const auto plane =
          Source<N>{reverse ? arrays.adjoint : arrays.state, arrays.tangent}.shifted(slice.start);
      return {plane, plane, slice};
    } else {
      return {{slice.before.voltage}, {slice.before.next_x}, slice};
    }
  }

  CoupledField<N, form> field_;
  ModeReader<N, form> reader_;
  Accumulator sensitivities_;
  Source<N> tensors_;
};

/// Calls take(a line, the inflow of each of its parts) for each line of `range`. `may_force` is
/// false where the slice is known to have no stimulus. Unless it `scales`, it gives K v itself.
///
/// Its loops are written out, since GCC 12 keeps in memory whatever nested lambdas capture.
template <class N, Form form, bool reverse, bool may_force = !reverse, bool scales = true,
          class Elements = Fluxes<N, form, reverse>>
ADHEX_INLINE void conduct(const Arrays& arrays, const Slice& slice, Range range, Progress& progress,
                          const auto& take) {
  using Joiner = typename Sums<N, form, may_force, scales>::Joiner;
  Sums<N, form, may_force, scales> sums(arrays, slice);
  Prefetcher prefetcher(progress);
  Edge<N>& z_carry = *reinterpret_cast<Edge<N>*>(progress.z_carry);
  typename Elements::Room faces;
  typename Joiner::Room halves;
  N inflows[line_parts];

  for (int first = range.begin; first < range.end;) {
    const Range batch{first, one_loop ? range.end : std::min(first + batch_lines, range.end)};
    Elements elements(arrays, slice, batch, faces);
    Joiner joiner(z_carry, halves);
    if constexpr (one_loop) {
      // A line is one long chain, so where there are registers for it, the next begins before it
      // ends.
      constexpr int lead = reverse || is_dual<N> ? 0 : 1;
      const Line* line = slice.lines + first;
      const Line* const end = slice.lines + batch.end - lead;
      if (lead == 1) sums.begin(line, *line, elements, joiner, 0);
      while (line != end) {
        // With two turns in the loop, what a line leaves for the next need not be copied.
#pragma GCC unroll 2
        for (int turn = 0; turn < 2; ++turn, ++line) {
          if (line == end) break;
          if (lead == 1) sums.finish(*line, joiner, 0, inflows);
          sums.begin(line + lead, line[lead], elements, joiner, 0);
          if (lead == 0) sums.finish(*line, joiner, 0, inflows);
          take(*line, inflows);
          prefetcher.count_line<form>();
        }
      }
      if (lead == 1) {
        sums.finish(*line, joiner, 0, inflows);
        take(*line, inflows);
      }
    } else if constexpr (JOIN > 0) {
      N kept[batch_lines][line_parts];
      auto* to = kept;
      Edge<N> carry{z_carry.sum, z_carry.x};
      for (const Line& listed : slice.lines_in(batch)) {
        const Line line = listed;
        sums.whole(&listed, line, elements, carry, JOIN == 1 && !reverse ? *to++ : inflows);
        if (JOIN != 1 || reverse) take(listed, inflows);
        prefetcher.count_line<form>();
      }
      z_carry.sum = carry.sum;
      z_carry.x = carry.x;
      to = kept;
      if (JOIN == 1 && !reverse) for (const Line& line : slice.lines_in(batch)) take(line, *to++);
    } else {
      std::ptrdiff_t at = 0;
      for (const Line& line : slice.lines_in(batch)) {
        sums.begin(&line, line, elements, joiner, std::exchange(at, at + line_width));
        prefetcher.count_line<form>();
      }
      at = 0;
      for (const Line& line : slice.lines_in(batch)) {
        sums.finish(line, joiner, std::exchange(at, at + line_width), inflows);
        take(line, inflows);
      }
    }
    if (one_loop || JOIN == 0) joiner.leave(std::ptrdiff_t{batch.size()} * line_width, z_carry);
    elements.end_batch(slice);
    first = batch.end;
  }
  sums.end(slice);
  prefetcher.end_batch();
}

}  // namespace ADHEX_VECTORS_NAME
}  // namespace adhex::model
