// Polynomials of one fixed degree: the one through given points, and its value.
#pragma once

#include <array>

#include "model/numbers/dual.hpp"
#include "model/numbers/unroll.hpp"

namespace adhex::model {

inline constexpr int polynomial_terms = 8;

/// The coefficients, from the constant one up.
template <class N>
using Polynomial = std::array<N, polynomial_terms>;

/// The points of [-1, 1] whose interpolant is nearly the best polynomial: cos((2 k + 1) pi / 16).
inline constexpr double chebyshev_nodes[polynomial_terms] = {0.19509032,  -0.19509032, 0.55557023,
                                                             -0.55557023, 0.83146961,  -0.83146961,
                                                             0.98078528,  -0.98078528};

/// The polynomial that has `values` at `nodes`, by Newton's divided differences.
template <class N>
ADHEX_INLINE Polynomial<N> interpolant(const double (&nodes)[polynomial_terms],
                                       Polynomial<N> values) {
  constexpr int last = polynomial_terms - 1;
  for (int order = 1; order <= last; ++order) {
    for (int k = last; k >= order; --k) {
      values[k] = (values[k] - values[k - 1]) / (nodes[k] - nodes[k - order]);
    }
  }
  for (int node = last - 1; node >= 0; --node) {
    for (int k = node; k < last; ++k) values[k] = fma(-nodes[node], values[k + 1], values[k]);
  }
  return values;
}

template <class N, class X>
ADHEX_INLINE X horner(const Polynomial<N>& polynomial, const X& x) {
  constexpr int last = polynomial_terms - 1;
  X sum = fma(polynomial[last], x, polynomial[last - 1]);
  unroll<last - 1>([&](int i) ADHEX_INLINE_LAMBDA { sum = fma(sum, x, polynomial[last - 2 - i]); });
  return sum;
}

}  // namespace adhex::model
