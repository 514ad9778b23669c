// An addition that keeps its rounding error. It needs arithmetic that is not contracted.
#pragma once

namespace adhex {

/// Adds `value` to `sum`, and what that rounds away to `error`. N is a double or a vector of them.
template <class N>
[[gnu::always_inline]] inline void add_keeping_error(N& sum, N& error, const N& value) {
  const N total = sum + value;
  const N taken = total - sum;
  error += (sum - (total - taken)) + (value - taken);
  sum = total;
}

}  // namespace adhex
