// The hash that a block's state had before some of a beat's rounds. There may be millions.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/bytes.hpp"
#include "base/fields.hpp"

namespace adhex::sweep {

class StateHashes {
 public:
  /// As they are saved. The encoding limits the entries of a list, but not the size of Bytes.
  struct Packed {
    Bytes rounds;
    Bytes hashes;
    ADHEX_FIELDS(rounds, hashes)
  };

  StateHashes() = default;
  /// Throws a Failure unless `packed` could have come from pack().
  explicit StateHashes(const Packed& packed);
  Packed pack() const { return {Bytes::adopt(rounds_), Bytes::adopt(hashes_)}; }

  void note(int round, std::uint64_t hash);
  std::optional<std::uint64_t> find(int round) const;

 private:
  std::vector<int> rounds_;  ///< Sorted.
  std::vector<std::uint64_t> hashes_;
};

}  // namespace adhex::sweep
