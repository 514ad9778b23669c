// The transpose of advance.hpp. With p, the adjoint times each cell's rate, a step back is
//
//   p = J' p - rate K p,   sensitivities -= d (p . K v) / d coefficients
//
// where J is the cell model's Jacobian. Beyond the growing box and at empty lanes, p stays zero.
#pragma once

#include "model/kernel/cell_parameters.hpp"
#include "model/kernel/products.hpp"

namespace adhex::model {
inline namespace ADHEX_VECTORS_NAME {

/// The cells of a slice's live lines. It holds copies, which no store can alias, so that they stay
/// in registers.
template <class Model, class Parameters>
class ReversedCells {
 public:
  ADHEX_INLINE ReversedCells(const Arrays& arrays, const Slice& slice)
      : arrays_(arrays), slice_(slice), parameters_(arrays) {}

  ADHEX_INLINE void reverse(std::ptrdiff_t i, const Lanes* products) {
    const Line& line = slice_.lines[i];
    fetch(i);
    const unsigned live = line.cells & slice_.live_lanes[line.z / line_width];
    for_each_part<Model>([&](int part) ADHEX_INLINE_LAMBDA {
      const int lane = part * lane_count;
      const std::ptrdiff_t at = slice_.start + line.at.here + lane;
      Lanes reacted{};
      if (is_small<Model> || live != 0)
        reacted = react(at, i * line_width + lane, part_of(live, part));
      store(arrays_.adjoint + at,
            diffuse(reacted, Lanes{}, load(arrays_.distinct_rates + line.rates + lane),
                    products[part]));
    });
  }

 private:
  static constexpr int states = Model::states.size();

  /// The taped values of a state other than the voltage.
  ADHEX_INLINE double* gate(int field) const {
    return slice_.tape.gates + (field - 1) * slice_.tape.stride;
  }

  ADHEX_INLINE void fetch(std::ptrdiff_t i) const {
    constexpr int ahead = states_ahead<Model>;
    const double* soon = arrays_.adjoint + slice_.start + slice_.lines[i + ahead].at.here;
    for (int field = 1; field < states; ++field) {
      const double* taped = gate(field) + i * line_width;
      if (!Parameters::rewinds) prefetch_later(taped, slice_.tape.next_x);
      prefetch(soon + field * arrays_.stride, 0);
      prefetch(taped, ahead * line_bytes);
    }
  }

  /// Takes the gates from after the step to before it. Each is affine in itself, so one Newton step
  /// is exact.
  ADHEX_INLINE void rewind(std::ptrdiff_t at, std::ptrdiff_t taped, LaneMask live,
                           Lanes* state) const {
    auto after = tuple_of<states>([&](auto i) { return input<i>(state[i]); });
    auto again = Model::step(after, parameters_.inputs(at), arrays_.dt);
    unroll<states - 1>([&](auto n) {
      constexpr int i = n + 1;
      const auto& moved = std::get<i>(again);
      static_assert((decltype(moved.partials)::all & ~(Inputs{1} << i | 1)) == 0,
                    "a rewindable gate depends only on itself and the voltage");
      const Lanes before = state[i] - (moved.value - state[i]) / derivative<i, Lanes>(moved);
      state[i] = blend(live, before, state[i]);
      store(gate(i) + taped, state[i]);
    });
  }

  /// Takes the gates' adjoints a step back, and returns the voltage's part of J' p.
  ADHEX_INLINE Lanes react(std::ptrdiff_t at, std::ptrdiff_t taped, LaneMask live) const {
    Lanes state[states];
    unroll<states>(
        [&](int i) { state[i] = held(load((i == 0 ? slice_.tape.voltage : gate(i)) + taped)); });
    if constexpr (Parameters::rewinds) rewind(at, taped, live, state);

    // GCC would keep a const tuple in memory.
    auto now = tuple_of<states>([&](auto i) { return input<i>(state[i]); });
    auto next = Model::step(now, parameters_.inputs(at), arrays_.dt);
    Lanes adjoint[states];
    unroll<states>([&](int i) { adjoint[i] = load(arrays_.adjoint + at + i * arrays_.stride); });
    parameters_.accumulate(at, live, next, adjoint);
    unroll<states - 1>([&](auto n) ADHEX_INLINE_LAMBDA {
      constexpr int i = n + 1;
      store(arrays_.adjoint + at + i * arrays_.stride, only(live, pull_back<i>(next, adjoint)));
    });
    return only(live, pull_back<0>(next, adjoint));
  }

  Arrays arrays_;
  Slice slice_;
  Parameters parameters_;
};

/// The adjoint of a line that is not live was zero, so it is only what its neighbours give it.
ADHEX_INLINE void reverse_rim(const Arrays& arrays, const Slice& slice, std::ptrdiff_t i,
                              const Lanes* products) {
  const Line& line = slice.lines[i];
  unroll<line_parts>([&](int part) ADHEX_INLINE_LAMBDA {
    const Lanes rate = load(arrays.distinct_rates + line.rates + part * lane_count);
    store(arrays.adjoint + slice.start + line.at.here + part * lane_count,
          diffuse(Lanes{}, Lanes{}, rate, products[part]));
  });
}

/// The elements above the live lines have no adjoint at any corner, and so no fluxes.
template <Form form>
ADHEX_INLINE void reverse_high_rim(const Arrays& arrays, const Slice& slice) {
  Assembler<Lanes, form> assembler(slice, Face<Lanes>{});
  for (std::ptrdiff_t i = slice.live.end; i < slice.visited.end; ++i) {
    Lanes products[line_parts];
    unroll<line_parts>([&](int part) {
      products[part] = assembler.next(slice.lines[i], part, Modes<OrZero<Lanes>>{});
    });
    reverse_rim(arrays, slice, i, products);
  }
}

template <class Model, class Parameters>
[[gnu::flatten]] void reverse_slice(const Arrays& arrays, const Slice& slice) {
  Progress<Lanes> progress{Prefetcher(slice.lookahead)};
  for_each_product<Lanes, true>(arrays, slice, {slice.visited.begin, slice.live.begin}, progress,
                                [&](std::ptrdiff_t i, const Lanes* products) ADHEX_INLINE_LAMBDA {
                                  reverse_rim(arrays, slice, i, products);
                                });
  ReversedCells<Model, Parameters> cells(arrays, slice);
  for_each_product<Lanes, true>(arrays, slice, slice.live, progress,
                                [&](std::ptrdiff_t i, const Lanes* products)
                                    ADHEX_INLINE_LAMBDA { cells.reverse(i, products); });
  arrays.form == Form::sheet ? reverse_high_rim<Form::sheet>(arrays, slice)
                             : reverse_high_rim<Form::solid>(arrays, slice);
}

}  // namespace ADHEX_VECTORS_NAME
}  // namespace adhex::model
