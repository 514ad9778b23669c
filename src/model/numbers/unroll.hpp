// Loops whose counter is known at compile time, for tuples and for arrays that stay in registers.
#pragma once

#include <tuple>
#include <utility>

#include "model/numbers/lanes.hpp"

namespace adhex::model {

/// A number that is known at compile time, as an argument.
template <int n>
using Constant = std::integral_constant<int, n>;

template <int... n>
ADHEX_INLINE auto tuple_of(const auto& make, std::integer_sequence<int, n...> /*numbers*/) {
  return std::tuple<decltype(make(Constant<n>{}))...>{make(Constant<n>{})...};
}

/// The tuple of make(0) ... make(count - 1).
template <int count>
ADHEX_INLINE auto tuple_of(const auto& make) {
  return tuple_of(make, std::make_integer_sequence<int, count>{});
}

template <int... n>
ADHEX_INLINE void unroll(const auto& visit, std::integer_sequence<int, n...> /*numbers*/) {
  (visit(Constant<n>{}), ...);
}

/// Calls visit(0) ... visit(count - 1).
template <int count>
ADHEX_INLINE void unroll(const auto& visit) {
  unroll(visit, std::make_integer_sequence<int, count>{});
}

}  // namespace adhex::model
