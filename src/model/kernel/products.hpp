// diffusion.hpp on vectors: K times a field, line after line of a plane's list. A line is computed
// in as many parts as it has vectors.
//
// The list's next line serves as the next one along z, and a carry is read by the next row or plane
// that has a line in its place. Across a gap both are harmless, since the elements before a gap do
// not conduct. So the loop has no branch, whatever the shape of the tissue and of the mask.
#pragma once

#include <algorithm>

#include "model/kernel/butterflies.hpp"

namespace adhex::model {
inline namespace ADHEX_VECTORS_NAME {

/// What the loop over some lines of a slice leaves for the next ones.
template <class N>
struct Progress {
  Prefetcher prefetcher;
  Face<N> z_carry{};
};

template <Form form>
ADHEX_INLINE void fetch_tensor(const double* record) {
  constexpr int lines = record_lines(form);
#pragma GCC unroll 6
  for (int line = 0; line < lines; ++line) prefetch(record, line * line_bytes);
}

/// member(place in the record) gives each that the form has.
template <Form form, class N>
ADHEX_INLINE Tensor<OrZero<N>> tensor_of(const auto& member) {
  const auto get = [&](int m) ADHEX_INLINE_LAMBDA {
    return has_member(form, m) ? OrZero<N>{member(line_of(form, m) * line_width), false}
                               : OrZero<N>{};
  };
  return {get(0), get(1), get(2), get(3), get(4), get(5)};
}

/// Adds to the sensitivities of consecutive lines' elements, from the voltage on the tape.
template <Form form>
class Sensitivities {
 public:
  ADHEX_INLINE Sensitivities(const Arrays& arrays, const Slice& slice, int first)
      : voltage_({slice.tape.voltage}, slice.taped[first]),
        taped_(slice.taped),
        last_(slice.live.end - 1),
        tape_(slice.tape),
        sums_(arrays.sensitivities + slice.start * record_lines(form)) {}

  ADHEX_INLINE void add(std::ptrdiff_t i, int part, std::ptrdiff_t record,
                        const Modes<OrZero<Lanes>>& adjoint) {
    const auto [xx, yy, zz, xy, xz, yz] = subtract_sensitivity(
        tensor_of<form, Lanes>([&](int place) { return load(sums_ + record + place); }), adjoint,
        voltage_.next(taped_[i], taped_[std::min(i + 1, last_)], part));
    const Lanes sums[]{xx.value, yy.value, zz.value, xy.value, xz.value, yz.value};
    unroll<tensor_members>([&](int m) ADHEX_INLINE_LAMBDA {
      if (has_member(form, m)) store(sums_ + record + line_of(form, m) * line_width, sums[m]);
    });
  }

  ADHEX_INLINE void fetch(std::ptrdiff_t i, std::ptrdiff_t later_record) const {
    fetch_tensor<form>(sums_ + later_record);
    const double* line = tape_.voltage + i * line_width;
    prefetch(line, 2 * lines_ahead * line_bytes);
    if (form == Form::sheet) return;
    prefetch(line, 2 * lines_ahead * line_bytes + tape_.next_x * std::ptrdiff_t{sizeof(double)});
    prefetch_later(line, tape_.after_next_x);
  }

 private:
  ModeReader<Lanes, form> voltage_;
  const Corners* taped_;
  std::ptrdiff_t last_;  ///< What the line after it reads may not be on the tape.
  Tape tape_;
  double* sums_;
};

/// Stands in for them on the way forward.
struct NoSensitivities {
  ADHEX_INLINE NoSensitivities(const auto&... /*unused*/) {}
  ADHEX_INLINE void add(const auto&... /*unused*/) {}
  ADHEX_INLINE void fetch(const auto&... /*unused*/) const {}
};

/// Calls finish(i, K times the field in each part) for each line. The field is the voltage, or in
/// reverse its adjoint.
template <class N, Form form, bool reverse>
ADHEX_INLINE void multiply(const Arrays& arrays, const Slice& slice, Range range,
                           Progress<N>& progress, const auto& finish) {
  const Line* const lines = slice.lines;
  const Source<N> field{reverse ? arrays.adjoint : arrays.state, arrays.tangent};
  const Source<N> tensors = Source<N>{arrays.coefficients, arrays.coefficient_changes}.shifted(
      slice.start * record_lines(form));
  ModeReader<N, form> reader(field.shifted(slice.start), lines[range.begin].at);
  Assembler<N, form> assembler(slice, progress.z_carry);
  std::conditional_t<reverse, Sensitivities<form>, NoSensitivities> sums(arrays, slice,
                                                                         range.begin);
  Prefetcher prefetcher = progress.prefetcher;
  for (std::ptrdiff_t i = range.begin; i < range.end; ++i) {
    const Line& later = lines[i + lines_ahead];
    reader.fetch(later.at);
    assembler.fetch(later);
    fetch_tensor<form>(tensors.values + std::ptrdiff_t{later.at.here} * record_lines(form));
    sums.fetch(i, std::ptrdiff_t{later.at.here} * record_lines(form));
    if (prefetcher.due()) prefetcher.fetch<reverse>(arrays, slice.tape, form);

    const std::ptrdiff_t record = std::ptrdiff_t{lines[i].at.here} * record_lines(form);
    N products[line_parts];
    unroll<line_parts>([&](int part) ADHEX_INLINE_LAMBDA {
      const std::ptrdiff_t at = record + part * lane_count;
      const LaneMask conducts = part_of(lines[i].elements, part);
      auto modes = only(conducts, reader.next(lines[i].at, lines[i + 1].at, part));
      sums.add(i, part, at, modes);
      const auto tensor = tensor_of<form, N>(
          [&](int place) ADHEX_INLINE_LAMBDA { return held(tensors[at + place]); });
      products[part] = assembler.next(lines[i], part, fluxes(tensor, modes));
    });
    finish(i, products);
  }
  progress = {prefetcher, assembler.z_carry()};
}

/// Calls visit(the form as a constant).
ADHEX_INLINE void with_form(Form form, const auto& visit) {
  if (form == Form::sheet) return visit(std::integral_constant<Form, Form::sheet>{});
  if (form == Form::planar) return visit(std::integral_constant<Form, Form::planar>{});
  visit(std::integral_constant<Form, Form::solid>{});
}

/// Every cell model shares this loop.
template <class N, bool reverse>
[[gnu::flatten, gnu::noinline]] void store_products(const Arrays& arrays, const Slice& slice,
                                                    Range range, Progress<N>& progress, N* to) {
  with_form(arrays.form, [&](auto form) ADHEX_INLINE_LAMBDA {
    multiply<N, form, reverse>(arrays, slice, range, progress,
                               [&](std::ptrdiff_t, const N* products) ADHEX_INLINE_LAMBDA {
                                 unroll<line_parts>([&](int part) { *to++ = products[part]; });
                               });
  });
}

/// As multiply(), but with a loop each for some lines' elements and for their cells. One loop for
/// both runs out of registers, except on the way forward with AVX-512.
template <class N, bool reverse>
ADHEX_INLINE void for_each_product(const Arrays& arrays, const Slice& slice, Range lines,
                                   Progress<N>& progress, const auto& finish) {
  constexpr int batch = 64;
  N products[batch * line_parts];
  for (int first = lines.begin; first < lines.end; first += batch) {
    const int end = std::min(first + batch, lines.end);
    store_products<N, reverse>(arrays, slice, {first, end}, progress, products);
    for (std::ptrdiff_t i = first; i < end; ++i) finish(i, products + (i - first) * line_parts);
  }
}

template <class Model>
inline constexpr bool is_small = Model::states.size() <= 4;
/// A large model's line takes long, and its states fill the first-level cache sooner.
template <class Model>
inline constexpr int states_ahead = is_small<Model> ? lines_ahead : 2;

/// Parts that share their code are slower, so only a large model's do.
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
