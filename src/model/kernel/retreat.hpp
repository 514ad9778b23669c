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

template <class Model, class Parameters>
class RetreatingStrip {
 public:
  ADHEX_INLINE RetreatingStrip(const Arrays& arrays, const Parameters& parameters,
                               const Slice& slice, const Strip& strip)
      : arrays_(arrays),
        parameters_(parameters),
        strip_(strip),
        tape_(slice.tape),
        adjoint_reader_({arrays.adjoint}, strip, arrays.next_y),
        voltage_reader_({slice.tape.voltage}, strip, arrays.next_y),
        assembler_(slice, strip),
        live_(slice, strip) {}

  /// `next_run` is the one at the next x, whose tape is fetched meanwhile.
  ADHEX_INLINE void run(Prefetcher prefetcher, const Run& next_run) {
    const std::ptrdiff_t next_voltage = next_run.next_x;
    const std::ptrdiff_t next_gates = next_run.here;
    prefetcher.rates(arrays_);
    prefetch_row(tape_.voltage, next_voltage, strip_.rows.end);
    for (std::ptrdiff_t y = strip_.rows.begin; y < strip_.rows.end; ++y, prefetcher.next()) {
      prefetcher.vector<states>(arrays_.adjoint, arrays_.stride);
      prefetcher.tensors(arrays_.coefficients);
      prefetcher.tensors(arrays_.sensitivities);
      prefetch_row(tape_.voltage, next_voltage, y);
      unroll<states - 1>([&](int i) {
        const double* gate = tape_.gates + i * arrays_.stride;
        Parameters::rewinds ? prefetcher.field(gate) : prefetch_row(gate, next_gates, y);
      });
      const Row row{y, strip_.rates(arrays_, y), live_.bars(y)};
      for_each_part<Model>([&](int part) ADHEX_INLINE_LAMBDA { retreat(row, part); });
    }
    assembler_.finish();
  }

 private:
  static constexpr int states = Model::states.size();

  /// Returns K p.
  ADHEX_INLINE Lanes retreat_elements(std::ptrdiff_t y, int part) {
    const std::ptrdiff_t at = strip_.tensor(y, part);
    const Modes<Lanes> p = adjoint_reader_.next(y, part);
    const Tensor<Lanes> sum = Source<Lanes>{arrays_.sensitivities}.tensor(at);
    store(arrays_.sensitivities + at, subtract_sensitivity(sum, p, voltage_reader_.next(y, part)));
    return assembler_.next(fluxes(Source<Lanes>{arrays_.coefficients}.tensor(at), p), part);
  }

  // The long chain of the rewinding starts first, so that the elements' work overlaps it.
  ADHEX_INLINE void retreat(const Row& row, int part) {
    const std::ptrdiff_t at = strip_.offset(row.y, part);
    const Lanes rate = part_of(row.rates, part);
    Lanes state[states];
    unroll<states>([&](int i) { state[i] = load(i == 0 ? tape_.voltage + at : gate(at, i)); });
    if constexpr (Parameters::rewinds) rewind(at, below(part_of(row.bars, part), rate), state);
    const Lanes kp = retreat_elements(row.y, part);

    const auto now = tuple_of<states>([&](auto i) { return input<i>(state[i]); });
    const auto next = Model::step(now, parameters_.inputs(at), arrays_.dt);
    Lanes adjoint[states];
    unroll<states>([&](int i) { adjoint[i] = load(arrays_.adjoint + at + i * arrays_.stride); });
    parameters_.accumulate(at, next, adjoint);
    unroll<states>([&](auto i) {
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
  ModeReader<Lanes> adjoint_reader_;
  ModeReader<Lanes> voltage_reader_;
  Assembler<Lanes> assembler_;
  LiveCells live_;
};

template <class Model, class Parameters>
[[gnu::flatten]] void retreat_slice(const Arrays& arrays, const Slice& slice) {
  const Parameters parameters(arrays);
  for_each_strip(slice, [&](const Strip& strip, std::size_t run) {
    RetreatingStrip<Model, Parameters>(arrays, parameters, slice, strip)
        .run({slice.lookahead, run}, counterpart(slice.next_runs, run));
  });
}

}  // namespace ADHEX_VECTORS_NAME
}  // namespace adhex::model
