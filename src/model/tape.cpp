#include "model/tape.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "base/pipeline.hpp"

namespace adhex::model {
namespace {

/// A wavefront's first tile would meet each fresh page first, and the other threads would wait.
void touch_on_all_threads(std::span<double> values) {
  constexpr std::size_t page = 4096 / sizeof(double);
  constexpr std::size_t part = 1 << 19;
  if (Pipeline::runners() == 1) return;
  const auto parts = static_cast<int>((values.size() + part - 1) / part);
  Pipeline::run(parts, [&](Pipeline& /*all*/, int number) {
    const std::size_t end = std::min((number + 1) * part, values.size());
    for (std::size_t i = number * part; i < end; i += page) values[i] = 0;
  });
}

}  // namespace

void Tape::Slot::check(Parity read) const {
  if (read != parity) throw_corrupted("tape");
}

// Schedules divide by it, so it is never 0.
std::uint64_t Tape::bytes_of_round(std::size_t slot_size) {
  return std::max<std::size_t>(slot_size, 1) * sizeof(double);
}

void Tape::reserve(std::size_t rounds) {
  recorded_.clear();
  free_.clear();
  if (rounds != rounds_) {
    pages_ = {};
    rounds_ = expected_ = 0;  // In case there is no memory for the new one.
    pages_ = Pages::for_overwrite(rounds * slot_size_);
    rounds_ = rounds;
    if (use_ == Use::all) touch_on_all_threads(pages_.span());
  }
  for (std::size_t slot = 0; slot < rounds; ++slot)
    free_.push_back(pages_.data() + slot * slot_size_);
}

void Tape::expect(std::size_t size) {
  if (std::min(size, slot_size_) <= expected_) return;
  const std::size_t more = std::min(size + size / 8, slot_size_) - expected_;
  for (std::size_t slot = 0; slot < rounds_; ++slot)
    pages_.expect(slot * slot_size_ + expected_, more);
  expected_ += more;
}

Tape::Slot& Tape::record(Round round, std::size_t size) {
  ADHEX_CHECK(!free_.empty() && size <= slot_size_ && !recorded_.contains(round.first_step));
  const std::span slot(free_.back(), size);
  free_.pop_back();
  return recorded_[round.first_step] = {slot};
}

Tape::Slot Tape::release(Round round) {
  const auto entry = recorded_.extract(round.first_step);
  ADHEX_CHECK(!entry.empty());
  free_.push_back(entry.mapped().values.data());
  return entry.mapped();
}

Guarded Tape::guarded() const {
  Guarded slots{"tape"};
  for (const auto& [step, slot] : recorded_) slots.add(slot.values);
  return slots;
}

}  // namespace adhex::model
