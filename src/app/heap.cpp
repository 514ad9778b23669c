// The program's heap is tcmalloc, whose threads each keep what they free, and so seldom meet at a
// lock. This file is linked into the program alone: Python's module and the sanitizers' builds use
// the heap that they find. See journal/heap.md.
#include "app/heap.hpp"

#include <gperftools/malloc_extension.h>
#include <malloc.h>
#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <cstddef>
#include <utility>

#include "base/first_touch.hpp"

namespace adhex::app {
namespace {

/// Once the heap is large it grows in long strides, which get huge pages and are expected: a block
/// that filled fresh pages would hold up all its neighbours. A small heap would only waste them.
class StridingAllocator final : public SysAllocator {
 public:
  explicit StridingAllocator(SysAllocator& system) : system_(system) {}

  /// It runs under the heap's lock, so it must not allocate.
  void* Alloc(std::size_t bytes, std::size_t* given, std::size_t alignment) override {
    const bool is_large = heap_bytes_ > 16 * heap_stride_bytes;
    void* memory = is_large ? stride(bytes, *given, alignment) : nullptr;
    if (memory == nullptr) memory = system_.Alloc(bytes, given, alignment);
    if (memory != nullptr) heap_bytes_ += *given;
    return memory;
  }

 private:
  void* stride(std::size_t bytes, std::size_t& given, std::size_t alignment) {
    constexpr std::size_t huge_page_bytes = 2 << 20;
    void* const memory = system_.Alloc(std::max(bytes, heap_stride_bytes), &given,
                                       std::max(alignment, huge_page_bytes));
    if (memory == nullptr) return nullptr;
    ::madvise(memory, given, MADV_HUGEPAGE);
    if (bytes < heap_stride_bytes) expect_heap_stride(memory);
    return memory;
  }

  SysAllocator& system_;
  std::size_t heap_bytes_ = 0;
};

/// Left alone, the caches fill slowly with every size that their threads have ever freed, up to
/// `most`, and a small node seems to leak.
void size_thread_caches() {
  constexpr std::size_t least = 1 << 20;
  constexpr std::size_t most = 32 << 20;
  constexpr std::size_t heap_over_caches = 16;
  MallocExtension& heap = *MallocExtension::instance();
  std::size_t in_use = 0;
  heap.GetNumericProperty("generic.current_allocated_bytes", &in_use);
  static std::size_t last = 0;
  const std::size_t bytes = std::clamp(std::bit_ceil(in_use / heap_over_caches), least, most);
  if (std::exchange(last, bytes) != bytes)
    heap.SetNumericProperty("tcmalloc.max_total_thread_cache_bytes", bytes);
}

[[gnu::constructor]] void tune_heap() {
  MallocExtension& heap = *MallocExtension::instance();
  // Only release_spare_memory() gives freed memory back: see base/pages.hpp.
  heap.SetMemoryReleaseRate(0);
  heap.SetSystemAllocator(new StridingAllocator(*heap.GetSystemAllocator()));
  tend_heap = size_thread_caches;
}

}  // namespace
}  // namespace adhex::app

// tcmalloc stands in for the rest of <malloc.h>, but not for this.
extern "C" int malloc_trim(std::size_t /*pad*/) noexcept {
  MallocExtension::instance()->ReleaseFreeMemory();
  return 1;
}
