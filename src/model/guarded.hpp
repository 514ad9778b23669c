// The arrays in which a block's values rest between two rounds.
#pragma once

#include <cstddef>
#include <span>
#include <string_view>
#include <vector>

namespace adhex::model {

/// Memory that holds one kind of values.
struct Guarded {
  std::string_view name;
  std::vector<std::span<const std::byte>> parts;

  void add(const auto& array) { parts.push_back(std::as_bytes(std::span(array))); }
};

}  // namespace adhex::model
