// Memory that will be written later, which idle threads have the system provide beforehand.
#pragma once

#include <span>

namespace adhex {

void expect_writes(std::span<double> part);
/// Drops the parts of `array`, and returns when no thread touches it any more.
void forget_expected(std::span<double> array);

/// Whether touch_expected_memory() has anything to do. One thread does that at a time.
bool memory_is_expected();
/// Has the system provide a huge page of what is expected. It changes no contents.
void touch_expected_memory();

/// Call it after each task. Once the heap is large it grows in long strides, which get huge pages
/// and are expected: a block that filled fresh pages would hold up all its neighbours.
void prepare_heap();

}  // namespace adhex
