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

/// K p, from the start of a row on. It also adds to the elements' sensitivities.
class ReversedElements {
 public:
  using N = Lanes;

  ADHEX_INLINE ReversedElements(const Arrays& arrays, const Slice& slice, int first)
      : products_({arrays.adjoint}, {arrays.coefficients}, slice, first),
        voltage_({slice.tape.voltage}, slice.taped[first]),
        taped_(slice.taped),
        tape_(slice.tape),
        sums_(arrays.sensitivities + slice.start * tensor_lines) {}

  ADHEX_INLINE Lanes next(std::ptrdiff_t i, int part) {
    return products_.next(
        i, part, [&](const Modes<Lanes>& p, LaneMask conducts) ADHEX_INLINE_LAMBDA {
          double* record = sums_ + products_.record(i) + part * lane_count;
          store(record,
                subtract_sensitivity(Source<Lanes>{record}.tensor(0), p,
                                     voltage_.next(taped_[i], taped_[i + 1], part, conducts)));
        });
  }

  ADHEX_INLINE void fetch(std::ptrdiff_t i) const {
    products_.fetch(i);
    products_.fetch_tensor(sums_, i);
    const double* line = tape_.voltage + i * line_width;
    prefetch(line, 2 * lines_ahead * line_bytes);
    prefetch(line, 2 * lines_ahead * line_bytes + tape_.next_x * 8);
    prefetch_later(line, tape_.after_next_x);
  }

 private:
  Products<Lanes> products_;
  ModeReader<Lanes> voltage_;
  const Corners* taped_;
  Tape tape_;
  double* sums_;
};

/// The cells of a slice's live lines. It holds copies, which no store can alias, so that they stay
/// in registers.
template <class Model, class Parameters>
class ReversedCells {
 public:
  ADHEX_INLINE ReversedCells(const Arrays& arrays, const Slice& slice)
      : arrays_(arrays), slice_(slice), parameters_(arrays), prefetcher_(slice.lookahead) {}

  ADHEX_INLINE void reverse(std::ptrdiff_t i, const auto& product) {
    const Line& line = slice_.lines[i];
    fetch(i);
    const unsigned live = line.cells & slice_.live_lanes[line.z / line_width];
    for_each_part<Model>([&](int part) ADHEX_INLINE_LAMBDA {
      const int lane = part * lane_count;
      const std::ptrdiff_t at = slice_.start + line.at.here + lane;
      const Lanes kp = product(part);
      Lanes reacted{};
      if (is_small<Model> || live != 0)
        reacted = react(at, i * line_width + lane, part_of(live, part));
      store(arrays_.adjoint + at,
            diffuse(reacted, Lanes{}, load(arrays_.distinct_rates + line.rates + lane), kp));
    });
  }

 private:
  static constexpr int states = Model::states.size();

  /// The taped values of a state other than the voltage.
  ADHEX_INLINE double* gate(int field) const {
    return slice_.tape.gates + (field - 1) * slice_.tape.stride;
  }

  ADHEX_INLINE void fetch(std::ptrdiff_t i) {
    const double* soon = arrays_.adjoint + slice_.start + slice_.lines[i + lines_ahead].at.here;
    for (int field = 1; field < states; ++field) {
      const double* taped = gate(field) + i * line_width;
      if (!Parameters::rewinds) prefetch_later(taped, slice_.tape.next_x);
      if (!is_small<Model>) continue;
      prefetch(soon + field * arrays_.stride, 0);
      prefetch(taped, lines_ahead * line_bytes);
    }
    if (!prefetcher_.due()) return;
    prefetcher_.vector<states>(arrays_.adjoint, arrays_.stride);
    prefetcher_.tensors(arrays_.coefficients, tensor_lines);
    prefetcher_.tensors(arrays_.sensitivities, tensor_lines);
    for (int field = 1; Parameters::rewinds && field < states; ++field)
      prefetcher_.taped(gate(field));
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
  Prefetcher prefetcher_;
};

/// The adjoint of a line that is not live was zero, so it is only what its neighbours give it.
ADHEX_INLINE void reverse_rim(const Arrays& arrays, const Slice& slice, std::ptrdiff_t i,
                              const auto& product) {
  const Line& line = slice.lines[i];
  unroll<line_parts>([&](int part) ADHEX_INLINE_LAMBDA {
    const Lanes rate = load(arrays.distinct_rates + line.rates + part * lane_count);
    store(arrays.adjoint + slice.start + line.at.here + part * lane_count,
          diffuse(Lanes{}, Lanes{}, rate, product(part)));
  });
}

[[gnu::flatten, gnu::noinline]] inline void reverse_low_rim(const Arrays& arrays,
                                                            const Slice& slice) {
  for_each_line<true>(ReversedElements(arrays, slice, slice.visited.begin),
                      {slice.visited.begin, slice.live.begin},
                      [&](std::ptrdiff_t i, const auto& product)
                          ADHEX_INLINE_LAMBDA { reverse_rim(arrays, slice, i, product); });
}

ADHEX_INLINE void reverse_high_rim(const Arrays& arrays, const Slice& slice) {
  Assembler<Lanes> assembler(slice);
  for (std::ptrdiff_t i = slice.live.end; i < slice.visited.end; ++i) {
    reverse_rim(arrays, slice, i, [&](int part) ADHEX_INLINE_LAMBDA {
      return assembler.next(slice.lines[i], part, Modes<Lanes>{});
    });
  }
}

template <class Model, class Parameters>
[[gnu::flatten]] void reverse_slice(const Arrays& arrays, const Slice& slice) {
  reverse_low_rim(arrays, slice);
  ReversedCells<Model, Parameters> cells(arrays, slice);
  for_each_line<fuses<Model>>(ReversedElements(arrays, slice, slice.live.begin), slice.live,
                              [&](std::ptrdiff_t i, const auto& product)
                                  ADHEX_INLINE_LAMBDA { cells.reverse(i, product); });
  reverse_high_rim(arrays, slice);
}

}  // namespace ADHEX_VECTORS_NAME
}  // namespace adhex::model
