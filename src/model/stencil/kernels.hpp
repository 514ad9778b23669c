// A stencil model's step, its tangent and its transpose, on the vectors that this file is compiled
// for. No lane's arithmetic depends on another's, so neither does it on the width.
#pragma once

#include "model/kernel/prefetch.hpp"
#include "model/stencil/stretch.hpp"
#include "model/stencil_model.hpp"

namespace adhex::model::stencil {
inline namespace ADHEX_VECTORS_NAME {

/// Vectors whose stencils are summed together, to hide the latency of one sum.
inline constexpr int chains = 4;
inline constexpr std::ptrdiff_t bytes_ahead = 2048;

ADHEX_INLINE Lanes read(const Line& line, std::ptrdiff_t i) {
  return load(line.data + (i & line.wrap));
}

/// One core keeps too few reads in flight by itself, so each array is fetched some way ahead.
ADHEX_INLINE void fetch_ahead(const double* values) { prefetch(values, bytes_ahead); }

/// `a` in the live lanes of the vector at cell i, and 0 in the others.
ADHEX_INLINE Lanes if_live(const Stretch& stretch, std::ptrdiff_t i, Lanes a) {
  using Integers = decltype(Lanes{} < Lanes{});
  const Integers lane_bits = 1 << Integers{ADHEX_LANES_FROM(0)};
  return (lane_bits & (stretch.live[i >> 3] >> (i & 7))) != 0 ? a : Lanes{};
}

/// Calls visit(i, sum) for the vector at each cell i.
ADHEX_INLINE void for_each_sum(const Gather& gather, std::ptrdiff_t count, const auto& visit) {
  using Unaligned = Lanes __attribute__((aligned(sizeof(double))));
  for (std::ptrdiff_t i = 0; i < count; i += chains * lane_count) {
    Lanes sums[chains]{};  // NOLINT(*-avoid-c-arrays): std::array would drop the alignment.
    for (std::size_t tap = 0; tap < gather.taps; ++tap) {
      const auto* values = reinterpret_cast<const Unaligned*>(gather.values[tap] + i);
      const Lanes weight = widen<Lanes>(gather.weights[tap]);
      unroll<chains>([&](auto c) { sums[c] = fused(weight, values[c], sums[c]); });
    }
#pragma GCC unroll 4
    for (int c = 0; c < chains; ++c) visit(i + c * lane_count, sums[c]);
  }
}

/// Where the vector at cell i has its first line of tape. The next is a group further.
ADHEX_INLINE double* tape_at(const Stretch& stretch, std::ptrdiff_t i) {
  return stretch.tape + (i & -group) * stretch.tape_lines + (i & (group - 1));
}

template <class Model>
struct Compiled {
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

  template <int n>
  ADHEX_INLINE static Lanes input_of(const auto& lines, const Line& source, std::ptrdiff_t i,
                                     Lanes sum) {
    if constexpr (n < states) return load(lines.states[n] + i);
    if constexpr (n == states + stencil_input) return sum;
    if constexpr (n == states + source_input) return read(source, i);
    if constexpr (n >= first_parameter) return read(lines.parameters[n - first_parameter], i);
  }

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

  ADHEX_INLINE static void record(const Stretch& stretch, std::ptrdiff_t i, const auto& input_at) {
    double* tape = tape_at(stretch, i);
    unroll<taped_inputs>([&](auto n) { stream(std::exchange(tape, tape + group), input_at(n)); });
    for_each_taped(stretch.wanted, [&](auto p, auto s) {
      const auto along_p = [&](auto n) {
        if constexpr (n == first_parameter + p) {
          return input<0>(input_at(n));
        } else {
          return input_at(n);
        }
      };
      stream(std::exchange(tape, tape + group),
             derivative<0, Lanes>(std::get<s>(step(along_p, stretch.dt))));
    });
  }

  ADHEX_INLINE static void write(const Stretch& stretch, const auto& lines, std::ptrdiff_t i, int s,
                                 auto value) {
    store((s == 0 ? lines.next : lines.states[s]) + i, if_live(stretch, i, widen<Lanes>(value)));
  }

  /// Plain loops: GCC drops the call of a lambda that does nothing but prefetch.
  ADHEX_INLINE static void fetch_lines(const Stretch& stretch, std::ptrdiff_t i) {
    for (int s = 0; s < states; ++s) fetch_ahead(stretch.states[s] + i);
    for (int p = 0; p < parameters; ++p) {
      fetch_ahead(stretch.parameters[p].data + (i & stretch.parameters[p].wrap));
    }
  }

  [[gnu::flatten]] static void advance(const Stretch& given) {
    const Stretch stretch = given;
    for_each_sum(stretch.stencil, stretch.count, [&](std::ptrdiff_t i, Lanes sum) {
      const auto input_at = [&](auto n) { return input_of<n>(stretch, stretch.source, i, sum); };
      fetch_lines(stretch, i);
      fetch_ahead(stretch.stencil.values[stretch.stencil.taps - 1] + i);
      fetch_ahead(stretch.next + i);
      const auto next = step(input_at, stretch.dt);
      if (stretch.tape != nullptr) record(stretch, i, input_at);
      unroll<states>([&](auto s) { write(stretch, stretch, i, s, std::get<s>(next)); });
    });
  }

  /// Leaves the states as they were, so advance() follows it.
  [[gnu::flatten]] static void advance_tangent(const Stretch& stretch, const Change& change) {
    alignas(Lanes) static constexpr double zeros[lane_count]{};  // NOLINT(*-avoid-c-arrays)
    for_each_sum(stretch.stencil, stretch.count,
                 [&](std::ptrdiff_t i, Lanes sum) { store(stretch.next + i, sum); });
    for_each_sum(change.stencil, stretch.count, [&](std::ptrdiff_t i, Lanes sum) {
      const auto input_at = [&](auto n) {
        return Tangent<Lanes>{input_of<n>(stretch, stretch.source, i, load(stretch.next + i)),
                              {{input_of<n>(change, {zeros, 0}, i, sum)}}};
      };
      const auto next = step(input_at, stretch.dt);
      unroll<states>(
          [&](auto s) { write(stretch, change, i, s, derivative<0, Lanes>(std::get<s>(next))); });
    });
  }

  ADHEX_INLINE static void retreat_vector(const Stretch& stretch, std::ptrdiff_t i) {
    const double* inputs = tape_at(stretch, i);
    fetch_lines(stretch, i);
    const auto input_at = [&](auto n) {
      if constexpr (n >= first_parameter) return read(stretch.parameters[n - first_parameter], i);
      return n < taped_inputs ? load(inputs + n * group) : Lanes{};
    };
    auto next = step_with_partials(input_at, stretch.dt);  // If const, GCC 12 keeps it in memory.
    Lanes adjoint[states];                                 // NOLINT(*-avoid-c-arrays)
    unroll<states>([&](auto s) { adjoint[s] = load(stretch.states[s] + i); });
    const double* slopes = inputs + taped_inputs * group;
    for_each_taped(stretch.wanted, [&](auto p, auto s) {
      double* sum = stretch.gradients[p] + i;
      fetch_ahead(sum);
      fetch_ahead(slopes);
      const Lanes slope = if_live(stretch, i, load(std::exchange(slopes, slopes + group)));
      store(sum, fused(adjoint[s], slope, load(sum)));
    });
    unroll<states>([&](auto s) {
      store(stretch.states[s] + i, if_live(stretch, i, pull_back<s>(next, +adjoint)));
    });
    store(stretch.next + i, if_live(stretch, i, pull_back<states + stencil_input>(next, +adjoint)));
  }

  [[gnu::flatten]] static void retreat(const Stretch& given) {
    const Stretch stretch = given;
    for (std::ptrdiff_t i = 0; i < stretch.count; i += lane_count) retreat_vector(stretch, i);
  }

  [[gnu::flatten]] static void gather(const Stretch& given) {
    const Stretch stretch = given;
    double* into = stretch.states[0];
    for_each_sum(stretch.stencil, stretch.count, [&](std::ptrdiff_t i, Lanes sum) {
      store(into + i, if_live(stretch, i, load(into + i) + sum));
    });
  }

  static constexpr Kernels kernels{advance, advance_tangent, retreat, gather, tape_lines};
};

}  // namespace ADHEX_VECTORS_NAME
}  // namespace adhex::model::stencil
