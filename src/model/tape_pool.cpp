#include "model/tape_pool.hpp"

#include <algorithm>

#include "base/error.hpp"

namespace adhex::model {
namespace {

constexpr std::size_t word = sizeof(double);
constexpr std::size_t huge_page = (2 << 20) / word;

/// Slots take whole cache lines.
std::size_t in_lines(std::size_t size) { return (size + 7) / 8 * 8; }

}  // namespace

void TapePool::set_limit(const Limit& limit) {
  const std::lock_guard lock(mutex_);
  limit_ = limit;
  trim_to(room_for_slots());
}

void TapePool::change(const Claim& from, const Claim& to) {
  const std::lock_guard lock(mutex_);
  if (to.beside > from.beside) check_room(to.beside - from.beside);
  if (to.expected > from.expected && arenas_.empty()) add_arena(1);
  claimed_.reserved += to.reserved - from.reserved;
  claimed_.expected += to.expected - from.expected;
  claimed_.beside += to.beside - from.beside;
  most_expected_ = claimed_.expected == 0 ? 0 : std::max(most_expected_, claimed_.expected);
  if (claimed_.reserved == 0) {
    ADHEX_CHECK(in_slots_ == 0);
    arenas_.clear();
    resident_ = touched_ahead_ = 0;
  }
  if (to.beside > from.beside) trim_to(room_for_slots());
  if (to.expected > from.expected) touch_expected();
}

std::span<double> TapePool::take(std::size_t size, End end) {
  if (size == 0) return {};
  const std::lock_guard lock(mutex_);
  check_room(size * word);
  std::span<double> slot;
  if (end == End::high && !arenas_.empty()) slot = cut_high(arenas_.front(), size);
  for (auto arena = arenas_.begin(); slot.empty() && arena != arenas_.end(); ++arena)
    slot = cut_low(*arena, size);
  if (slot.empty()) slot = cut_low(add_arena(size), size);
  in_slots_ += slot.size_bytes();
  trim_to(room_for_slots());
  return slot;
}

void TapePool::give_back(std::span<double> slot) {
  if (slot.empty()) return;
  const std::lock_guard lock(mutex_);
  const auto arena = std::ranges::find_if(arenas_, [&](const Arena& one) {
    return one.pages.data() <= slot.data() && slot.data() < one.pages.data() + one.pages.size();
  });
  ADHEX_CHECK(arena != arenas_.end());
  in_slots_ -= slot.size_bytes();
  std::size_t first = slot.data() - arena->pages.data();
  std::size_t end = first + in_lines(slot.size());
  if (const auto next = arena->gaps.extract(end)) end = next.mapped();
  const auto after = arena->gaps.lower_bound(first);
  if (after != arena->gaps.begin() && std::prev(after)->second == first)
    first = std::prev(after)->first;
  arena->gaps[first] = end;
}

std::uint64_t TapePool::most_expected() const {
  const std::lock_guard lock(mutex_);
  return most_expected_;
}

std::uint64_t TapePool::resident() const {
  const std::lock_guard lock(mutex_);
  return resident_;
}

std::span<double> TapePool::cut_low(Arena& arena, std::size_t size) {
  const auto gap = std::ranges::find_if(
      arena.gaps, [&](const auto& one) { return one.second - one.first >= size; });
  return gap == arena.gaps.end() ? std::span<double>() : cut(arena, gap->first, size);
}

std::span<double> TapePool::cut_high(Arena& arena, std::size_t size) {
  const std::size_t top =
      std::max(arena.used, in_lines(std::min(most_expected_, room_for_slots()) / word));
  for (auto gap = arena.gaps.rbegin(); gap != arena.gaps.rend(); ++gap) {
    const std::size_t end = std::min(gap->second, top);
    if (gap->first + size <= end) return cut(arena, end - in_lines(size), size);
  }
  return {};
}

std::span<double> TapePool::cut(Arena& arena, std::size_t first, std::size_t size) {
  const auto gap = std::prev(arena.gaps.upper_bound(first));
  const std::size_t end = first + in_lines(size);
  if (end < gap->second) arena.gaps[end] = gap->second;
  gap->second = first;
  if (gap->first == first) arena.gaps.erase(gap);
  arena.used = std::max(arena.used, end);
  for (std::size_t page = first / huge_page; page * huge_page < first + size; ++page) {
    if (!arena.may_be_resident[page]) resident_ += huge_page * word;
    arena.may_be_resident[page] = true;
  }
  return arena.pages.span().subspan(first, size);
}

/// An earlier job may have touched its pages, so all count as resident.
TapePool::Arena& TapePool::add_arena(std::size_t least) {
  const std::size_t all =
      std::min(std::max(limit_.reserved, claimed_.reserved), limit_.bytes) / word;
  std::size_t lacking = all;
  for (const Arena& arena : arenas_) lacking -= std::min(lacking, arena.pages.size());
  const std::size_t size = in_lines(std::max({least, lacking, all / 16}));
  const std::size_t pages = (size + huge_page - 1) / huge_page;
  arenas_.push_back({Pages::for_overwrite(size), {{0, size}}, std::vector(pages, true)});
  resident_ += pages * huge_page * word;
  return arenas_.back();
}

void TapePool::check_room(std::uint64_t more) const {
  if (limit_.is_enforced && in_slots_ + claimed_.beside + more > limit_.bytes) throw Outgrown();
}

std::uint64_t TapePool::room_for_slots() const {
  return limit_.bytes - std::min(limit_.bytes, claimed_.beside);
}

void TapePool::trim_to(std::uint64_t bytes) {
  for (auto arena = arenas_.rbegin(); arena != arenas_.rend(); ++arena) {
    for (auto gap = arena->gaps.rbegin(); gap != arena->gaps.rend() && resident_ > bytes; ++gap) {
      const std::size_t lowest = (gap->first + huge_page - 1) / huge_page;
      const std::size_t end = gap->second / huge_page;
      const std::uint64_t before = resident_;
      std::size_t page = end;
      while (page > lowest && resident_ > bytes) {
        if (arena->may_be_resident[--page]) resident_ -= huge_page * word;
        arena->may_be_resident[page] = false;
      }
      if (resident_ < before) arena->pages.discard(page * huge_page, (end - page) * huge_page);
    }
  }
}

void TapePool::touch_expected() {
  Pages& pages = arenas_.front().pages;
  const std::size_t end = std::min(most_expected_ / word, pages.size());
  if (end < touched_ahead_ + huge_page || end * word > room_for_slots()) return;
  pages.expect(touched_ahead_, end - touched_ahead_);
  touched_ahead_ = end;
}

}  // namespace adhex::model
