#include "base/pages.hpp"

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <map>
#include <mutex>
#include <new>
#include <utility>

#include "base/first_touch.hpp"
#include "base/fork.hpp"
#include "base/memory_ceiling.hpp"

namespace adhex {
namespace {

constexpr std::size_t huge_page_bytes = 2 << 20;

std::size_t in_whole_pages(std::size_t count) {
  const std::size_t per_page = static_cast<std::size_t>(getpagesize()) / sizeof(double);
  return (count + per_page - 1) / per_page * per_page;
}

/// Gives an array another size, and keeps its touched memory. If that fails, it is released.
double* resize_mapping(double* data, std::size_t old_count, std::size_t count) {
  const std::size_t old_bytes = old_count * sizeof(double);
  const std::size_t bytes = in_whole_pages(count) * sizeof(double);
  if (mremap(data, old_bytes, bytes, 0) != MAP_FAILED) return data;
  // Huge pages stay whole only if they move by a multiple of their size.
  auto* const room = static_cast<char*>(
      mmap(nullptr, bytes + huge_page_bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  if (room != MAP_FAILED) {
    const std::size_t before =
        (std::bit_cast<std::uintptr_t>(data) - std::bit_cast<std::uintptr_t>(room)) %
        huge_page_bytes;
    if (before > 0) munmap(room, before);
    munmap(room + before + bytes, huge_page_bytes - before);
    void* const moved =
        mremap(data, old_bytes, bytes, MREMAP_MAYMOVE | MREMAP_FIXED, room + before);
    if (moved != MAP_FAILED) return static_cast<double*>(moved);
    // The room is left alone: a failed call may have freed it for another thread.
  }
  munmap(data, old_bytes);
  return nullptr;
}

/// Freed arrays, by their size. They never make the process larger than it has been in use.
class Spares {
 public:
  static Spares& all() {
    static Spares& spares = *new Spares;  // Threads may still free Pages while the process ends.
    return spares;
  }

  void add(double* data, std::size_t count) {
    const std::lock_guard lock(mutex_);
    arrays_.emplace(count, data);
  }

  void set_reserve(std::span<double> reserve) {
    const std::lock_guard lock(mutex_);
    if (!reserve_.empty()) munmap(reserve_.data(), reserve_.size_bytes());
    reserve_ = reserve;
  }

  /// One of exactly this size, a part of the reserve, or one of about this size. The next job's or
  /// epoch's blocks are seldom just like the last one's. As much as is lacking is released.
  double* take(std::size_t count) {
    Arrays::node_type like;
    {
      const std::lock_guard lock(mutex_);
      if (const auto array = arrays_.extract(count)) return array.mapped();
      if (in_whole_pages(count) <= reserve_.size())
        return std::exchange(reserve_, reserve_.subspan(in_whole_pages(count))).data();
      like = extract_like(count);
    }
    const std::size_t found = like ? like.key() : 0;
    if (found < count) release(count - found);
    return like ? resize_mapping(like.mapped(), found, count) : nullptr;
  }

  /// The smallest go first. Of a far larger one only the start goes, which a tape touches first.
  void release(std::size_t count) {
    set_reserve({});
    const std::lock_guard lock(mutex_);
    while (count > 0 && !arrays_.empty()) {
      auto array = arrays_.extract(arrays_.begin());
      const std::size_t size = array.key();
      const std::size_t part = count < size / 2 ? std::min(in_whole_pages(count), size) : size;
      munmap(array.mapped(), part * sizeof(double));
      count -= std::min(count, part);
      array.key() -= part;
      array.mapped() += part;
      if (part < size) arrays_.insert(std::move(array));
    }
  }

 private:
  using Arrays = std::multimap<std::size_t, double*>;

  /// The nearest in size, if it is within a factor of two.
  Arrays::node_type extract_like(std::size_t count) {
    const auto first = arrays_.upper_bound(count / 2);
    const auto end = arrays_.lower_bound(2 * count);
    if (first == end) return {};
    auto best = arrays_.lower_bound(count);
    if (best == end || (best != first && count - std::prev(best)->first < best->first - count))
      --best;
    return arrays_.extract(best);
  }

  ForkSafeMutex mutex_;
  Arrays arrays_;
  std::span<double> reserve_;
};

}  // namespace

void release_spare_memory() {
  Spares::all().release(SIZE_MAX);
  malloc_trim(0);
}

bool has_memory() {
  const auto can_map = [] {
    constexpr std::size_t bytes = 16 << 20;
    void* memory = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    return memory != MAP_FAILED && munmap(memory, bytes) == 0;
  };
  if (can_map()) return true;
  release_spare_memory();
  return can_map();
}

Pages::Pages(std::size_t count, bool zeroed) : size_(count) {
  if (count == 0) return;
  data_ = Spares::all().take(count);
  if (data_ != nullptr) {
    if (zeroed) std::fill_n(data_, count, 0.0);
    return;
  }
  const std::size_t bytes = count * sizeof(double);
  if (zeroed) stay_under_ceiling(bytes);
  void* memory = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw std::bad_alloc();
  madvise(memory, bytes, MADV_HUGEPAGE);
  data_ = static_cast<double*>(memory);
}

void Pages::give_to_reserve(Pages touched) {
  Spares::all().set_reserve(touched.span());
  touched.data_ = nullptr;
}

Pages::Pages(Pages&& other) noexcept
    : data_(std::exchange(other.data_, nullptr)),
      size_(std::exchange(other.size_, 0)),
      expected_(std::exchange(other.expected_, false)) {}

Pages& Pages::operator=(Pages&& other) noexcept {
  std::swap(data_, other.data_);
  std::swap(size_, other.size_);
  std::swap(expected_, other.expected_);
  return *this;
}

void Pages::expect(std::size_t first, std::size_t count) {
  expected_ = true;
  expect_writes(span().subspan(first, count));
}

void Pages::discard(std::size_t first, std::size_t count) {
  if (expected_) forget_expected(span().subspan(first, count));
  madvise(data_ + first, count * sizeof(double), MADV_DONTNEED);
}

Pages::~Pages() {
  if (expected_) forget_expected(span());
  if (data_ != nullptr) Spares::all().add(data_, size_);
}

}  // namespace adhex
