// The memory in which a stepper records rounds until it reverses them. Each round has a slot, whose
// contents only the stepper understands.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "base/pages.hpp"
#include "model/equation.hpp"
#include "model/guarded.hpp"

namespace adhex::model {

class Tape {
 public:
  /// How much of a slot a round writes. Memory that is never written costs nothing.
  enum class Use : std::uint8_t { part, all };

  struct Slot {
    std::span<double> values;
    /// Of the values that were recorded, which need not fill the slot.
    Parity parity = 0;

    /// Throws halo::Corrupted unless those that the reverse pass has read have that parity.
    void check(Parity read) const;
  };

  /// No round needs more than `slot_size` doubles.
  Tape(std::size_t slot_size, Use use) : slot_size_(slot_size), use_(use) {}

  /// What bytes() will be for each round that is reserved.
  static std::uint64_t bytes_of_round(std::size_t slot_size);
  std::uint64_t bytes() const { return rounds_ * bytes_of_round(slot_size_); }

  /// Forgets what was recorded, and makes room for this many rounds at a time.
  void reserve(std::size_t rounds);
  /// Says that rounds of about `size` doubles will be recorded, so that idle threads may touch the
  /// memory first.
  void expect(std::size_t size);

  /// Gives a free slot to a round that is not on the tape. The stepper sets its parity.
  Slot& record(Round round, std::size_t size);
  /// Frees the round's slot, which keeps its values until the next record().
  Slot release(Round round);

  /// The slots that are in use.
  Guarded guarded() const;

 private:
  std::size_t slot_size_;
  Use use_;
  std::size_t rounds_ = 0;
  Pages pages_;
  std::size_t expected_ = 0;  ///< Of each slot: see Pages::expect().
  std::vector<double*> free_;
  std::map<int, Slot> recorded_;  ///< By the round's first step.
};

}  // namespace adhex::model
