// The forward step on one slice, for any cell model. It may work in place: a cell is finished
// after the last element that reads it. N is Lanes, or Tangent<Lanes> to take the tangent along.
#pragma once

#include "model/kernel/batches.hpp"
#include "model/kernel/cell_parameters.hpp"
#include "model/kernel/products.hpp"
#include "model/kernel/switch.hpp"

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

/// As VoltageGrain::rounded().
template <class N>
ADHEX_INLINE void round_to_grain(N& voltage, const VoltageGrain& grain) {
  if constexpr (is_dual<N>) {
    round_to_grain(voltage.value, grain);
  } else {
    const Lanes shift = blend(below(voltage, widen<Lanes>(grain.plateau)),
                              widen<Lanes>(grain.shift), widen<Lanes>(grain.plateau_shift));
    voltage = (voltage + shift) - shift;
    voltage = blend(below(larger(voltage, -voltage), widen<Lanes>(grain.cut)), Lanes{}, voltage);
  }
}

/// The cells of a slice's live lines. It holds copies, which no store can alias, so that they stay
/// in registers.
template <class Model, class N, class Parameters>
class AdvancedCells {
 public:
  ADHEX_INLINE AdvancedCells(const Arrays& arrays, const Slice& slice, Crossing* crossings)
      : arrays_(arrays),
        slice_(slice),
        parameters_(arrays),
        switch_(parameters_, arrays.near.low, arrays.near.high),
        state_(slice.before.voltage, slice.before.stride),
        to_after_((slice.after - slice.before.voltage) * std::ptrdiff_t{sizeof(double)}),
        taped_(moved(slice.taped, slice.live.begin * line_bytes)),
        crossings_(crossings) {}

  /// For each live line in turn.
  ADHEX_INLINE void advance(const Line& listed, const N* inflows, bool taped) {
    for (int field = 1; field < states; ++field)
      prefetch(state_[field] + (&listed)[states_ahead<Model>].at.here, 0);
    const Line line = listed;
    if (taped) record_voltage(line);
    const std::uint8_t live = line.cells & slice_.live_lanes[line.z];
    advance_line(line, live, inflows);
  }

  /// Returns the end of the crossings.
  ADHEX_INLINE Crossing* finish() const {
    changes_.add_to(slice_.parities->vector);
    recorded_.add_to(slice_.parities->tape);
    if constexpr (is_dual<N>) of_tangent_.add_to(slice_.parities->tangent);
    return crossings_;
  }

 private:
  static constexpr int states = Model::states.size();
  static constexpr int parts = joint_parts<Model>;

  /// A whole line at once, so that it can bypass the cache.
  ADHEX_INLINE void record_voltage(const Line& line) {
    unroll<line_parts>([&](int part) ADHEX_INLINE_LAMBDA {
      const Lanes values = held(load(state_[0] + line.at.here + part * lane_count));
      recorded_.add(values);
      bypass_cache(taped_ + part * lane_count, values);
    });
    taped_ += line_width;
  }

  ADHEX_INLINE void advance_line(const Line& line, std::uint8_t live, const N* inflows) {
    for (int first = 0; first < line_parts; first += parts) {
      const auto at = [&](int part) {
        return std::ptrdiff_t{line.at.here} + (first + part) * lane_count;
      };
      if (is_skipped<Model>(live, first)) {
        store(moved(state_[0] + at(0), to_after_), load(state_[0] + at(0)));
        continue;
      }
      LaneMask lanes[parts];
      N before[parts];
      Lanes voltages[parts];
      unroll<parts>([&](int part) ADHEX_INLINE_LAMBDA {
        lanes[part] = lanes_of(live, first + part);
        before[part] = read(0, at(part));
        voltages[part] = value_of(before[part]);
      });
      switch_.settle(lanes, voltages, [&](auto... settled) ADHEX_INLINE_LAMBDA {
        N after[parts];
        Lanes highest[parts];
        unroll<parts>([&](int part) ADHEX_INLINE_LAMBDA {
          after[part] = advance_part(at(part), lanes[part], before[part], inflows[first + part],
                                     double{settled}...);
          highest[part] = value_of(after[part]);
          // A switch that is off shows that `before` is lower.
          if (sizeof...(settled) == 0) highest[part] = larger(voltages[part], highest[part]);
        });
        if ((settled || ...)) return;  // It is already above the threshold.
        if (surely_below(lanes, highest, arrays_.near.low)) [[likely]]
          return;
        unroll<parts>([&](int part) ADHEX_INLINE_LAMBDA {
          note_crossings(line.place + (first + part) * lane_count, lanes[part], before[part],
                         after[part]);
        });
      });
    }
  }

  ADHEX_INLINE void note_crossings(std::uint32_t place, LaneMask lanes, const N& before,
                                   const N& after) {
    const LaneMask under = lanes & below(value_of(before), widen<Lanes>(arrays_.near.high));
    const unsigned found = reaching(under, value_of(after), widen<Lanes>(arrays_.threshold)) |
                           reaching(under, value_of(before), widen<Lanes>(arrays_.near.low));
    crossings_ = append_crossings(crossings_, found, place, before, after);
  }

