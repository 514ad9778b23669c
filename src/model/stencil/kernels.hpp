// A stencil model's step, its tangent and its transpose, on the vectors that this file is compiled
// for. No lane's arithmetic depends on another's, so neither does it on the width.
#pragma once

#include <algorithm>

#include "base/two_sum.hpp"
#include "model/kernel/lane_parity.hpp"
#include "model/kernel/prefetch.hpp"
#include "model/stencil/patch_kernels.hpp"
#include "model/stencil_model.hpp"

namespace adhex::model::stencil {
inline namespace ADHEX_VECTORS_NAME {

inline constexpr int group_vectors = group / lane_count;
/// Lines that are fetched farther ahead drive those that the taps read out of the first-level
/// cache.
inline constexpr std::ptrdiff_t bytes_ahead = 512;

// NOLINTBEGIN(*-avoid-c-arrays): std::array would drop the alignment of Lanes.

/// A value for each cell of a group.
struct Group {
  Lanes vectors[group_vectors];

  ADHEX_INLINE Lanes at(int place) const { return vectors[place / lane_count]; }
};

/// Calls visit(place) for each vector of a group.
ADHEX_INLINE void for_each_vector(const auto& visit) {
#pragma GCC unroll 8
  for (int place = 0; place < group; place += lane_count) visit(place);
}

/// One core keeps too few reads in flight by itself, so each array is fetched some way ahead.
ADHEX_INLINE void fetch_ahead(const double* values) {
#pragma GCC unroll 4
  for (std::ptrdiff_t bytes = 0; bytes < group * 8; bytes += line_bytes) {
    prefetch(values, bytes_ahead + bytes);
  }
}

/// The values of the group at cell i.
ADHEX_INLINE const double* group_of(const Line& line, std::ptrdiff_t i) {
  return line.data + ((i & line.wrap) - line.back);
}

/// Keeps the live cells of the group at cell i, and gives the others `rest`.
class Live {
 public:
  ADHEX_INLINE Live(const std::uint8_t* bits, std::ptrdiff_t i) : bits_(bits + (i >> 3)) {}

  ADHEX_INLINE Lanes operator()(int place, Lanes a, Lanes rest = Lanes{}) const {
    return blend(lanes_of(bits_[place / 8] >> place % 8), a, rest);
  }

 private:
  const std::uint8_t* bits_;
};

/// A group's vectors are summed together, which hides the latency of one sum.
ADHEX_INLINE Group sums_at(const Taps& taps, const double* cells) {
  Group sums{};
#pragma GCC unroll 4
  for (std::size_t tap = 0; tap < taps.count; ++tap) {
    const double* values = cells + taps.distances[tap];
    const Lanes weight = widen<Lanes>(taps.weights[tap]);
    unroll<group_vectors>([&](auto v) {
      sums.vectors[v] = fused(weight, load_unaligned(values + v * lane_count), sums.vectors[v]);
    });
  }
  return sums;
}

/// The lines of the group that is `along` cells into a stretch.
ADHEX_INLINE double* tape_at(const TapePlace& tape, std::ptrdiff_t along) {
  return tape.values + along * tape.lines;
}

ADHEX_INLINE const Life& life_at(const Moment& moment, std::size_t i) {
  return moment.lives[i / group];
}

ADHEX_INLINE bool is_awake(const Moment& moment, std::ptrdiff_t i) {
  if (moment.lives == nullptr) return true;
  return life_at(moment, i).first <= moment.step && moment.step < life_at(moment, i).end;
}

ADHEX_INLINE bool works_at(const Reverse::Part& part, std::ptrdiff_t along) {
  const std::ptrdiff_t i = part.start + along;
  return part.cells.begin <= i && i < part.cells.end && is_awake(part.moment, i);
}

/// A kernel's Parities while it runs.
struct RunningParities {
  LaneParity vector;
  LaneParity accumulators;
  LaneParity tape;

  ADHEX_INLINE void add_to(Parities& parities) const {
    vector.add_to(parities.vector);
    accumulators.add_to(parities.accumulators);
    tape.add_to(parities.tape);
  }
};

/// An adjoint or a gradient, and its rounding error.
struct Wide {
  Lanes value{};
  Lanes error{};

  ADHEX_INLINE Wide times(Lanes factor) const {
    const Lanes product = factor * value;
    return {product, fused(factor, error, fused(factor, value, -product))};
  }

  ADHEX_INLINE void add(const Wide& other) {
    error += other.error;
    add_keeping_error(value, error, other.value);
  }
};

ADHEX_INLINE void gather_plain(const Reverse& reverse, std::ptrdiff_t along, LaneParity& changes) {
  const std::ptrdiff_t i = reverse.gather.start + along;
  const Live live(reverse.gather.live, i);
  double* adjoint = reverse.adjoints[0] + i;
  const Group sums = sums_at(reverse.taps, reverse.window + along);
  for_each_vector([&](int place) {
    changes.replace(adjoint + place, live(place, load(adjoint + place) + sums.at(place)));
  });
}

/// So many vectors are gathered together. Their sums then fit the registers of any instruction set.
inline constexpr int wide_vectors = 4;

/// A wide adjoint's windows are too many for the processor to follow, and outgrow its second cache.
ADHEX_INLINE void fetch_window(const double* values, std::ptrdiff_t to_errors) {
#pragma GCC unroll 4
  for (int place = group; place < group + wide_vectors * lane_count; place += cache_line) {
    prefetch(values, place * std::ptrdiff_t{sizeof(double)});
    prefetch(values + to_errors, place * std::ptrdiff_t{sizeof(double)});
  }
}

/// The taps' sums for the vectors from `window` on, with their rounding errors.
///
/// Each sum starts from an anchor that is three times as large as it can become. The difference of
/// two partial sums is then exact, so a tap takes five operations where two_sum.hpp's takes eleven.
ADHEX_INLINE void sum_widely(const Reverse& reverse, const double* window, Wide* sums) {
  const Taps& taps = reverse.taps;
  Lanes anchors[wide_vectors]{};
  for (std::size_t tap = 0; tap < taps.count; ++tap) {
    const double* values = window + taps.distances[tap];
    if (taps.distances[tap] % cache_line == 0) fetch_window(values, reverse.to_errors);
    unroll<wide_vectors>([&](auto v) {
      anchors[v] = larger_magnitude(anchors[v], load_unaligned(values + v * lane_count));
    });
  }
  unroll<wide_vectors>([&](auto v) { sums[v] = {anchors[v] *= 3 * reverse.norm}; });
  for (std::size_t tap = 0; tap < taps.count; ++tap) {
    const double* values = window + taps.distances[tap];
    const Lanes weight = widen<Lanes>(taps.weights[tap]);
    unroll<wide_vectors>([&](auto v) {
      const double* at = values + v * lane_count;
      const Lanes value = held(load_unaligned(at));
      const Lanes next = fused(weight, value, sums[v].value);
      const Lanes lost = fused(weight, value, sums[v].value - next);
      sums[v] = {next, sums[v].error + fused(weight, load_unaligned(at + reverse.to_errors), lost)};
    });
  }
  unroll<wide_vectors>([&](auto v) { sums[v].value -= anchors[v]; });
}

ADHEX_INLINE void gather_wide(const Reverse& reverse, std::ptrdiff_t along, LaneParity& changes) {
  const std::ptrdiff_t i = reverse.gather.start + along;
  const Live live(reverse.gather.live, i);
  double* adjoint = reverse.adjoints[0] + i;
  double* error = reverse.errors[0] + i;
  fetch_ahead(adjoint);
  fetch_ahead(error);
  unroll<group_vectors / wide_vectors>([&](auto part) {
    constexpr int first = part * wide_vectors * lane_count;
    Wide sums[wide_vectors];
    sum_widely(reverse, reverse.window + along + first, sums);
    unroll<wide_vectors>([&](auto v) {
      constexpr int place = first + v * lane_count;
      sums[v].add({load(adjoint + place), load(error + place)});
      changes.replace(adjoint + place, live(place, sums[v].value));
      changes.replace(error + place, live(place, sums[v].error));
    });
  });
}

/// As pull_back(), for wide adjoints.
template <int number, class... Outputs>
ADHEX_INLINE Wide pull_back_wide(const std::tuple<Outputs...>& outputs, const Wide* adjoints) {
  Wide sum;
  bool is_first = true;
  unroll<sizeof...(Outputs)>([&](auto i) {
    if constexpr (depends_on<std::tuple_element_t<i, std::tuple<Outputs...>>, number>) {
      const Wide term = adjoints[i].times(derivative<number, Lanes>(std::get<i>(outputs)));
      is_first ? void(sum = term) : sum.add(term);
      is_first = false;
    }
  });
  return sum;
}

template <class Model>
struct Compiled {
  static_assert(Model::summary.radius >= 1, "a stencil model's radius must be at least 1");
  // Pointwise's own assertion is to be the first error.
  static_assert(std::is_empty_v<Pointwise<Model>>);

  static constexpr int states = Model::states.size();
  static constexpr int parameters = Model::parameters.size();
  /// The step's inputs are the states, the stencil, the source, and from here on the parameters.
  static constexpr int first_parameter = states + stencil_inputs;
  static constexpr int taped_inputs = Model::summary.linear ? 0 : first_parameter;

  ADHEX_INLINE static auto step(const auto& input_at, double dt) {
    const auto rest = tuple_of<stencil_inputs + parameters>(
        [&](auto n) { return input_at(Constant<states + n>{}); });
    return Pointwise<Model>::step(tuple_of<states>(input_at), rest, dt);
  }

  ADHEX_INLINE static auto step_with_partials(const auto& input_at, double dt) {
    return step([&](auto n) { return input<n>(input_at(n)); }, dt);
  }

  /// Where the group at one cell has each input but the stencil, and where its next states go.
  struct Places {
    const double* inputs[first_parameter + parameters]{};
    double* outputs[states];

    ADHEX_INLINE Places(const Lines& lines, const Line& source, std::ptrdiff_t i) {
      unroll<states>([&](auto s) {
        inputs[s] = (s == 0 ? lines.first : lines.states[s]) + i;
        outputs[s] = (s == 0 ? lines.next : lines.states[s]) + i;
      });
      inputs[states + source_input] = group_of(source, i);
      unroll<parameters>(
          [&](auto p) { inputs[first_parameter + p] = group_of(lines.parameters[p], i); });
    }

    ADHEX_INLINE Lanes input(int n, int place, const Group& sums) const {
      return n == states + stencil_input ? sums.at(place) : load(inputs[n] + place);
    }

    /// Plain loops: GCC drops the call of a lambda that does nothing but prefetch.
    ADHEX_INLINE void fetch() const {
#pragma GCC unroll 64
      for (int s = 0; s < states; ++s) fetch_ahead(outputs[s]);
#pragma GCC unroll 64
      for (int p = 0; p < parameters; ++p) fetch_ahead(inputs[first_parameter + p]);
    }
  };

  /// Calls visit(parameter, state) for each derivative that the tape holds, in its order.
  ADHEX_INLINE static void for_each_taped(std::uint64_t wanted, const auto& visit) {
    using Next = decltype(step_with_partials(std::declval<Lanes (*)(int)>(), 0.0));
    unroll<parameters>([&](auto p) {
      if ((wanted >> p & 1) == 0) return;
      unroll<states>([&](auto s) {
        if constexpr (depends_on<std::tuple_element_t<s, Next>, first_parameter + p>) visit(p, s);
      });
    });
  }

  static std::ptrdiff_t tape_lines(std::uint64_t wanted) {
    std::ptrdiff_t lines = taped_inputs;
    for_each_taped(wanted, [&](auto /*p*/, auto /*s*/) { ++lines; });
    return lines;
  }

  /// `tape` is the vector's place in its group's first line.
  ADHEX_INLINE static void record(const Stretch& stretch, double* tape, const auto& input_at,
                                  LaneParity& recorded) {
    const auto put = [&](Lanes value) {
      recorded.add(value);
      bypass_cache(std::exchange(tape, tape + group), value);
    };
    unroll<taped_inputs>([&](auto n) { put(input_at(n)); });
    for_each_taped(stretch.tape.wanted, [&](auto p, auto s) {
      const auto along_p = [&](auto n) {
        if constexpr (n == first_parameter + p) {
          return input<0>(input_at(n));
        } else {
          return input_at(n);
        }
      };
      put(derivative<0, Lanes>(std::get<s>(step(along_p, stretch.dt))));
    });
  }

  template <bool recorded>
  ADHEX_INLINE static void advance_group(const Stretch& stretch, std::ptrdiff_t i,
                                         RunningParities& parities) {
    const Places places(stretch.lines, stretch.source, i);
    const Live live(stretch.live, i);
    double* tape = recorded ? tape_at(stretch.tape, i - stretch.cells.begin) : nullptr;
    places.fetch();
    fetch_ahead(places.inputs[0] + stretch.taps.distances[stretch.taps.count - 1]);
    const Group sums = sums_at(stretch.taps, places.inputs[0]);
    for_each_vector([&](int place) {
      const auto input_at = [&](int n) { return places.input(n, place, sums); };
      const auto next = step(input_at, stretch.dt);
      if constexpr (recorded) record(stretch, tape + place, input_at, parities.tape);
      unroll<states>([&](auto s) {
        constexpr double rest = s == 0 ? Model::states[0].initial : 0;
        parities.vector.replace(places.outputs[s] + place,
                                live(place, widen<Lanes>(std::get<s>(next)), widen<Lanes>(rest)));
      });
    });
  }

  ADHEX_INLINE static void clear_if_ended(const Stretch& stretch, std::ptrdiff_t i,
                                          LaneParity& changes) {
    const int since = stretch.moment.step - life_at(stretch.moment, i).end;
    if (since < 0 || since >= stretch.clearing_steps) return;
    const Places places(stretch.lines, stretch.source, i);
    for_each_vector([&](int place) {
      unroll<states>([&](auto s) { changes.replace(places.outputs[s] + place, Lanes{}); });
    });
  }

  [[gnu::flatten]] static void advance(const Stretch& given) {
    const Stretch stretch = given;
    RunningParities parities;
    for (auto i = stretch.cells.begin; i < stretch.cells.end; i += group) {
      if (!is_awake(stretch.moment, i)) {
        clear_if_ended(stretch, i, parities.vector);
      } else if (stretch.tape.values != nullptr) {
        advance_group<true>(stretch, i, parities);
      } else {
        advance_group<false>(stretch, i, parities);
      }
    }
    parities.add_to(*stretch.parities);
  }

  [[gnu::flatten]] static void advance_tangent(const Stretch& stretch, const Lines& tangent) {
    alignas(Lanes) static constexpr double zeros[group]{};
    LaneParity parity;
    for (auto i = stretch.cells.begin; i < stretch.cells.end; i += group) {
      const Places values(stretch.lines, stretch.source, i);
      const Places changes(tangent, {zeros, 0}, i);
      const Live live(stretch.live, i);
      const Group sums = sums_at(stretch.taps, values.inputs[0]);
      const Group changed_sums = sums_at(stretch.taps, changes.inputs[0]);
      for_each_vector([&](int place) {
        const auto input_at = [&](int n) {
          return Tangent<Lanes>{values.input(n, place, sums),
                                {{changes.input(n, place, changed_sums)}}};
        };
        const auto next = step(input_at, stretch.dt);
        unroll<states>([&](auto s) {
          parity.replace(changes.outputs[s] + place,
                         live(place, derivative<0, Lanes>(std::get<s>(next))));
        });
      });
    }
    parity.add_to(stretch.parities->tangent);
  }

  /// Adds the taped slopes times the adjoints to the gradients, for the group at cell i.
  template <Arithmetic arithmetic>
  ADHEX_INLINE static void accumulate(const Reverse& reverse, std::ptrdiff_t i,
                                      const double* slopes, const Live& live,
                                      RunningParities& parities) {
    for_each_taped(reverse.tape.wanted, [&](auto p, auto s) {
      double* sums = reverse.gradients[p] + i;
      double* sum_errors = reverse.gradient_errors[p] + i;
      const double* adjoint = reverse.adjoints[s] + i;
      const double* error = reverse.errors[s] + i;
      fetch_ahead(sums);
      if (arithmetic != Arithmetic::plain) fetch_ahead(sum_errors);
      fetch_ahead(slopes);
      for_each_vector([&](int place) {
        parities.tape.add(load(slopes + place));
        const Lanes slope = live(place, load(slopes + place));
        Wide sum{load(sums + place), load(sum_errors + place)};
        if constexpr (arithmetic == Arithmetic::wide) {
          sum.add(Wide{load(adjoint + place), load(error + place)}.times(slope));
        } else {
          sum.value = fused(slope, load(adjoint + place), sum.value);
        }
        parities.accumulators.replace(sums + place, sum.value);
        if (arithmetic != Arithmetic::plain)
          parities.accumulators.replace(sum_errors + place, sum.error);
      });
      slopes += group;
    });
  }

  /// The pointwise part for the group at cell i. The adjoints of its sums go to `window`.
  template <Arithmetic arithmetic>
  ADHEX_INLINE static void reverse_group(const Reverse& reverse, std::ptrdiff_t i, double* window,
                                         RunningParities& parities) {
    constexpr bool wide = arithmetic == Arithmetic::wide;
    double* const* adjoints = reverse.adjoints;
    const Places places({adjoints[0], adjoints[0], adjoints, reverse.parameters}, {}, i);
    const Live live(reverse.pointwise.live, i);
    const double* tape = tape_at(reverse.tape, i - reverse.pointwise.cells.begin);
    places.fetch();
#pragma GCC unroll 64
    for (int s = 0; wide && s < states; ++s) fetch_ahead(reverse.errors[s] + i);
    accumulate<arithmetic>(reverse, i, tape + taped_inputs * group, live, parities);
    for_each_vector([&](int place) {
      const auto input_at = [&](int n) {
        if (n >= first_parameter) return load(places.inputs[n] + place);
        return n < taped_inputs ? load(tape + n * group + place) : Lanes{};
      };
      unroll<taped_inputs>([&](auto n) { parities.tape.add(input_at(n)); });
      auto next = step_with_partials(input_at, reverse.dt);  // If const, GCC 12 keeps it in memory.
      Lanes values[states];
      Wide adjoint[states];
      unroll<states>([&](auto s) {
        values[s] = load(places.outputs[s] + place);
        if (wide) adjoint[s] = {values[s], load(reverse.errors[s] + i + place)};
      });
      const auto pull = [&](auto n) {
        return wide ? pull_back_wide<n>(next, +adjoint) : Wide{pull_back<n>(next, +values)};
      };
      unroll<states>([&](auto s) {
        const Wide pulled = pull(s);
        parities.vector.replace(places.outputs[s] + place, values[s], live(place, pulled.value));
        if (!wide) return;
        parities.vector.replace(reverse.errors[s] + i + place, adjoint[s].error,
                                live(place, pulled.error));
      });
      const Wide of_sum = pull(Constant<states + stencil_input>{});
      store(window + place, live(place, of_sum.value));
      if (wide) store(window + reverse.to_errors + place, live(place, of_sum.error));
    });
  }

  /// The two parts take short turns, since one waits for memory and the other for arithmetic.
  template <Arithmetic arithmetic>
  [[gnu::flatten, gnu::noinline]] static void reverse_with(const Reverse& given) {
    constexpr bool wide = arithmetic == Arithmetic::wide;
    const Reverse reverse = given;
    RunningParities parities;
    for (std::ptrdiff_t along = 0; along < reverse.count; along += group) {
      double* window = reverse.window + along;
      if (works_at(reverse.pointwise, along)) {
        reverse_group<arithmetic>(reverse, reverse.pointwise.start + along, window, parities);
      } else {
        for_each_vector([&](int place) {
          store(window + place, Lanes{});
          if (wide) store(window + reverse.to_errors + place, Lanes{});
        });
      }
      if (!works_at(reverse.gather, along)) continue;
      wide ? gather_wide(reverse, along, parities.vector)
           : gather_plain(reverse, along, parities.vector);
    }
    parities.add_to(*reverse.parities);
  }

  static void reverse(const Reverse& given, Arithmetic arithmetic) {
    if (arithmetic == Arithmetic::wide) return reverse_with<Arithmetic::wide>(given);
    reverse_with<Arithmetic::plain>(given);
  }

  static constexpr bool homogeneous = requires { requires Model::homogeneous; };
  static_assert(!homogeneous ||
                    (Model::summary.linear &&
                     std::ranges::all_of(Model::states,
                                         [](const CellState& s) { return s.initial == 0; })),
                "a homogeneous model must be linear, and start from 0");

  static constexpr Kernels kernels{
      advance,      advance_tangent, reverse,    note_patches<Model::summary.radius>,
      seed_patches, tape_lines,      homogeneous};
};

// NOLINTEND(*-avoid-c-arrays)

}  // namespace ADHEX_VECTORS_NAME
}  // namespace adhex::model::stencil
