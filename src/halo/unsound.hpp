// The errors by which a block reports that one of its checks has failed.
#pragma once

#include <stdexcept>
#include <string>

namespace adhex::halo {

/// What was computed can't be trusted: a tally or a recomputed state does not agree.
struct Unsound : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// A block's memory no longer holds what the block stored there. No other machine can cause that.
struct Corrupted : Unsound {
  explicit Corrupted(const std::string& what, bool after_saves = false)
      : Unsound(what), spares_saves(after_saves) {}

  /// Whether the change is known to have reached none of the saves that the block has handed over.
  bool spares_saves;
};

}  // namespace adhex::halo
