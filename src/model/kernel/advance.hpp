// The forward step on one slice, for any cell model. It works in place: a cell is finished after
// the last element that reads it. N is Lanes, or Tangent<Lanes> to take the tangent along.
//
// A strip's elements and its cells have a loop each. One loop for both runs out of registers.
#pragma once

#include "model/kernel/cell_parameters.hpp"
#include "model/kernel/prefetch.hpp"

namespace adhex::model {
inline namespace ADHEX_VECTORS_NAME {

template <class N>
Crossing* append_crossings(Crossing* end, unsigned lanes, int y, int z, const N& before,
                           const N& after) {
  for (; lanes != 0; lanes &= lanes - 1) {
    const int lane = std::countr_zero(lanes);
    *end++ = {y,
              z + lane,
              value_of(before)[lane],
              value_of(after)[lane],
              change_of(before)[lane],
              change_of(after)[lane]};
  }
  return end;
}

/// Leaves K v in the slice's products.
template <class N>
ADHEX_INLINE void advance_elements(const Arrays& arrays, const Slice& slice, const Strip strip,
                                   Prefetcher prefetcher) {
  const Source<N> coefficients{arrays.coefficients, arrays.coefficient_changes};
  ModeReader<N> reader({arrays.state, arrays.tangent}, strip, arrays.next_y);
  Assembler<N> assembler(slice, strip);
  N* products = static_cast<N*>(slice.products);
  for (std::ptrdiff_t y = strip.rows.begin; y < strip.rows.end; ++y, prefetcher.next()) {
    prefetcher.tensors(coefficients.values);
    unroll<line_parts>([&](int part) ADHEX_INLINE_LAMBDA {
      const Tensor<N> tensor = coefficients.tensor(strip.tensor(y, part));
      *products++ = assembler.next(fluxes(tensor, reader.next(y, part)), part);
    });
  }
  assembler.finish();
}

template <class Model, class N, class Parameters>
class AdvancingStrip {
 public:
  ADHEX_INLINE AdvancingStrip(const Arrays& arrays, const Parameters& parameters,
                              const Slice& slice, const Strip& strip)
      : arrays_(arrays),
        parameters_(parameters),
        strip_(strip),
        tape_(slice.tape),
        live_(slice, strip),
        products_(static_cast<const N*>(slice.products)),
        forcing_(slice.forcing + strip.pencil * slice.forcing_stride +
                 (strip.rows.begin - slice.tile_row) * pencil_width) {}

  ADHEX_INLINE Crossing* run(Prefetcher prefetcher, Crossing* crossings) {
    prefetcher.rates(arrays_);
    for (std::ptrdiff_t y = strip_.rows.begin; y < strip_.rows.end; ++y, prefetcher.next()) {
      prefetcher.vector<states>(arrays_.state, arrays_.stride);
      const Row row{y, strip_.rates(arrays_, y), live_.bars(y)};
      if (tape_.voltage != nullptr) record(tape_.voltage, 0, y);
      const bool records_gates = tape_.voltage != nullptr && !Parameters::rewinds;
      if (records_gates) record_gates(y);
      for_each_part<Model>([&](int part)
                               ADHEX_INLINE_LAMBDA { crossings = advance(row, part, crossings); });
      if (Parameters::rewinds && tape_.voltage != nullptr && (tape_.last || !live_.row(y))) {
        record_gates(y);
      }
    }
    return crossings;
  }

 private:
  static constexpr int states = Model::states.size();

  ADHEX_INLINE Crossing* advance(const Row& row, int part, Crossing* crossings) {
    const Source<N> state{arrays_.state, arrays_.tangent};
    const std::ptrdiff_t at = strip_.offset(row.y, part);
    const N kv = *products_++;
    const Lanes rate = part_of(row.rates, part);

    const auto now = tuple_of<states>([&](int i) { return state[at + i * arrays_.stride]; });
    auto next = Model::step(now, parameters_.template at<N>(at), arrays_.dt);
    const N& before = std::get<0>(now);
    N& after = std::get<0>(next);
    after = diffuse(after, N{load(std::exchange(forcing_, forcing_ + lane_count))}, rate, kv);

    const LaneMask live = below(part_of(row.bars, part), rate);
    keep(live, at, next);
    const Lanes threshold = widen<Lanes>(arrays_.threshold);
    const unsigned lanes = rising(live, value_of(before), threshold, value_of(after));
    if (lanes == 0) [[likely]]
      return crossings;
    const int z = strip_.pencil * pencil_width + part * lane_count;
    return append_crossings(crossings, lanes, static_cast<int>(row.y), z, before, after);
  }

  ADHEX_INLINE void keep(LaneMask live, std::ptrdiff_t at, const auto& next) const {
    unroll<states>([&](auto i) {
      const std::ptrdiff_t place = at + i * arrays_.stride;
      store_where(live, arrays_.state + place, widen<Lanes>(value_of(std::get<i>(next))));
      if (is_dual<N>) store_where(live, arrays_.tangent + place, change_of(std::get<i>(next)));
    });
  }

  /// A whole line at once, so that it can bypass the cache.
  ADHEX_INLINE void record(double* taped, int field, std::ptrdiff_t y) const {
    unroll<line_parts>([&](int part) {
      const std::ptrdiff_t at = strip_.offset(y, part);
      bypass_cache(taped + at, load(arrays_.state + at + field * arrays_.stride));
    });
  }

  ADHEX_INLINE void record_gates(std::ptrdiff_t y) const {
    unroll<states - 1>([&](int i) { record(tape_.gates + i * arrays_.stride, i + 1, y); });
  }

  Arrays arrays_;  ///< Stores cannot alias a copy, so it stays in registers.
  Parameters parameters_;
  Strip strip_;
  Tape tape_;
  LiveCells live_;
  const N* products_;
  const double* forcing_;
};

template <class Model, class N, class Parameters>
[[gnu::flatten]] Crossing* advance_slice(const Arrays& arrays, const Slice& slice,
                                         Crossing* crossings) {
  const Parameters parameters(arrays);
  for_each_strip(slice, [&](const Strip& strip, std::size_t run) {
    advance_elements<N>(arrays, slice, strip, {slice.lookahead, run});
    crossings = AdvancingStrip<Model, N, Parameters>(arrays, parameters, slice, strip)
                    .run({slice.lookahead, run}, crossings);
  });
  return crossings;
}

}  // namespace ADHEX_VECTORS_NAME
}  // namespace adhex::model
