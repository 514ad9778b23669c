// Numbers that carry their exact derivatives. Code that is written with `auto` for plain numbers
// runs on these unchanged, and its values keep their bits.
//
//   const auto x = input<0>(2.0), y = input<1>(3.0);
//   const auto z = x * exp(y);                   // a Dual<double, 0b11>
//   derivative<1, double>(z) == 2 * exp(3.0)
#pragma once

#include "grid/box.hpp"
#include "model/numbers/partials.hpp"

namespace adhex::model {

// The operators below would hide those of an Index.
using adhex::operator+;
using adhex::operator-;

template <class N, Inputs inputs>
struct Dual {
  N value;
  Partials<N, inputs> partials{};
};

template <class N, Inputs inputs>
ADHEX_INLINE Dual<N, inputs> dual(N value, const Partials<N, inputs>& partials) {
  return {value, partials};
}

template <int number, Plain N>
ADHEX_INLINE Dual<N, Inputs{1} << number> input(N value) {
  return {value, {{widen<N>(1.0)}}};
}

/// A number and its change along one direction.
template <class N>
using Tangent = Dual<N, 1>;

template <class T>
inline constexpr bool is_dual = false;
template <class N, Inputs inputs>
inline constexpr bool is_dual<Dual<N, inputs>> = true;

template <class... T>
concept AnyDual = (is_dual<T> || ...) && ((is_dual<T> || Plain<T>)&&...);

template <class T>
ADHEX_INLINE auto value_of(const T& a) {
  if constexpr (is_dual<T>) {
    return a.value;
  } else {
    return widen<Widest<T>>(a);
  }
}

template <class N, class T>
ADHEX_INLINE auto partials_of(const T& a) {
  if constexpr (is_dual<T>) {
    return a.partials;
  } else {
    return Partials<N, 0>{};
  }
}

template <int number, class N>
ADHEX_INLINE N derivative(const auto& a) {
  return partials::or_zero<number, N>(partials_of<N>(a));
}

template <class T, int number>
inline constexpr bool depends_on = decltype(partials_of<double>(std::declval<T>()))::has(number);

/// The chain rule: `value`, whose derivatives by a and b are `by_a` and `by_b`.
template <class N>
ADHEX_INLINE auto chain(N value, auto by_a, const auto& a) {
  return dual(value, partials::scaled(by_a, partials_of<N>(a)));
}
template <class N>
ADHEX_INLINE auto chain(N value, auto by_a, const auto& a, auto by_b, const auto& b) {
  return dual(value,
              partials::scaled(by_b, partials_of<N>(b), partials::scaled(by_a, partials_of<N>(a))));
}

template <AnyDual A>
ADHEX_INLINE auto operator-(const A& a) {
  return chain(-a.value, partials::Minus{}, a);
}

template <class A, class B>
requires AnyDual<A, B> ADHEX_INLINE auto operator+(const A& a, const B& b) {
  return chain(value_of(a) + value_of(b), partials::Plus{}, a, partials::Plus{}, b);
}

template <class A, class B>
requires AnyDual<A, B> ADHEX_INLINE auto operator-(const A& a, const B& b) {
  return chain(value_of(a) - value_of(b), partials::Plus{}, a, partials::Minus{}, b);
}

template <class A, class B>
requires AnyDual<A, B> ADHEX_INLINE auto operator*(const A& a, const B& b) {
  return chain(value_of(a) * value_of(b), value_of(b), a, value_of(a), b);
}

template <class A, class B>
requires AnyDual<A, B> ADHEX_INLINE auto operator/(const A& a, const B& b) {
  const auto quotient = value_of(a) / value_of(b);
  const auto inverse = 1.0 / value_of(b);
  const auto by_b = -quotient * inverse;
  // In a closed switch, 1 / (1 + exp(z)), the denominator's slope overflows after by_b has become
  // 0.
  using N = decltype(-quotient);
  const auto of_b = partials::chosen(by_b != 0.0, partials_of<N>(b));
  return dual(quotient, partials::scaled(by_b, of_b, partials::scaled(inverse, partials_of<N>(a))));
}

template <class A, class B>
requires AnyDual<A, B> ADHEX_INLINE auto operator<(const A& a, const B& b) {
  return value_of(a) < value_of(b);
}

template <class A, class B>
requires AnyDual<A, B> ADHEX_INLINE auto operator>(const A& a, const B& b) {
  return value_of(a) > value_of(b);
}

template <class A, class B, class C>
requires AnyDual<A, B, C> ADHEX_INLINE auto fma(const A& a, const B& b, const C& c) {
  auto value = fma(value_of(a), value_of(b), value_of(c));
  using N = decltype(value);
  const auto rest = partials::scaled(value_of(a), partials_of<N>(b), partials_of<N>(c));
  return dual(value, partials::scaled(value_of(b), partials_of<N>(a), rest));
}

template <class A, class B>
requires AnyDual<A, B> ADHEX_INLINE auto where(auto holds, const A& a, const B& b) {
  auto value = where(holds, value_of(a), value_of(b));
  using N = decltype(value);
  return dual(value, partials::chosen(holds, partials_of<N>(a), partials_of<N>(b)));
}

template <AnyDual A>
ADHEX_INLINE auto clamp(const A& a, double lo, double hi) {
  const auto value = clamp(a.value, lo, hi);
  return dual(value, partials::chosen(value == a.value, a.partials));
}

template <AnyDual A>
ADHEX_INLINE auto sqrt(const A& a) {
  const auto value = sqrt(a.value);
  return chain(value, 0.5 / value, a);
}

template <AnyDual A>
ADHEX_INLINE auto exp(const A& a) {
  const auto value = exp(a.value);
  return chain(value, value, a);
}

template <AnyDual A>
ADHEX_INLINE auto log(const A& a) {
  return chain(log(a.value), 1.0 / a.value, a);
}

template <AnyDual A>
ADHEX_INLINE auto tanh(const A& a) {
  const auto value = tanh(a.value);
  return chain(value, fma(-value, value, 1.0), a);
}

template <class A, class B>
requires AnyDual<A, B> ADHEX_INLINE auto pow(const A& base, const B& exponent) {
  const auto a = value_of(base);
  const auto b = value_of(exponent);
  const auto value = pow(a, b);
  return chain(value, b * pow(a, b - 1.0), base, where(a > 0.0, value * log(a), 0.0), exponent);
}

}  // namespace adhex::model
