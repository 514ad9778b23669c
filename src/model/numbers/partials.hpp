// A number's partial derivatives, with the set of inputs that it depends on in its type. A
// derivative that is zero by structure therefore costs neither a register nor an instruction.
#pragma once

#include <bit>
#include <cstdint>
#include <utility>

#include "model/numbers/math.hpp"

namespace adhex::model {

/// Bit i stands for input i.
using Inputs = std::uint64_t;

template <class N, Inputs inputs>
struct Partials {
  static constexpr Inputs all = inputs;
  N of[std::popcount(inputs)];

  static constexpr bool has(int input) { return (inputs >> input & 1) != 0; }

  template <int input>
  ADHEX_INLINE N by() const {
    constexpr int place = std::popcount(inputs & ((Inputs{1} << input) - 1));
    return of[place];
  }
};

/// Those of a constant.
template <class N>
struct Partials<N, 0> {
  static constexpr bool has(int /*input*/) { return false; }
};

namespace partials {

consteval int nth_input(Inputs inputs, int n) {
  for (; n > 0; --n) inputs &= inputs - 1;
  return std::countr_zero(inputs);
}

/// The factors 1 and -1, which need no multiplication.
struct Plus {};
struct Minus {};

ADHEX_INLINE auto times(Plus /*one*/, auto a) { return a; }
ADHEX_INLINE auto times(Minus /*one*/, auto a) { return -a; }
ADHEX_INLINE auto times(Plain auto factor, auto a) { return factor * a; }
ADHEX_INLINE auto add_times(Plus /*one*/, auto a, auto b) { return b + a; }
ADHEX_INLINE auto add_times(Minus /*one*/, auto a, auto b) { return b - a; }
ADHEX_INLINE auto add_times(Plain auto factor, auto a, auto b) { return fma(factor, a, b); }

template <int input, class A, class B>
ADHEX_INLINE auto combined(auto factor, const A& a, const B& b) {
  if constexpr (!A::has(input)) {
    return b.template by<input>();
  } else if constexpr (!B::has(input)) {
    return times(factor, a.template by<input>());
  } else {
    return add_times(factor, a.template by<input>(), b.template by<input>());
  }
}

template <class N, Inputs inputs, int... n>
ADHEX_INLINE Partials<N, inputs> combine(auto factor, const auto& a, const auto& b,
                                         std::integer_sequence<int, n...> /*places*/) {
  if constexpr (inputs == 0) {
    return {};
  } else {
    return {{combined<nth_input(inputs, n)>(factor, a, b)...}};
  }
}

template <int input, class N, class P>
ADHEX_INLINE N or_zero(const P& a) {
  if constexpr (P::has(input)) {
    return a.template by<input>();
  } else {
    return N{};
  }
}

template <class N, Inputs inputs, int... n>
ADHEX_INLINE Partials<N, inputs> choose(auto holds, const auto& a, const auto& b,
                                        std::integer_sequence<int, n...> /*places*/) {
  if constexpr (inputs == 0) {
    return {};
  } else {
    return {{where(holds, or_zero<nth_input(inputs, n), N>(a),
                   or_zero<nth_input(inputs, n), N>(b))...}};
  }
}

template <Inputs inputs>
using Places = std::make_integer_sequence<int, std::popcount(inputs)>;

/// factor a + b
template <class N, Inputs of_a, Inputs of_b = 0>
ADHEX_INLINE auto scaled(auto factor, const Partials<N, of_a>& a, const Partials<N, of_b>& b = {}) {
  return combine<N, of_a | of_b>(factor, a, b, Places<of_a | of_b>{});
}

template <class N, Inputs of_a, Inputs of_b = 0>
ADHEX_INLINE auto chosen(auto holds, const Partials<N, of_a>& a, const Partials<N, of_b>& b = {}) {
  return choose<N, of_a | of_b>(holds, a, b, Places<of_a | of_b>{});
}

}  // namespace partials
}  // namespace adhex::model
