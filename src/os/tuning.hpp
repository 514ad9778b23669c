// Settings of the whole process, for one that runs a node or a single command.
#pragma once

#include <cstddef>

namespace adhex::os {

constexpr std::size_t most_stack_bytes = 8 << 20;

/// Memory that goes back to the system costs a page fault for every 4 KiB when it is used again.
void keep_freed_memory();

/// Every new thread would reserve as much address space as `ulimit -s` allows the first one.
void limit_thread_stacks();

/// Also allows as many descriptors as the system will.
void tune_process_for_node();

}  // namespace adhex::os
