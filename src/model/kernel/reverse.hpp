// The transpose of advance.hpp. With p, the adjoint times each cell's rate, a step back is
//
//   p = J' p - rate K p,   sensitivities -= d (p . K v) / d coefficients
//
// where J is the cell model's Jacobian. Beyond the growing box and at empty lanes, p stays zero.
#pragma once

#include "model/kernel/cell_parameters.hpp"
#include "model/kernel/prefetch.hpp"
#include "model/kernel/strip_cells.hpp"

namespace adhex::model {
inline namespace ADHEX_VECTORS_NAME {

/// Adds to the elements' sensitivities, and leaves K p in the slice's products. `next_run` is the
/// one at the next x, whose tape is fetched meanwhile.
ADHEX_INLINE void reverse_elements(const Arrays& arrays, const Slice& slice, const Strip strip,
                                   Prefetcher prefetcher, const Run& next_run) {
  const Source<Lanes> coefficients{arrays.coefficients};
  double* const sums = arrays.sensitivities;
  const double* const taped = slice.tape.voltage;
  const std::ptrdiff_t next_voltage = next_run.next_x;
  ModeReader<Lanes> adjoint({arrays.adjoint}, strip, arrays.next_y);
  ModeReader<Lanes> voltage({taped}, strip, arrays.next_y);
  Assembler<Lanes> assembler(slice, strip);
  Lanes* products = static_cast<Lanes*>(slice.products);
  prefetch_row(taped, next_voltage, strip.rows.end);
  for (std::ptrdiff_t y = strip.rows.begin; y < strip.rows.end; ++y, prefetcher.next()) {
    prefetcher.tensors(sums);
    prefetch_row(taped, next_voltage, y);
    unroll<line_parts>([&](int part) ADHEX_INLINE_LAMBDA {
      const std::ptrdiff_t at = strip.tensor(y, part);
      const Modes<Lanes> p = adjoint.next(y, part);
      store(sums + at,
            subtract_sensitivity(Source<Lanes>{sums}.tensor(at), p, voltage.next(y, part)));
      *products++ = assembler.next(fluxes(coefficients.tensor(at), p), part);
    });
  }
  assembler.finish();
}

/// Takes the gates from after the step to before it. Each is affine in itself, so one Newton step
/// is exact.
template <class Model, class Parameters>
ADHEX_INLINE void rewind(const StripCells<Model, Lanes, Parameters>& cells,
                         const CellLanes<Lanes>& lanes, Lanes* state) {
  constexpr int states = Model::states.size();
  auto after = tuple_of<states>([&](auto i) { return input<i>(state[i]); });
  auto again = Model::step(after, cells.parameters.inputs(lanes.at), cells.arrays.dt);
  unroll<states - 1>([&](auto n) {
    constexpr int i = n + 1;
    const auto& moved = std::get<i>(again);
    static_assert((decltype(moved.partials)::all & ~(Inputs{1} << i | 1)) == 0,
                  "a rewindable gate depends only on itself and the voltage");
    const Lanes before = state[i] - (moved.value - state[i]) / derivative<i, Lanes>(moved);
    state[i] = blend(lanes.live, before, state[i]);
    store(cells.gate(i) + lanes.at, state[i]);
  });
}

template <class Model, class Parameters>
ADHEX_INLINE void reverse_lanes(const StripCells<Model, Lanes, Parameters>& cells,
                                const CellLanes<Lanes>& lanes) {
  constexpr int states = Model::states.size();
  const Arrays& arrays = cells.arrays;
  Lanes state[states];
  unroll<states>(
      [&](int i) { state[i] = load((i == 0 ? cells.tape.voltage : cells.gate(i)) + lanes.at); });
  if constexpr (Parameters::rewinds) rewind(cells, lanes, state);

  // GCC would keep a const tuple in memory.
  auto now = tuple_of<states>([&](auto i) { return input<i>(state[i]); });
  auto next = Model::step(now, cells.parameters.inputs(lanes.at), arrays.dt);
  Lanes adjoint[states];
  unroll<states>([&](int i) { adjoint[i] = load(arrays.adjoint + lanes.at + i * arrays.stride); });
  cells.parameters.accumulate(lanes.at, next, adjoint);
  unroll<states>([&](auto i) ADHEX_INLINE_LAMBDA {
    const Lanes reacted = pull_back<i>(next, adjoint);
    store(arrays.adjoint + lanes.at + i * arrays.stride,
          i == 0 ? diffuse(reacted, Lanes{}, lanes.rate, lanes.product) : reacted);
  });
}

/// `next_run` is the one at the next x, whose tape is fetched meanwhile.
template <class Model, class Parameters>
ADHEX_INLINE void reverse_cells(StripCells<Model, Lanes, Parameters> cells, Prefetcher prefetcher,
                                const Run& next_run) {
  constexpr int states = Model::states.size();
  const std::ptrdiff_t next_gates = next_run.here;
  prefetcher.rates(cells.arrays);
  for (std::ptrdiff_t y = cells.strip.rows.begin; y < cells.strip.rows.end; ++y) {
    prefetcher.vector<states>(cells.arrays.adjoint, cells.arrays.stride);
    prefetcher.tensors(cells.arrays.coefficients);
    unroll<states - 1>([&](int i) ADHEX_INLINE_LAMBDA {
      const double* gate = cells.gate(i + 1);
      Parameters::rewinds ? prefetcher.field(gate) : prefetch_row(gate, next_gates, y);
    });
    prefetcher.next();
    cells.for_each_part(
        y, [&](const CellLanes<Lanes>& lanes) ADHEX_INLINE_LAMBDA { reverse_lanes(cells, lanes); });
  }
}

template <class Model, class Parameters>
[[gnu::flatten]] void reverse_slice(const Arrays& arrays, const Slice& slice) {
  const Parameters parameters(arrays);
  for_each_strip(slice, [&](const Strip& strip, std::size_t run) {
    const Run& next_run = counterpart(slice.next_runs, run);
    reverse_elements(arrays, slice, strip, {slice.lookahead, run}, next_run);
    reverse_cells(StripCells<Model, Lanes, Parameters>::of(arrays, parameters, slice, strip),
                  {slice.lookahead, run}, next_run);
  });
}

}  // namespace ADHEX_VECTORS_NAME
}  // namespace adhex::model
