// The arrays in which a block's values rest between two rounds, and the parity that each must have.
// See base/parity.hpp.
#pragma once

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/parity.hpp"

namespace adhex::model {

/// Memory that holds one kind of values.
struct Guarded {
  std::string_view name;
  /// Nothing if the values are checked when they are used, and not while they rest.
  std::optional<Parity> parity;
  std::vector<std::span<const std::byte>> parts;

  void add(const auto& array) { add_bytes(std::as_bytes(std::span(array))); }
  void add_bytes(std::span<const std::byte> bytes);

  /// These three read all of it.
  Parity actual_parity() const;
  /// The bits in which that differs from `parity`, if there is one.
  Parity difference() const { return parity ? *parity ^ actual_parity() : 0; }
  /// Throws halo::Corrupted unless it has its parity.
  void check() const;
};

void throw_corrupted(std::string_view name, bool spares_saves = false);

}  // namespace adhex::model
