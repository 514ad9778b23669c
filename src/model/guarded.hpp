// The arrays in which a block's values rest between two rounds, and the parity that each must have.
// See base/parity.hpp.
#pragma once

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/parity.hpp"

namespace adhex::model {

// Whatever a save rests on is checked after its use, and before that save is handed over. So the
// flip that a check finds has reached no save, and the job goes on as after a crash. New checks
// must keep that order. See journal/saves-check-their-ground.md.

/// Throws halo::Corrupted unless `difference`, between an actual parity and the expected one, is 0.
/// Only one bit shows a flip. More may be a late effect of an older fault, so no save is spared.
void check_parity(std::string_view name, Parity difference);
/// For a check by other means, such as a fingerprint.
void throw_corrupted(std::string_view name, bool spares_saves = true);

/// Memory that holds one kind of values.
struct Guarded {
  std::string_view name;
  /// Nothing if the values are checked when they are used, and not while they rest.
  std::optional<Parity> parity;
  std::vector<std::span<const std::byte>> parts;

  void add(const auto& array) { add_bytes(std::as_bytes(std::span(array))); }
  void add_values(const auto&... values) { (add(std::span(&values, 1)), ...); }
  void add_bytes(std::span<const std::byte> bytes);

  /// These three read all of it.
  Parity actual_parity() const;
  /// The bits in which that differs from `parity`, if there is one.
  Parity difference() const { return parity ? *parity ^ actual_parity() : 0; }
  void check() const { check_parity(name, difference()); }
};

}  // namespace adhex::model
