// A quotient whose division is put off. A vector's division takes as long as some thirty products,
// so a sum of quotients is cheaper over a common denominator. That denominator must not overflow.
#pragma once

#include "model/numbers/dual.hpp"

namespace adhex::model {

template <class Top, class Bottom>
struct Fraction {
  Top top;
  Bottom bottom;
};

template <class Top, class Bottom>
ADHEX_INLINE Fraction<Top, Bottom> over(const Top& top, const Bottom& bottom) {
  return {top, bottom};
}

template <class A, class B, class C, class D>
ADHEX_INLINE auto operator+(const Fraction<A, B>& a, const Fraction<C, D>& b) {
  return over(fma(a.top, b.bottom, b.top * a.bottom), a.bottom * b.bottom);
}

template <class A, class B, class C>
ADHEX_INLINE auto operator+(const Fraction<A, B>& a, const C& b) {
  return over(fma(b, a.bottom, a.top), a.bottom);
}

template <class A, class B, class C, class D>
ADHEX_INLINE auto operator*(const Fraction<A, B>& a, const Fraction<C, D>& b) {
  return over(a.top * b.top, a.bottom * b.bottom);
}

template <class A, class B, class C, class D>
ADHEX_INLINE auto where(auto holds, const Fraction<A, B>& a, const Fraction<C, D>& b) {
  return over(where(holds, a.top, b.top), where(holds, a.bottom, b.bottom));
}

}  // namespace adhex::model
