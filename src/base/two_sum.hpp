// An addition that keeps its rounding error. It needs arithmetic that is not contracted.
#pragma once

#include "base/parity.hpp"

namespace adhex {

/// Adds `value` to `sum`, and what that rounds away to `error`. N is a double or a vector of them.
template <class N>
[[gnu::always_inline]] inline void add_keeping_error(N& sum, N& error, const N& value) {
  const N total = sum + value;
  const N taken = total - sum;
  error += (sum - (total - taken)) + (value - taken);
  sum = total;
}

/// The same for two values in arrays that have this running parity.
[[gnu::always_inline]] inline void add_keeping_error(double& sum, double& error, double value,
                                                     Parity& parity) {
  double new_sum = sum;
  double new_error = error;
  add_keeping_error(new_sum, new_error, value);
  replace(sum, new_sum, parity);
  replace(error, new_error, parity);
}

}  // namespace adhex
