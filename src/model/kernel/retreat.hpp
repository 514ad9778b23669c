// The transpose of advance.hpp. With p, the adjoint times each cell's rate, a step back is
//
//   p = J' p - rate K p,   sensitivities -= d (p . K v) / d coefficients
//
// where J is the cell model's Jacobian. Beyond the growing box and at empty lanes, p stays zero.
#pragma once

#include "model/kernel/cell_parameters.hpp"
#include "model/kernel/prefetch.hpp"

namespace adhex::model {
inline namespace ADHEX_VECTORS_NAME {

/// Adds to the elements' sensitivities, and leaves K p in the slice's products. `next_run` is the
/// one at the next x, whose tape is fetched meanwhile.
ADHEX_INLINE void retreat_elements(const Arrays& arrays, const Slice& slice, const Strip strip,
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

template <class Model, class Parameters>
class RetreatingStrip {
 public:
  ADHEX_INLINE RetreatingStrip(const Arrays& arrays, const Parameters& parameters,
                               const Slice& slice, const Strip& strip)
      : arrays_(arrays),
        parameters_(parameters),
        strip_(strip),
        tape_(slice.tape),
        live_(slice, strip),
        products_(static_cast<const Lanes*>(slice.products)) {}

  /// `next_run` is the one at the next x, whose tape is fetched meanwhile.
  ADHEX_INLINE void run(Prefetcher prefetcher, const Run& next_run) {
    const std::ptrdiff_t next_gates = next_run.here;
    prefetcher.rates(arrays_);
    for (std::ptrdiff_t y = strip_.rows.begin; y < strip_.rows.end; ++y, prefetcher.next()) {
      prefetcher.vector<states>(arrays_.adjoint, arrays_.stride);
      prefetcher.tensors(arrays_.coefficients);
      unroll<states - 1>([&](int i) {
        const double* gate = tape_.gates + i * arrays_.stride;
        Parameters::rewinds ? prefetcher.field(gate) : prefetch_row(gate, next_gates, y);
      });
      const Row row{y, strip_.rates(arrays_, y), live_.bars(y)};
      for_each_part<Model>([&](int part) ADHEX_INLINE_LAMBDA { retreat(row, part); });
    }
  }

 private:
  static constexpr int states = Model::states.size();

  ADHEX_INLINE void retreat(const Row& row, int part) {
    const std::ptrdiff_t at = strip_.offset(row.y, part);
    const Lanes rate = part_of(row.rates, part);
    Lanes state[states];
    unroll<states>([&](int i) { state[i] = load(i == 0 ? tape_.voltage + at : gate(at, i)); });
    if constexpr (Parameters::rewinds) rewind(at, below(part_of(row.bars, part), rate), state);
    const Lanes kp = *products_++;

    // GCC would keep a const tuple in memory.
    auto now = tuple_of<states>([&](auto i) { return input<i>(state[i]); });
    auto next = Model::step(now, parameters_.inputs(at), arrays_.dt);
    Lanes adjoint[states];
    unroll<states>([&](int i) { adjoint[i] = load(arrays_.adjoint + at + i * arrays_.stride); });
    parameters_.accumulate(at, next, adjoint);
    unroll<states>([&](auto i) ADHEX_INLINE_LAMBDA {
      const Lanes reacted = pull_back<i>(next, adjoint);
      store(arrays_.adjoint + at + i * arrays_.stride,
            i == 0 ? diffuse(reacted, Lanes{}, rate, kp) : reacted);
    });
  }

  /// Takes the gates from after the step to before it. Each is affine in itself, so one Newton
  /// step is exact.
  ADHEX_INLINE void rewind(std::ptrdiff_t at, LaneMask live, Lanes* state) const {
    const auto after = tuple_of<states>([&](auto i) { return input<i>(state[i]); });
    const auto again = Model::step(after, parameters_.inputs(at), arrays_.dt);
    unroll<states - 1>([&](auto n) {
      constexpr int i = n + 1;
      const auto& moved = std::get<i>(again);
      static_assert((decltype(moved.partials)::all & ~(Inputs{1} << i | 1)) == 0,
                    "a rewindable gate depends only on itself and the voltage");
      const Lanes before = state[i] - (moved.value - state[i]) / derivative<i, Lanes>(moved);
      state[i] = blend(live, before, state[i]);
      store(gate(at, i), state[i]);
    });
  }

  ADHEX_INLINE double* gate(std::ptrdiff_t at, int field) const {
    return tape_.gates + at + (field - 1) * arrays_.stride;
  }

  Arrays arrays_;  ///< Stores cannot alias a copy, so it stays in registers.
  Parameters parameters_;
  Strip strip_;
  Tape tape_;
  LiveCells live_;
  const Lanes* products_;
};

template <class Model, class Parameters>
[[gnu::flatten]] void retreat_slice(const Arrays& arrays, const Slice& slice) {
  const Parameters parameters(arrays);
  for_each_strip(slice, [&](const Strip& strip, std::size_t run) {
    retreat_elements(arrays, slice, strip, {slice.lookahead, run},
                     counterpart(slice.next_runs, run));
    RetreatingStrip<Model, Parameters>(arrays, parameters, slice, strip)
        .run({slice.lookahead, run}, counterpart(slice.next_runs, run));
  });
}

}  // namespace ADHEX_VECTORS_NAME
}  // namespace adhex::model
