// Memory that will be written later, which idle threads have the system provide beforehand.
#pragma once

#include <cstddef>
#include <span>

namespace adhex {

void expect_writes(std::span<double> part);
/// Drops the parts of `array`, and returns when no thread touches it any more.
void forget_expected(std::span<double> array);

/// Whether touch_expected_memory() has anything to do. One thread does that at a time.
bool memory_is_expected();
/// Has the system provide a huge page of what is expected. It changes no contents.
void touch_expected_memory();

constexpr std::size_t heap_stride_bytes = 32 << 20;
/// The heap has grown by a stride, which is expected before all else. This allocates nothing.
void expect_heap_stride(void* first);

}  // namespace adhex
