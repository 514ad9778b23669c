// A number that may be known to be zero. That is settled once the code is inlined, so a formula
// that is written for the general case loses its idle terms. Only the sign of a zero can change.
#pragma once

#include "model/numbers/dual.hpp"

namespace adhex::model {

template <class N>
struct OrZero {
  N value{};  ///< +0 if it is known to be zero.
  bool zero = true;

  ADHEX_INLINE friend OrZero operator+(const OrZero& a, const OrZero& b) {
    return a.zero ? b : b.zero ? a : OrZero{a.value + b.value, false};
  }
  ADHEX_INLINE friend OrZero operator-(const OrZero& a, const OrZero& b) {
    return b.zero ? a : OrZero{a.zero ? -b.value : a.value - b.value, false};
  }
  ADHEX_INLINE friend OrZero operator*(const OrZero& a, const OrZero& b) {
    return a.zero || b.zero ? OrZero{} : OrZero{a.value * b.value, false};
  }
  ADHEX_INLINE friend OrZero operator*(double a, const OrZero& b) {
    return b.zero ? b : OrZero{a * b.value, false};
  }

  ADHEX_INLINE friend OrZero fma(const OrZero& a, const OrZero& b, const OrZero& c) {
    return a.zero || b.zero ? c : c.zero ? a * b : OrZero{fma(a.value, b.value, c.value), false};
  }
  ADHEX_INLINE friend OrZero fma(double a, const OrZero& b, const OrZero& c) {
    return b.zero ? c : c.zero ? a * b : OrZero{fma(a, b.value, c.value), false};
  }
  ADHEX_INLINE friend OrZero fnma(const OrZero& a, const OrZero& b, const OrZero& c) {
    return a.zero || b.zero ? c : OrZero{fnma(a.value, b.value, c.value), false};
  }
  ADHEX_INLINE friend OrZero fnma(double a, const OrZero& b, const OrZero& c) {
    if constexpr (is_dual<N>) {
      return fma(-a, b, c);
    } else {
      return fnma(OrZero{widen<N>(a), false}, b, c);
    }
  }
};

}  // namespace adhex::model
