// The functions that a model may call, on a double or on Lanes, with the same bits on both and on
// every CPU. Inside this namespace they hide the C library's. numbers/dual.hpp differentiates them.
#pragma once

#include <concepts>
#include <type_traits>

#include "model/numbers/lanes.hpp"

namespace adhex::model {

/// A number without derivatives.
template <class T>
concept Plain = std::is_arithmetic_v<T> || std::same_as<T, Lanes>;

/// Lanes if any of T is, and otherwise double.
template <class... T>
using Widest = std::conditional_t<(std::same_as<T, Lanes> || ...), Lanes, double>;

template <Plain To, Plain From>
ADHEX_INLINE To widen(From a) {
  if constexpr (std::same_as<To, From>) {
    return a;
  } else {
    return static_cast<double>(a) - To{};  // Unlike a sum, this keeps the sign of a zero.
  }
}

/// The inverse of widen().
template <Plain To>
ADHEX_INLINE To narrow(Lanes a) {
  if constexpr (std::same_as<To, Lanes>) {
    return a;
  } else {
    return a[0];
  }
}

ADHEX_INLINE double fused(double a, double b, double c) { return __builtin_fma(a, b, c); }
/// c - a b, rounded once.
ADHEX_INLINE double fnma(double a, double b, double c) { return fused(-a, b, c); }
ADHEX_INLINE double root(double a) { return __builtin_sqrt(a); }
ADHEX_INLINE double smaller(double a, double b) { return a < b ? a : b; }
ADHEX_INLINE double larger(double a, double b) { return a > b ? a : b; }
ADHEX_INLINE bool has_last_bit(double a) { return __builtin_bit_cast(std::uint64_t, a) % 2 == 1; }
ADHEX_INLINE double blend(bool first, double a, double b) { return first ? a : b; }
ADHEX_INLINE bool all_below(double a, double b) { return a < b; }
ADHEX_INLINE bool all_below(Lanes a, double b) { return all_lanes(below(a, widen<Lanes>(b))); }

/// a b + c, rounded once. The compiler fuses nothing by itself.
template <Plain A, Plain B, Plain C>
ADHEX_INLINE auto fma(A a, B b, C c) {
  using N = Widest<A, B, C>;
  return fused(widen<N>(a), widen<N>(b), widen<N>(c));
}

/// `a` where the comparison holds, and `b` elsewhere. Both are always evaluated.
template <class Comparison, Plain A, Plain B>
ADHEX_INLINE auto where(Comparison holds, A a, B b) {
  using N = std::conditional_t<std::same_as<Comparison, bool>, Widest<A, B>, Lanes>;
  return holds ? widen<N>(a) : widen<N>(b);
}

template <Plain N>
ADHEX_INLINE N clamp(N a, double lo, double hi) {
  return smaller(larger(a, widen<N>(lo)), widen<N>(hi));
}

ADHEX_INLINE double sqrt(double a) { return root(a); }
ADHEX_INLINE Lanes sqrt(Lanes a) { return root(a); }

// SLEEF's "cinz" functions promise the same bits on every instruction set, within 1 ulp.
ADHEX_INLINE double exp(double a) { return Sleef_cinz_expd1_u10purec(a); }
ADHEX_INLINE double log(double a) { return Sleef_cinz_logd1_u10purec(a); }
ADHEX_INLINE double tanh(double a) { return Sleef_cinz_tanhd1_u10purec(a); }
ADHEX_INLINE Lanes exp(Lanes a) { return ADHEX_SLEEF(exp)(a); }
ADHEX_INLINE Lanes log(Lanes a) { return ADHEX_SLEEF(log)(a); }
ADHEX_INLINE Lanes tanh(Lanes a) { return ADHEX_SLEEF(tanh)(a); }

template <Plain A, Plain B>
ADHEX_INLINE auto pow(A base, B exponent) {
  if constexpr (std::same_as<Widest<A, B>, Lanes>) {
    return Lanes{ADHEX_SLEEF(pow)(widen<Lanes>(base), widen<Lanes>(exponent))};
  } else {
    return Sleef_cinz_powd1_u10purec(base, exponent);
  }
}

}  // namespace adhex::model
