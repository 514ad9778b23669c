#include "base/first_touch.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <deque>
#include <mutex>

namespace adhex {
namespace {

std::atomic<double*> new_stride = nullptr;

/// Parts of living arrays that have not been touched, the most urgent first.
class Expected {
 public:
  static Expected& all() {
    static Expected& expected = *new Expected;
    return expected;
  }

  bool waiting() const { return (waiting_ || new_stride != nullptr) && !touching_; }

  void add(std::span<double> part) {
    const std::lock_guard lock(mutex_);
    parts_.push_back(part);
    waiting_ = true;
  }

  /// Returns when no thread touches `array` any more.
  void remove(std::span<double> array) {
    const std::scoped_lock lock(toucher_, mutex_);
    std::erase_if(parts_, [&](std::span<double> part) {
      return array.data() <= part.data() && part.data() < array.data() + array.size();
    });
    waiting_ = !parts_.empty();
  }

  void touch_some() {
    const std::unique_lock lock(toucher_, std::try_to_lock);
    if (!lock) return;
    touching_ = true;
    const std::span<double> piece = take();
    const std::size_t before = reinterpret_cast<std::uintptr_t>(piece.data()) % getpagesize();
    // A system that can't do this provides the pages when they are written.
    madvise(reinterpret_cast<char*>(piece.data()) - before, before + piece.size_bytes(),
            MADV_POPULATE_WRITE);
    touching_ = false;
  }

 private:
  std::span<double> take() {
    constexpr std::size_t huge_page = (2 << 20) / sizeof(double);
    const std::lock_guard lock(mutex_);
    if (double* const stride = new_stride.exchange(nullptr))
      parts_.emplace_front(stride, heap_stride_bytes / sizeof(double));
    if (parts_.empty()) return {};
    const std::span<double> piece =
        parts_.front().first(std::min(parts_.front().size(), huge_page));
    parts_.front() = parts_.front().subspan(piece.size());
    if (parts_.front().empty()) parts_.pop_front();
    waiting_ = !parts_.empty();
    return piece;
  }

  std::mutex mutex_;
  std::mutex toucher_;
  std::deque<std::span<double>> parts_;
  std::atomic<bool> waiting_ = false;
  std::atomic<bool> touching_ = false;
};

}  // namespace

void expect_writes(std::span<double> part) { Expected::all().add(part); }

void forget_expected(std::span<double> array) { Expected::all().remove(array); }

bool memory_is_expected() { return Expected::all().waiting(); }

void touch_expected_memory() { Expected::all().touch_some(); }

void expect_heap_stride(void* first) { new_stride = static_cast<double*>(first); }

}  // namespace adhex
