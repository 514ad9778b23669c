#include "model/tape.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/crew.hpp"
#include "base/error.hpp"

namespace adhex::model {
namespace {

/// A wavefront's first tile would meet each fresh page first, and the other threads would wait.
void touch_on_all_threads(std::span<double> values) {
  constexpr std::size_t page = 4096 / sizeof(double);
  constexpr std::size_t part = 1 << 19;
  if (Crew::runners() == 1) return;
  const auto parts = static_cast<int>((values.size() + part - 1) / part);
  share_parts(parts, [&](int number) {
    const std::size_t end = std::min((number + 1) * part, values.size());
    for (std::size_t i = number * part; i < end; i += page) values[i] = 0;
  });
}

}  // namespace

void Tape::Slot::check(Parity read) const { check_parity("tape", read ^ parity); }

// Schedules divide by it, so it is never 0.
std::uint64_t Tape::bytes_of_round(std::size_t slot_size) {
  return std::max<std::size_t>(slot_size, 1) * sizeof(double);
}

void Tape::claim(const TapePool::Claim& claim) {
  pool_->change(claim_, claim);
  claim_ = claim;
}

void Tape::clear() {
  pool_->give_back(std::exchange(released_, {}));
  for (const auto& [step, slot] : std::exchange(recorded_, {})) pool_->give_back(slot.values);
  claim({.reserved = claim_.reserved});
  end_ = TapePool::End::low;
  last_recorded_ = 0;
  sizes_vary_ = false;
}

void Tape::leave_pool() {
  clear();
  claim({});
  rounds_ = 0;
}

void Tape::set_slot_size(std::size_t slot_size) {
  leave_pool();
  slot_size_ = slot_size;
}

void Tape::draw_on(std::shared_ptr<TapePool> pool) {
  ADHEX_CHECK(use_ == Use::part);
  if (pool == pool_) return;
  leave_pool();
  pool_ = std::move(pool);
}

void Tape::reserve(std::size_t rounds) {
  if (rounds == rounds_) return clear();
  leave_pool();
  claim({.reserved = rounds * bytes_of_round(slot_size_)});
  if (use_ == Use::all) {
    const std::span all = pool_->take(claim_.reserved / sizeof(double));
    pool_->give_back(all);
    touch_on_all_threads(all);
  }
  rounds_ = rounds;
}

void Tape::hold_beside(std::uint64_t bytes) { claim({claim_.reserved, claim_.expected, bytes}); }

void Tape::expect(std::size_t size) {
  const std::uint64_t bytes = rounds_ * std::min(size, slot_size_) * sizeof(double);
  if (bytes != claim_.expected) claim({claim_.reserved, bytes, claim_.beside});
}

Tape::Slot& Tape::record(Round round, std::size_t size) {
  ADHEX_CHECK(recorded_.size() < rounds_ && size <= slot_size_ &&
              !recorded_.contains(round.first_step));
  const bool begins_segment = round.first_step < std::exchange(last_recorded_, round.first_step);
  if (begins_segment) end_ = end_ == TapePool::End::low ? TapePool::End::high : TapePool::End::low;
  sizes_vary_ = sizes_vary_ || (!released_.empty() && released_.size() != size);
  if (sizes_vary_ || released_.empty()) {
    pool_->give_back(std::exchange(released_, {}));
    released_ = pool_->take(size, end_);
  }
  Slot& slot = recorded_[round.first_step];
  slot.values = std::exchange(released_, {});
  return slot;
}

Tape::Slot Tape::release(Round round) {
  const auto entry = recorded_.extract(round.first_step);
  ADHEX_CHECK(!entry.empty());
  pool_->give_back(std::exchange(released_, entry.mapped().values));
  return entry.mapped();
}

Guarded Tape::guarded() const {
  Guarded slots{"tape"};
  for (const auto& [step, slot] : recorded_) slots.add(slot.values);
  return slots;
}

}  // namespace adhex::model
