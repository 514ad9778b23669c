// The memory in which a stepper records rounds until it reverses them. Each round has a slot, whose
// contents only the stepper understands.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <span>

#include "model/equation.hpp"
#include "model/guarded.hpp"
#include "model/tape_pool.hpp"

namespace adhex::model {

class Tape {
 public:
  /// Whether rounds may be smaller than `slot_size`.
  enum class Use : std::uint8_t { part, all };

  struct Slot {
    std::span<double> values;
    /// Of the values that were recorded, which need not fill the slot.
    Parity parity = 0;

    /// Throws halo::Corrupted unless those that the reverse pass has read have that parity.
    /// Nothing else reads them, so a flip among them has reached no save.
    void check(Parity read) const;
  };

  /// No round needs more than `slot_size` doubles.
  Tape(std::size_t slot_size, Use use) : slot_size_(slot_size), use_(use) {}
  Tape(const Tape&) = delete;
  Tape& operator=(const Tape&) = delete;
  ~Tape() { leave_pool(); }

  /// The most that a round takes.
  static std::uint64_t bytes_of_round(std::size_t slot_size);

  /// This is also a reserve(0).
  void set_slot_size(std::size_t slot_size);
  /// At first it has a pool of its own. A change of pools is also a reserve(0).
  void draw_on(std::shared_ptr<TapePool> pool);
  /// Forgets what was recorded, and makes room for this many rounds at a time.
  void reserve(std::size_t rounds);
  /// Forgets what was recorded, expected and held beside it, and keeps its room.
  void clear();
  /// Counts so many bytes of its block's against the pool's limit. May throw Outgrown.
  void hold_beside(std::uint64_t bytes);
  /// Says that rounds of about `size` doubles will be recorded, so that idle threads may touch the
  /// memory first.
  void expect(std::size_t size);

  /// Gives a free slot to a round that is not on the tape. The stepper sets its parity. May throw
  /// Outgrown.
  Slot& record(Round round, std::size_t size);
  /// Frees the round's slot, which keeps its values until the next call of this or record().
  Slot release(Round round);

  /// The slots that are in use.
  Guarded guarded() const;

 private:
  void claim(const TapePool::Claim& claim);
  void leave_pool();

  std::size_t slot_size_;
  Use use_;
  std::size_t rounds_ = 0;
  std::shared_ptr<TapePool> pool_ = std::make_shared<TapePool>();
  TapePool::Claim claim_;
  bool sizes_vary_ = false;  ///< If not, it uses its own slots again, so they leave no gaps at all.
  TapePool::End end_ = TapePool::End::low;  ///< At which the latest segment lies.
  int last_recorded_ = 0;                   ///< That round's first step.
  std::span<double> released_;              ///< The last slot that was, until the pool gets it.
  std::map<int, Slot> recorded_;            ///< By the round's first step.
};

}  // namespace adhex::model
