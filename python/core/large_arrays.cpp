#include "core/large_arrays.hpp"

#include <malloc.h>

#include <array>
#include <atomic>
#include <cstdlib>
#include <mutex>
#include <new>
#include <utility>

namespace adhex::python {
namespace {

constexpr std::size_t least_large_bytes = std::size_t{256} << 10;
constexpr std::size_t most_kept_bytes = std::size_t{1} << 30;

/// It never waits for its lock, so it can neither deadlock an allocation nor hang the child of a
/// fork.
class FreedArrays {
 public:
  static FreedArrays& all() {
    static FreedArrays& arrays = *new FreedArrays;  // Threads may free more as the process ends.
    return arrays;
  }

  void count_users(int change) {
    if (users_.fetch_add(change) + change > 0) return;
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (!lock) return;
    for (Kept& kept : kept_) std::free(take_out(kept));
  }

  /// The smallest that is large enough and not far larger, or null.
  void* take(std::size_t bytes) {
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (!lock) return nullptr;
    Kept* best = nullptr;
    for (Kept& kept : kept_) {
      const bool serves = kept.bytes >= bytes && kept.bytes <= bytes + bytes / 2;
      if (serves && (best == nullptr || kept.bytes < best->bytes)) best = &kept;
    }
    return best == nullptr ? nullptr : take_out(*best);
  }

  bool keep(void* data) {
    const std::size_t bytes = malloc_usable_size(data);
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (!lock || users_ == 0 || bytes_ + bytes > most_kept_bytes) return false;
    for (Kept& kept : kept_) {
      if (kept.data != nullptr) continue;
      kept = {data, bytes};
      bytes_ += bytes;
      return true;
    }
    return false;
  }

 private:
  struct Kept {
    void* data = nullptr;
    std::size_t bytes = 0;
  };

  void* take_out(Kept& kept) {
    bytes_ -= kept.bytes;
    return std::exchange(kept, {}).data;
  }

  std::mutex mutex_;
  std::array<Kept, 512> kept_;
  std::size_t bytes_ = 0;
  std::atomic<int> users_ = 0;
};

}  // namespace

ReusingLargeArrays::ReusingLargeArrays() { FreedArrays::all().count_users(1); }

ReusingLargeArrays::~ReusingLargeArrays() { FreedArrays::all().count_users(-1); }

}  // namespace adhex::python

// exports.map keeps these from other libraries.

void* operator new(std::size_t bytes) {
  using namespace adhex::python;
  void* data = bytes >= least_large_bytes ? FreedArrays::all().take(bytes) : nullptr;
  if (data == nullptr) data = std::malloc(bytes == 0 ? 1 : bytes);
  if (data == nullptr) throw std::bad_alloc();
  return data;
}

void operator delete(void* data) noexcept { std::free(data); }

void operator delete(void* data, std::size_t bytes) noexcept {
  using namespace adhex::python;
  if (bytes < least_large_bytes || !FreedArrays::all().keep(data)) std::free(data);
}
