// An exp and a log that are inlined, for a step that takes dozens of them: a call into SLEEF spills
// every vector register. They use only exactly rounded operations, so their bits are the same on a
// double, on Lanes and on every CPU. Unlike SLEEF's, they cover only normal numbers.
#pragma once

#include <limits>
#include <numbers>

#include "model/numbers/dual.hpp"

namespace adhex::model {
namespace inline_math {

using LaneBits = std::uint64_t __attribute__((vector_size(sizeof(Lanes))));
template <class N>
using Bits = std::conditional_t<std::same_as<N, Lanes>, LaneBits, std::uint64_t>;

inline constexpr int mantissa_bits = 52;
inline constexpr double exponent_bias = 1023;
inline constexpr double ln2_remainder = 2.3190468138462996e-17;  // ln 2 - std::numbers::ln2

consteval double inverse_factorial(int n) {
  double factorial = 1;
  for (; n > 1; --n) factorial *= n;
  return 1 / factorial;
}

/// The sum of x^i / (first + 2 i)! up to the term of last!.
template <int first, int last, class N>
ADHEX_INLINE N exp_series(N x) {
  if constexpr (first == last) {
    return widen<N>(inverse_factorial(last));
  } else {
    return fma(exp_series<first + 2, last>(x), x, inverse_factorial(first));
  }
}

/// The sum of x^i / (first + 2 i) up to the term of last.
template <int first, int last, class N>
ADHEX_INLINE N atanh_series(N x) {
  if constexpr (first == last) {
    return widen<N>(1.0 / last);
  } else {
    return fma(atanh_series<first + 2, last>(x), x, 1.0 / first);
  }
}

}  // namespace inline_math

/// Within 2 ulp from -708 to 709. Beyond those it stays at their values, and a NaN stays one.
template <Plain N>
ADHEX_INLINE N inline_exp(N a) {
  using namespace inline_math;
  // A sum with this is rounded to a whole number, whose low bits are then a biased exponent.
  constexpr double rounder = 0x1.8p52 + exponent_bias;
  const N x = smaller(widen<N>(709), larger(widen<N>(-708), a));
  const N rounded = fma(x, std::numbers::log2e, rounder);
  const N doublings = rounded - rounder;
  const N r = fma(doublings, -ln2_remainder, fma(doublings, -std::numbers::ln2, x));
  const N r2 = r * r;
  const N tail = fma(exp_series<3, 13>(r2), r, exp_series<2, 12>(r2));
  const N scale = __builtin_bit_cast(N, __builtin_bit_cast(Bits<N>, rounded) << mantissa_bits);
  return fma(fma(tail, r2, r), scale, scale);
}

/// The same, in half the operations where |a| < 1/16 in every lane, as in the step of a slow gate.
template <Plain N>
ADHEX_INLINE N inline_exp_near_zero(N a) {
  using namespace inline_math;
  constexpr double reach = 1.0 / 16;
  const N a2 = a * a;
  const N series = 1.0 + fma(fma(exp_series<3, 7>(a2), a, exp_series<2, 8>(a2)), a2, a);
  if (all_below(a2, reach * reach)) return series;
  return where(a2 < reach * reach, series, inline_exp(a));
}

/// Within 3 ulp for a positive normal number, and NaN for any other.
template <Plain N>
ADHEX_INLINE N inline_log(N a) {
  using namespace inline_math;
  using Limits = std::numeric_limits<double>;
  constexpr auto least = std::bit_cast<std::uint64_t>(std::numbers::sqrt2 / 2);
  constexpr auto one = std::bit_cast<std::uint64_t>(1.0);
  constexpr auto whole = std::bit_cast<std::uint64_t>(0x1p52);
  // a = m 2^doublings, where m is within a factor of sqrt(2) of 1.
  const auto bits = __builtin_bit_cast(Bits<N>, a);
  const auto exponent = (bits + (one - least)) >> mantissa_bits;
  const N m = __builtin_bit_cast(N, bits + one - (exponent << mantissa_bits));
  const N doublings = __builtin_bit_cast(N, exponent | whole) - (0x1p52 + exponent_bias);
  const N s = (m - 1.0) / (m + 1.0);
  const N log_m = 2.0 * fma(s * (s * s), atanh_series<3, 21>(s * s), s);
  const N result = where(a <= Limits::max(), fma(doublings, std::numbers::ln2, log_m), a * 0.0);
  return where(a >= Limits::min(), result, Limits::quiet_NaN());
}

template <AnyDual A>
ADHEX_INLINE auto inline_exp(const A& a) {
  const auto value = inline_exp(a.value);
  return chain(value, value, a);
}

template <AnyDual A>
ADHEX_INLINE auto inline_exp_near_zero(const A& a) {
  const auto value = inline_exp_near_zero(a.value);
  return chain(value, value, a);
}

template <AnyDual A>
ADHEX_INLINE auto inline_log(const A& a) {
  return chain(inline_log(a.value), 1.0 / a.value, a);
}

}  // namespace adhex::model
