// An exact check on memory that costs one instruction for each value that is stored.
//
// An array's parity is the XOR of all its 64-bit words. Whoever changes a value XORs the old and
// the new one into a running parity, which therefore stays the array's. If a bit flips in memory,
// the two differ from then on, however often that value is overwritten. So they need to be compared
// only before something is made to last.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>

namespace adhex {

using Parity = std::uint64_t;

/// A last word that is not whole is filled with zeros. Idle threads may take parts of the work.
Parity parity_of(std::span<const std::byte> bytes);

/// Stores `value`, and keeps the running parity of the array that holds `place`.
[[gnu::always_inline]] inline void replace(double& place, double value, Parity& parity) {
  parity ^= std::bit_cast<Parity>(place) ^ std::bit_cast<Parity>(value);
  place = value;
}

/// Adds the XOR of some changes to a running parity that other threads may be changing too.
inline void merge_into(Parity& shared, Parity changes) {
  if (changes != 0) __atomic_fetch_xor(&shared, changes, __ATOMIC_RELAXED);
}

}  // namespace adhex
