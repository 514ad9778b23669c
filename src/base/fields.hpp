// Plain data that can be sent and stored. See base/codec.hpp for the encoding.
#pragma once

#include <tuple>

/// Lists a struct's members in stored order. Add new members at the end only: data that lacks
/// them is read with their defaults.
///
/// `with_fields(use)` calls `use` with all of them, and `fields()` gives a tuple of references, to
/// compare by. They are templates because a tuple is slow to compile: plain functions would build
/// two for each struct, in every source that sees it.
#define ADHEX_FIELDS(...)                       \
  using ListsItsFields = void;                  \
  template <class Use>                          \
  decltype(auto) with_fields(Use&& use) {       \
    return use(__VA_ARGS__);                    \
  }                                             \
  template <class Use>                          \
  decltype(auto) with_fields(Use&& use) const { \
    return use(__VA_ARGS__);                    \
  }                                             \
  template <class Use = ::adhex::Tie>           \
  auto fields() const {                         \
    return with_fields(Use());                  \
  }

namespace adhex {

template <class T>
concept HasFields = requires {
  typename T::ListsItsFields;
};

struct Tie {
  template <class... Fields>
  auto operator()(const Fields&... fields) const {
    return std::tie(fields...);
  }
};

/// Joins lambdas into one visitor for std::visit.
template <class... Cases>
struct Overloaded : Cases... {
  using Cases::operator()...;
};
template <class... Cases>
Overloaded(Cases...) -> Overloaded<Cases...>;

}  // namespace adhex
