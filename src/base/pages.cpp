#include "base/pages.hpp"

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <mutex>
#include <new>
#include <utility>

#include "base/first_touch.hpp"
#include "base/fork.hpp"

namespace adhex {
namespace {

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

  /// One of exactly this size, or a part of the reserve. If there is none, as much is released to
  /// make room for a new one.
  double* take(std::size_t count) {
    {
      const std::lock_guard lock(mutex_);
      if (const auto array = arrays_.extract(count)) return array.mapped();
      const std::size_t per_page = static_cast<std::size_t>(getpagesize()) / sizeof(double);
      const std::size_t whole_pages = (count + per_page - 1) / per_page * per_page;
      if (whole_pages <= reserve_.size())
        return std::exchange(reserve_, reserve_.subspan(whole_pages)).data();
    }
    release(count);
    return nullptr;
  }

  void release(std::size_t count) {
    set_reserve({});
    const std::lock_guard lock(mutex_);
    for (std::size_t released = 0; released < count && !arrays_.empty();) {
      const auto array = arrays_.extract(arrays_.begin());
      munmap(array.mapped(), array.key() * sizeof(double));
      released += array.key();
    }
  }

 private:
  ForkSafeMutex mutex_;
  std::multimap<std::size_t, double*> arrays_;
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
