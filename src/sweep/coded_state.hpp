// A coded state that rests in memory, as a checkpoint or a midpoint.
#pragma once

#include "base/bytes.hpp"
#include "model/guarded.hpp"

namespace adhex::sweep {

class CodedState {
 public:
  CodedState() = default;
  /// The state is that before `round`.
  CodedState(int round, Bytes bytes)
      : round_(round), bytes_(std::move(bytes)), parity_(actual_parity()) {}

  int round() const { return round_; }
  std::size_t size() const { return bytes_.size(); }
  std::string_view memory() const { return bytes_.view(); }
  /// For any use of it, so a flip that this finds has reached no save. Throws halo::Corrupted.
  const Bytes& checked() const {
    model::check_parity("checkpoints", parity_ ^ actual_parity());
    return bytes_;
  }

 private:
  Parity actual_parity() const { return parity_of(std::as_bytes(std::span(memory()))) ^ round_; }

  int round_ = 0;
  Bytes bytes_;
  Parity parity_ = 0;
};

}  // namespace adhex::sweep
