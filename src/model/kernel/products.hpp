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

inline constexpr bool one_loop = line_parts == 1;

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
ADHEX_INLINE Tensor<OrZero<N>> tensor_of(const auto& member) {
  const auto get = [&](int m) ADHEX_INLINE_LAMBDA {
    return has_member(form, m) ? OrZero<N>{member(line_of(form, m) * line_width), false}
                               : OrZero<N>{};
  };
  return {get(0), get(1), get(2), get(3), get(4), get(5)};
}

template <class N, Form form>
using ModeReader = std::conditional_t<one_loop, RunningModes<N, form>, StoredModes<N, form>>;

/// Adds to the sensitivities of a batch's elements, from the voltage on the tape.
template <Form form>
class Sensitivities {
 public:
  using Room = typename ModeReader<Lanes, form>::Room;

  ADHEX_INLINE Sensitivities(const Arrays& arrays, const Slice& slice, Range batch, Room& room)
      : voltage_(slice),
        modes_(voltage_, batch, room),
        sums_(held(arrays.sensitivities + slice.start * record_lines(form))),
        q_(arrays.mean_square) {}

  ADHEX_INLINE void add(std::ptrdiff_t line, std::ptrdiff_t record,
                        const Modes<OrZero<Lanes>>& adjoint) {
    double* const sums = sums_ + record;
    Lanes lines[record_lines(form)];
    unroll<record_lines(form)>([&](int n)
                                   ADHEX_INLINE_LAMBDA { lines[n] = load(sums + n * line_width); });
    note(lines);
    const auto [xx, yy, zz, xy, xz, yz] = subtract_sensitivity(
        tensor_of<form, Lanes>([&](int place) { return lines[place / line_width]; }), adjoint,
        modes_.next(voltage_, line), q_);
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

  ADHEX_INLINE void fetch(std::ptrdiff_t record) const { fetch_tensor<form>(sums_ + record); }

 private:
  /// The old values are noted apart from the new ones, so that none of them has to be kept.
  ADHEX_INLINE void note(const Lanes* lines) {
    constexpr int count = record_lines(form);
    unroll<count / 2>([&](int n)
                          ADHEX_INLINE_LAMBDA { changes_.add(lines[2 * n], lines[2 * n + 1]); });
    if (count % 2 == 1) changes_.add(lines[count - 1]);
  }

  TapedVoltage<form> voltage_;
  ModeReader<Lanes, form> modes_;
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
  ADHEX_INLINE void fetch(std::ptrdiff_t /*record*/) const {}
};

/// Takes a batch from its fluxes to its inflows. It holds copies, which no store can alias.
template <class N, Form form, bool reverse, bool may_force = !reverse, bool scales = true>
class Sums {
 public:
  ADHEX_INLINE Sums(const Arrays& arrays, const Slice& slice, Progress& progress)
      : arrays_(arrays),
        slice_(slice),
        progress_(progress),
        assembler_(arrays, slice, z_carry()),
        prefetcher_(slice.lookahead, progress),
        rates_(arrays.distinct_rates),
        forcing_{slice.forcing, is_dual<N> ? slice.forcing + slice.places : nullptr} {}

  ADHEX_INLINE Side<N> along_y(const Line& line, int part, const Modes<OrZero<N>>& fluxes) {
    return assembler_.along_y(line, part, fluxes);
  }

  /// `sides` has what along_y() gave for each part of the line.
  ADHEX_INLINE void finish(const Line& listed, const Side<N>* sides, const auto& take) {
    if (prefetcher_.due()) prefetcher_.fetch<reverse>(arrays_, slice_.tape, form);
    const Line line = listed;
    N* const carries = assembler_.x_carries(line);
    N inflows[line_parts]{};
    if (may_force && forcing_.values != nullptr) [[unlikely]] {
      unroll<line_parts>([&](int part) ADHEX_INLINE_LAMBDA {
        inflows[part] = forcing_[line.place - slice_.first_place + part * lane_count];
      });
    }
    unroll<line_parts>([&](int part) ADHEX_INLINE_LAMBDA {
      const N sum = assembler_.along_z_and_x(sides[part], carries + part);
      inflows[part] =
          scales ? inflow(inflows[part], load(rates_ + line.rates + part * lane_count), sum) : sum;
    });
    take(listed, inflows);
  }

  ADHEX_INLINE void end_batch() {
    z_carry() = assembler_.z_carry();
    assembler_.x_changes().add_to(*slice_.x_carries_parity);
    prefetcher_.save(progress_);
  }

 private:
  ADHEX_INLINE Edge<N>& z_carry() { return *reinterpret_cast<Edge<N>*>(progress_.z_carry); }

  const Arrays& arrays_;
  const Slice& slice_;
  Progress& progress_;
  Assembler<N, form> assembler_;
  Prefetcher prefetcher_;
  const double* rates_;
  Source<N> forcing_;
};

/// Calls take(a line, the inflow of each of its parts) for each of the batch. `may_force` is false
/// where the slice is known to have no stimulus. Unless it `scales`, it gives K v itself.
template <class N, Form form, bool reverse, bool may_force = !reverse, bool scales = true>
ADHEX_INLINE void conduct(const Arrays& arrays, const Slice& slice, Range batch, Progress& progress,
                          const auto& take) {
  using Accumulator = std::conditional_t<reverse, Sensitivities<form>, NoSensitivities>;
  constexpr std::ptrdiff_t size = record_lines(form);
  const CoupledField<N, form> field({reverse ? arrays.adjoint : arrays.state, arrays.tangent},
                                    slice);
  typename ModeReader<N, form>::Room faces;
  ModeReader<N, form> reader(field, batch, faces);
  typename Accumulator::Room taped_faces;
  Accumulator sensitivities(arrays, slice, batch, taped_faces);
  const Source<N> tensors =
      Source<N>{arrays.coefficients, arrays.coefficient_changes}.shifted(slice.start * size);
  Sums<N, form, reverse, may_force, scales> sums(arrays, slice, progress);

  const Line* const lines = slice.lines;
  Side<N> sides[one_loop ? 1 : batch_lines][line_parts];
  for (std::ptrdiff_t i = batch.begin; i < batch.end; ++i) {
    const std::ptrdiff_t later = lines[i + lines_ahead].at.here * size;
    fetch_tensor<form>(tensors.values + later);
    sensitivities.fetch(later);
    const Line line = lines[i];
    unroll<line_parts>([&](int part) ADHEX_INLINE_LAMBDA {
      const std::ptrdiff_t record = line.at.here * size + part * lane_count;
      auto modes = masked(lanes_of(line.elements, part), reader.next(field, i));
      sensitivities.add(i, record, modes);
      const auto tensor = tensor_of<form, N>(
          [&](int place) ADHEX_INLINE_LAMBDA { return held(tensors[record + place]); });
      sides[one_loop ? 0 : i - batch.begin][part] = sums.along_y(line, part, fluxes(tensor, modes));
    });
    if (one_loop) sums.finish(lines[i], sides[0], take);
  }
  for (std::ptrdiff_t i = batch.begin; !one_loop && i < batch.end; ++i)
    sums.finish(lines[i], sides[i - batch.begin], take);
  sums.end_batch();
  sensitivities.end_batch(slice);
}

}  // namespace ADHEX_VECTORS_NAME
}  // namespace adhex::model
