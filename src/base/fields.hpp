// Plain data that can be sent and stored. See base/codec.hpp for the encoding.
#pragma once

#include <tuple>

/// Lists a struct's members in stored order. Add new members at the end only: data that lacks
/// them is read with their defaults.
#define ADHEX_FIELDS(...)                         \
  auto fields() { return std::tie(__VA_ARGS__); } \
  auto fields() const { return std::tie(__VA_ARGS__); }

namespace adhex {

/// Joins lambdas into one visitor for std::visit.
template <class... Cases>
struct Overloaded : Cases... {
  using Cases::operator()...;
};
template <class... Cases>
Overloaded(Cases...) -> Overloaded<Cases...>;

}  // namespace adhex
