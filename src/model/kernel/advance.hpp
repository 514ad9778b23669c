// The forward step on one slice, for any cell model. It works in place: a cell is finished after
// the last element that reads it. N is Lanes, or Tangent<Lanes> to take the tangent along.
#pragma once

#include "model/kernel/cell_parameters.hpp"
#include "model/kernel/products.hpp"

namespace adhex::model {
inline namespace ADHEX_VECTORS_NAME {

template <class N>
Crossing* append_crossings(Crossing* end, unsigned lanes, std::uint32_t place, const N& before,
                           const N& after) {
  for (; lanes != 0; lanes &= lanes - 1) {
    const int lane = std::countr_zero(lanes);
    *end++ = {place + lane, value_of(before)[lane], value_of(after)[lane], change_of(before)[lane],
              change_of(after)[lane]};
  }
  return end;
}

/// A whole line at once, so that it can bypass the cache. A lane that sleeps may hold NaN.
ADHEX_INLINE void record(double* taped, const double* line, unsigned lanes = 0xff) {
  unroll<line_parts>([&](int part) {
    const int first = part * lane_count;
    bypass_cache(taped + first, only(part_of(lanes, part), load(line + first)));
  });
}

ADHEX_INLINE void record_voltage(const Arrays& arrays, const Slice& slice, Range lines) {
  if (slice.tape.voltage == nullptr) return;
  for (std::ptrdiff_t i = lines.begin; i < lines.end; ++i) {
    record(slice.tape.voltage + i * line_width, arrays.state + slice.start + slice.lines[i].at.here,
           slice.lines[i].cells);
  }
}

/// The cells of a slice's live lines. It holds copies, which no store can alias, so that they stay
/// in registers.
template <class Model, class N, class Parameters>
class AdvancedCells {
 public:
  ADHEX_INLINE AdvancedCells(const Arrays& arrays, const Slice& slice, Crossing* crossings)
      : arrays_(arrays), slice_(slice), parameters_(arrays), crossings_(crossings) {}

  ADHEX_INLINE void advance(std::ptrdiff_t i, const N* products) {
    const Line& line = slice_.lines[i];
    const std::ptrdiff_t at = slice_.start + line.at.here;
    const bool taped = slice_.tape.voltage != nullptr;
    fetch(i);
    if (taped) record(slice_.tape.voltage + i * line_width, arrays_.state + at, line.cells);
    if (taped && !Parameters::rewinds) record_gates(i, at);
    const unsigned live = line.cells & slice_.live_lanes[line.z / line_width];
    for_each_part<Model>([&](int part) ADHEX_INLINE_LAMBDA {
      if (is_small<Model> || live != 0)
        advance_part(line, at, part, part_of(live, part), products[part]);
    });
    if (taped && Parameters::rewinds && !slice_.live_next.contains(static_cast<int>(i)))
      record_gates(i, at);
  }

  Crossing* crossings() const { return crossings_; }

 private:
  static constexpr int states = Model::states.size();

  ADHEX_INLINE void fetch(std::ptrdiff_t i) const {
    constexpr int ahead = states_ahead<Model>;
    const double* soon = arrays_.state + slice_.start + slice_.lines[i + ahead].at.here;
    for (int field = 1; field < states; ++field) prefetch(soon + field * arrays_.stride, 0);
  }

  ADHEX_INLINE void record_gates(std::ptrdiff_t i, std::ptrdiff_t at) const {
    unroll<states - 1>([&](int gate) {
      record(slice_.tape.gates + gate * slice_.tape.stride + i * line_width,
             arrays_.state + at + (gate + 1) * arrays_.stride);
    });
  }

  ADHEX_INLINE void advance_part(const Line& line, std::ptrdiff_t at, int part, LaneMask live,
                                 const N& product) {
    const int lane = part * lane_count;
    at += lane;
    const Source<N> state{arrays_.state, arrays_.tangent};
    auto now = tuple_of<states>([&](int i) { return held(state[at + i * arrays_.stride]); });
    auto next = Model::step(now, parameters_.template at<N>(at), arrays_.dt);
    const N& before = std::get<0>(now);
    N& after = std::get<0>(next);
    N forcing{Lanes{}};
    if (slice_.forcing != nullptr) [[unlikely]] {
      const Source<N> forced{slice_.forcing, is_dual<N> ? slice_.forcing + slice_.places : nullptr};
      forcing = forced[line.place - slice_.first_place + lane];
    }
    after = diffuse(after, forcing, load(arrays_.distinct_rates + line.rates + lane), product);
    unroll<states>([&](auto i) {
      const std::ptrdiff_t to = at + i * arrays_.stride;
      store_where(live, arrays_.state + to, widen<Lanes>(value_of(std::get<i>(next))));
      if (is_dual<N>) store_where(live, arrays_.tangent + to, change_of(std::get<i>(next)));
    });

    const unsigned risen =
        rising(live, value_of(before), widen<Lanes>(arrays_.threshold), value_of(after));
    if (risen != 0) [[unlikely]]
      crossings_ = append_crossings(crossings_, risen, line.place + lane, before, after);
  }

  Arrays arrays_;
  Slice slice_;
  Parameters parameters_;
  Crossing* crossings_;
};

template <class Model, class N, class Parameters>
[[gnu::flatten]] Crossing* advance_slice(const Arrays& arrays, const Slice& slice,
                                         Crossing* crossings) {
  // The lines below the live ones only leave their carries.
  const Range low{slice.visited.begin, slice.live.begin};
  record_voltage(arrays, slice, low);
  record_voltage(arrays, slice, {slice.live.end, slice.visited.end});
  Progress<N> progress{Prefetcher(slice.lookahead)};
  for_each_product<N, false>(arrays, slice, low, progress, [](std::ptrdiff_t, const N*) {});
  AdvancedCells<Model, N, Parameters> cells(arrays, slice, crossings);
  const auto finish = [&](std::ptrdiff_t i, const N* products)
                          ADHEX_INLINE_LAMBDA { cells.advance(i, products); };
  if constexpr (line_parts == 1 && is_small<Model> &&
                std::same_as<Parameters, UniformParameters<Model>>) {
    with_form(arrays.form, [&](auto form) ADHEX_INLINE_LAMBDA {
      multiply<N, form, false>(arrays, slice, slice.live, progress, finish);
    });
  } else {
    for_each_product<N, false>(arrays, slice, slice.live, progress, finish);
  }
  return cells.crossings();
}

}  // namespace ADHEX_VECTORS_NAME
}  // namespace adhex::model
