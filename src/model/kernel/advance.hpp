// The forward step on one slice, for any cell model. It works in place: a cell is finished after
// the last element that reads it. N is Lanes, or Tangent<Lanes> to take the tangent along.
//
// A strip's elements and its cells have a loop each. One loop for both runs out of registers.
#pragma once

#include "model/kernel/cell_parameters.hpp"
#include "model/kernel/prefetch.hpp"
#include "model/kernel/strip_cells.hpp"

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

/// Steps one vector's cells, and appends those that cross the threshold.
template <class Model, class N, class Parameters>
ADHEX_INLINE Crossing* advance_lanes(const StripCells<Model, N, Parameters>& cells,
                                     const CellLanes<N>& lanes, Lanes forcing,
                                     Crossing* crossings) {
  constexpr int states = Model::states.size();
  const Arrays& arrays = cells.arrays;
  const Source<N> state{arrays.state, arrays.tangent};
  auto now = tuple_of<states>([&](int i) { return state[lanes.at + i * arrays.stride]; });
  auto next = Model::step(now, cells.parameters.template at<N>(lanes.at), arrays.dt);
  const N& before = std::get<0>(now);
  N& after = std::get<0>(next);
  after = diffuse(after, N{forcing}, lanes.rate, lanes.product);
  unroll<states>([&](auto i) {
    const std::ptrdiff_t at = lanes.at + i * arrays.stride;
    store_where(lanes.live, arrays.state + at, widen<Lanes>(value_of(std::get<i>(next))));
    if (is_dual<N>) store_where(lanes.live, arrays.tangent + at, change_of(std::get<i>(next)));
  });

  const Lanes threshold = widen<Lanes>(arrays.threshold);
  const unsigned risen = rising(lanes.live, value_of(before), threshold, value_of(after));
  if (risen == 0) [[likely]]
    return crossings;
  const int z = cells.strip.pencil * pencil_width + lanes.part * lane_count;
  return append_crossings(crossings, risen, static_cast<int>(lanes.y), z, before, after);
}

/// A whole line at once, so that it can bypass the cache.
ADHEX_INLINE void record(const auto& cells, int field, std::ptrdiff_t y) {
  double* taped = field == 0 ? cells.tape.voltage : cells.gate(field);
  unroll<line_parts>([&](int part) {
    const std::ptrdiff_t at = cells.strip.offset(y, part);
    bypass_cache(taped + at, load(cells.arrays.state + at + field * cells.arrays.stride));
  });
}

template <class Model, class N, class Parameters>
ADHEX_INLINE Crossing* advance_cells(StripCells<Model, N, Parameters> cells, const double* forcing,
                                     Prefetcher prefetcher, Crossing* crossings) {
  constexpr int states = Model::states.size();
  const bool taped = cells.tape.voltage != nullptr;
  prefetcher.rates(cells.arrays);
  for (std::ptrdiff_t y = cells.strip.rows.begin; y < cells.strip.rows.end; ++y) {
    const auto record_gates = [&] { unroll<states - 1>([&](int i) { record(cells, i + 1, y); }); };
    prefetcher.vector<states>(cells.arrays.state, cells.arrays.stride);
    prefetcher.next();
    if (taped) record(cells, 0, y);
    if (taped && !Parameters::rewinds) record_gates();
    cells.for_each_part(y, [&](const CellLanes<N>& lanes) ADHEX_INLINE_LAMBDA {
      crossings = advance_lanes(cells, lanes, load(forcing), crossings);
      forcing += lane_count;
    });
    if (taped && Parameters::rewinds && (cells.tape.last || !cells.is_live(y))) record_gates();
  }
  return crossings;
}

template <class Model, class N, class Parameters>
[[gnu::flatten]] Crossing* advance_slice(const Arrays& arrays, const Slice& slice,
                                         Crossing* crossings) {
  const Parameters parameters(arrays);
  for_each_strip(slice, [&](const Strip& strip, std::size_t run) {
    advance_elements<N>(arrays, slice, strip, {slice.lookahead, run});
    const double* forcing = slice.forcing + strip.pencil * slice.forcing_stride +
                            (strip.rows.begin - slice.tile_row) * pencil_width;
    crossings =
        advance_cells(StripCells<Model, N, Parameters>::of(arrays, parameters, slice, strip),
                      forcing, {slice.lookahead, run}, crossings);
  });
  return crossings;
}

}  // namespace ADHEX_VECTORS_NAME
}  // namespace adhex::model
