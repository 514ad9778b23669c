// What a node does for the program's heap. See heap.cpp.
#pragma once

namespace adhex::app {

/// Fits the threads' caches to the heap's size. It is null where the heap is another.
inline void (*tend_heap)() = nullptr;

}  // namespace adhex::app
