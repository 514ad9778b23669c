// The forward step and its transpose on one slice, for any cell model. Both work in place: a cell
// is finished by the last element that reads it.
#pragma once

#include <limits>

#include "model/cell_model.hpp"
#include "model/kernel/prefetch.hpp"

namespace adhex::model {
inline namespace ADHEX_VECTORS_NAME {

/// The cell model's parameters as doubles, so that their terms leave the loop.
template <class Model>
class UniformParameters {
 public:
  explicit UniformParameters(const Arrays& arrays)
      : values_(tuple_of<Model::parameters.size()>(
            [&](auto i) { return arrays.parameters[i].value.values[0]; })) {}

  template <class N>
  const auto& at(std::ptrdiff_t /*offset*/) const {
    return values_;
  }
  const auto& inputs(std::ptrdiff_t /*offset*/) const { return values_; }
  void accumulate(std::ptrdiff_t /*offset*/, const auto& /*next*/, const Lanes* /*adjoint*/) const {
  }

 private:
  decltype(tuple_of<Model::parameters.size()>([](auto) { return 0.0; })) values_;
};

/// The cell model's parameters where any is a field or is differentiated.
template <class Model>
class VaryingParameters {
 public:
  explicit VaryingParameters(const Arrays& arrays) : arrays_(arrays.parameters) {}

  template <class N>
  auto at(std::ptrdiff_t offset) const {
    return tuple_of<count>([&](auto i) -> N {
      if constexpr (is_dual<N>) {
        return {read(arrays_[i].value, offset), {{read(arrays_[i].change, offset)}}};
      } else {
        return read(arrays_[i].value, offset);
      }
    });
  }

  auto inputs(std::ptrdiff_t offset) const {
    return tuple_of<count>(
        [&](auto i) { return input<first + i>(read(arrays_[i].value, offset)); });
  }

  void accumulate(std::ptrdiff_t offset, const auto& next, const Lanes* adjoint) const {
    unroll<count>([&](auto i) {
      if (double* sum = arrays_[i].sensitivity) {
        store(sum + offset, load(sum + offset) + pull_back<first + i>(next, adjoint));
      }
    });
  }

 private:
  static constexpr int first = Model::states.size();
  static constexpr int count = Model::parameters.size();
  static_assert(first + count <= 64, "a cell model has at most 64 states and parameters in all");

  static Lanes read(CellValues from, std::ptrdiff_t offset) {
    return load(from.values + (offset & from.mask));
  }

  const CellParameterArrays* arrays_;
};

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

/// N is Lanes, or Tangent<Lanes> to take the tangent along.
template <class Model, class N>
Crossing* advance_strip(const Arrays arrays, const auto& parameters, const Slice& slice,
                        const Strip& strip, Prefetcher prefetcher, Crossing* crossings) {
  constexpr int states = Model::states.size();
  const Source<N> state{arrays.state, arrays.tangent};
  const Source<N> coefficients{arrays.coefficients, arrays.coefficient_changes};
  ModeReader<N> reader(state, strip, arrays.next_y);
  Assembler<N> assembler(slice, strip);

  const int z = strip.number * lane_count;
  const std::array bars{widen<Lanes>(std::numeric_limits<double>::infinity()),
                        load(slice.bars + z)};
  const Range live_rows = slice.live_rows;
  const double* forcing = slice.forcing + z / pencil_width * slice.forcing_stride + strip.lane;
  const std::ptrdiff_t first_forced = std::ptrdiff_t{slice.tile_row} * pencil_width;
  double* const tape = slice.tape;

  for (int y = strip.rows.begin; y < strip.rows.end; ++y, prefetcher.next()) {
    prefetcher.fields<states>(arrays.state, arrays.stride);
    prefetcher.records(arrays.coefficients, coefficient_lines);
    const std::ptrdiff_t row = std::ptrdiff_t{y} * pencil_width;
    const auto place = [&](int field) { return strip.here + row + field * arrays.stride; };
    const std::ptrdiff_t record = strip.record(y, coefficient_lines);

    const auto now = tuple_of<states>([&](int i) { return state[place(i)]; });
    if (tape != nullptr) {
      unroll<states>([&](auto i) { stream(tape + place(i), value_of(std::get<i>(now))); });
    }
    const N kv = assembler.next(fluxes(coefficients.tensor(record), reader.next(row)));
    const Lanes rate = load(arrays.coefficients + record + tensor_lines * pencil_width);
    auto next = Model::step(now, parameters.template at<N>(place(0)), arrays.dt);
    N& v = std::get<0>(next);
    v = diffuse(v, N{load(forcing + (row - first_forced))}, rate, kv);

    const LaneMask live = below(bars[live_rows.contains(y)], rate);
    unroll<states>([&](auto i) {
      store_where(live, arrays.state + place(i), widen<Lanes>(value_of(std::get<i>(next))));
      if (is_dual<N>) store_where(live, arrays.tangent + place(i), change_of(std::get<i>(next)));
    });
    const N& before = std::get<0>(now);
    if (const unsigned lanes = rising(live, value_of(before), widen<Lanes>(arrays.threshold),
                                      value_of(v))) [[unlikely]] {
      crossings = append_crossings(crossings, lanes, y, z, before, v);
    }
  }
  assembler.finish();
  return crossings;
}

/// The adjoint is zero outside the growing box and at empty lanes, and stays so without a mask.
template <class Model>
void retreat_strip(const Arrays arrays, const auto& parameters, const Slice& slice,
                   const Strip& strip, Prefetcher prefetcher, const Run& next_run) {
  constexpr int states = Model::states.size();
  const Source<Lanes> tape{slice.tape};
  const Source<Lanes> coefficients{arrays.coefficients};
  const Source<Lanes> sensitivities{arrays.sensitivities};
  ModeReader<Lanes> adjoint_reader({arrays.adjoint}, strip, arrays.next_y);
  ModeReader<Lanes> voltage_reader(tape, strip, arrays.next_y);
  Assembler<Lanes> assembler(slice, strip);
  const std::ptrdiff_t next_voltage = next_run.next_x + arrays.next_y;
  const std::ptrdiff_t next_others = next_run.here;

  for (int y = strip.rows.begin; y < strip.rows.end; ++y, prefetcher.next()) {
    prefetcher.fields<states>(arrays.adjoint, arrays.stride);
    prefetcher.records(arrays.coefficients, coefficient_lines);
    prefetcher.records(arrays.sensitivities, tensor_lines);
    const std::ptrdiff_t row = std::ptrdiff_t{y} * pencil_width;
    unroll<states>([&](int i) {
      const std::ptrdiff_t ahead = i == 0 ? next_voltage : next_others + i * arrays.stride;
      prefetch(tape.values, (ahead + row) * std::ptrdiff_t{sizeof(double)});
    });
    const auto place = [&](int field) { return strip.here + row + field * arrays.stride; };
    const std::ptrdiff_t record = strip.record(y, coefficient_lines);
    const std::ptrdiff_t sum = strip.record(y, tensor_lines);

    const Modes<Lanes> p = adjoint_reader.next(row);
    store(arrays.sensitivities + sum,
          subtract_sensitivity(sensitivities.tensor(sum), p, voltage_reader.next(row)));
    const Lanes kp = assembler.next(fluxes(coefficients.tensor(record), p));
    const Lanes rate = coefficients[record + tensor_lines * pencil_width];

    const auto now = tuple_of<states>([&](auto i) { return input<i>(tape[place(i)]); });
    const auto next = Model::step(now, parameters.inputs(place(0)), arrays.dt);
    Lanes adjoint[states];
    unroll<states>([&](int i) { adjoint[i] = load(arrays.adjoint + place(i)); });
    parameters.accumulate(place(0), next, adjoint);
    unroll<states>([&](auto i) {
      const Lanes reacted = pull_back<i>(next, adjoint);
      store(arrays.adjoint + place(i), i == 0 ? diffuse(reacted, Lanes{}, rate, kp) : reacted);
    });
  }
  assembler.finish();
}

template <class Model, class N, class Parameters>
[[gnu::flatten]] Crossing* advance_slice(const Arrays& arrays, const Slice& slice,
                                         Crossing* crossings) {
  const Arrays copy = arrays;  // Stores cannot alias a copy, so it stays in registers.
  const Parameters parameters(arrays);
  for_each_strip(slice, [&](const Strip& strip, std::size_t run) {
    crossings =
        advance_strip<Model, N>(copy, parameters, slice, strip, {slice.lookahead, run}, crossings);
  });
  return crossings;
}

template <class Model, class Parameters>
[[gnu::flatten]] void retreat_slice(const Arrays& arrays, const Slice& slice) {
  const Arrays copy = arrays;
  const Parameters parameters(arrays);
  for_each_strip(slice, [&](const Strip& strip, std::size_t run) {
    retreat_strip<Model>(copy, parameters, slice, strip, {slice.lookahead, run},
                         counterpart(slice.next_runs, run));
  });
}

template <class Model>
inline constexpr Kernels compiled_kernels{
    advance_slice<Model, Lanes, UniformParameters<Model>>,
    retreat_slice<Model, UniformParameters<Model>>,
    advance_slice<Model, Lanes, VaryingParameters<Model>>,
    retreat_slice<Model, VaryingParameters<Model>>,
    advance_slice<Model, Tangent<Lanes>, VaryingParameters<Model>>};

}  // namespace ADHEX_VECTORS_NAME
}  // namespace adhex::model