  ADHEX_INLINE double* changes(int field) const {
    return is_dual<N> ? arrays_.tangent + slice_.start + field * arrays_.stride : nullptr;
  }

  ADHEX_INLINE N read(int field, std::ptrdiff_t at) const {
    return held(Source<N>{state_[field], changes(field)}[at]);
  }

  /// Returns the voltage after the step.
  ADHEX_INLINE N advance_part(std::ptrdiff_t at, LaneMask live, const N& voltage, const N& inflow,
                              auto... settled) {
    auto now = tuple_of<states>([&](int i) { return i == 0 ? voltage : read(i, at); });
    auto next =
        Model::step(now, parameters_.template at<N>(slice_.start + at), arrays_.dt, settled...);
    std::get<0>(next) = std::get<0>(next) + inflow;
    if (slice_.grain != nullptr) round_to_grain(std::get<0>(next), *slice_.grain);
    unroll<states>([&](auto i) {
      changes_.replace_where(live, moved(state_[i] + at, to_after_), value_of(std::get<i>(now)),
                             widen<Lanes>(value_of(std::get<i>(next))));
      if constexpr (is_dual<N>) {
        of_tangent_.replace_where(live, changes(i) + at, change_of(std::get<i>(now)),
                                  change_of(std::get<i>(next)));
      }
    });
    return std::get<0>(next);
  }

  Arrays arrays_;
  Slice slice_;
  Parameters parameters_;
  Switch<Model, Parameters> switch_;
  States<Model> state_;
  std::ptrdiff_t to_after_;  ///< In bytes.
  double* taped_;
  Crossing* crossings_;
  LaneParity changes_;
  LaneParity recorded_;
  LaneParity of_tangent_;
};

/// Calls visit(the form as a constant).
ADHEX_INLINE void with_form(Form form, const auto& visit) {
  if (form == Form::sheet) return visit(std::integral_constant<Form, Form::sheet>{});
  if (form == Form::planar) return visit(std::integral_constant<Form, Form::planar>{});
  visit(std::integral_constant<Form, Form::solid>{});
}

/// The live lines of a slice that no stimulus reaches. Each case is a function of its own, so that
/// its loop tests nothing and has the registers to itself.
template <class Model, Form form, bool taped>
[[gnu::flatten, gnu::noinline]] Crossing* advance_in_one_loop(const Arrays& arrays,
                                                              const Slice& slice,
                                                              Progress& progress,
                                                              Crossing* crossings) {
  if (slice.live.size() == 0) return crossings;
  AdvancedCells<Model, Lanes, UniformParameters<Model>> cells(arrays, slice, crossings);
  conduct<Lanes, form, false, false>(
      arrays, slice, slice.live, progress,
      [&](const Line& line, const Lanes* inflows)
          ADHEX_INLINE_LAMBDA { cells.advance(line, inflows, taped); });
  return cells.finish();
}

template <class Model, class N, class Parameters>
[[gnu::flatten]] Crossing* advance_slice(const Arrays& arrays, const Slice& slice,
                                         Crossing* crossings) {
  // The lines below the live ones only leave their carries.
  const Range low{slice.visited.begin, slice.live.begin};
  const bool taped = slice.taped != nullptr;
  Progress progress = fetching_ahead(arrays, slice);
  const bool whole = slice.portion == Portion::whole;
  const InflowKernels& kernels = arrays.inflows;
  const InflowKernel kernel = is_dual<N> ? kernels.tangent
                              : whole    ? kernels.forward
                                         : kernels.at_seam;
  for_each_inflow<Model, N>(kernel, arrays, slice, low, progress, [](const Line&, const N*) {});

  // Only here are there enough registers for the elements and the cells in one loop.
  if constexpr (is_small<Model> && std::same_as<Parameters, UniformParameters<Model>>) {
    if (whole && slice.forcing == nullptr) {
      with_form(arrays.form, [&](auto form) ADHEX_INLINE_LAMBDA {
        crossings =
            (taped ? advance_in_one_loop<Model, form, true>
                   : advance_in_one_loop<Model, form, false>)(arrays, slice, progress, crossings);
      });
      return crossings;
    }
  }
  AdvancedCells<Model, N, Parameters> cells(arrays, slice, crossings);
  in_pieces<group_lines<Model>>(slice.live, [&](Range group) ADHEX_INLINE_LAMBDA {
    take_inflows<Model, N>(kernel, arrays, slice, group, progress,
                           [&](const Line& line, const N* inflows)
                               ADHEX_INLINE_LAMBDA { cells.advance(line, inflows, taped); });
  });
  return cells.finish();
}

}  // namespace ADHEX_VECTORS_NAME
}  // namespace adhex::model
