// What a result says of how it was computed.
#pragma once

#include <cstdint>

#include "base/fields.hpp"

namespace adhex::sweep {

/// The ledgers of all blocks, added up. Counts are of ghost values; recomputation is left out.
struct Receipt {
  std::uint64_t expected = 0;  ///< By the plan.
  std::uint64_t sent = 0;
  std::uint64_t applied = 0;
  std::uint64_t sent_hash = 0;
  std::uint64_t applied_hash = 0;
  ADHEX_FIELDS(expected, sent, applied, sent_hash, applied_hash)

  void add(const Receipt& other) {
    expected += other.expected;
    sent += other.sent;
    applied += other.applied;
    sent_hash += other.sent_hash;
    applied_hash += other.applied_hash;
  }
  bool balanced() const {
    return expected == sent && expected == applied && sent_hash == applied_hash;
  }
  bool operator==(const Receipt&) const = default;
};

}  // namespace adhex::sweep
