// An allocator for small things that every round makes and drops. It keeps blocks on each thread,
// whatever the heap does: the C library keeps only those of up to 1 KiB.
#pragma once

#include <cstddef>

namespace adhex {

/// The alignment is at most that of a cache line. Any thread may give the memory back.
void* take_recycled(std::size_t bytes, std::size_t alignment);
void recycle(void* memory, std::size_t bytes, std::size_t alignment) noexcept;

template <class T>
struct Recycling {
  using value_type = T;

  Recycling() = default;
  template <class Other>
  Recycling(const Recycling<Other>& /*other*/) {}  // NOLINT(*-explicit-*): containers convert it.

  T* allocate(std::size_t count) {
    return static_cast<T*>(take_recycled(count * sizeof(T), alignof(T)));
  }
  void deallocate(T* first, std::size_t count) { recycle(first, count * sizeof(T), alignof(T)); }
  bool operator==(const Recycling&) const = default;
};

}  // namespace adhex
