// Settings of the whole process, for one that runs a node or a single command.
#pragma once

#include <cstddef>

namespace adhex::os {

constexpr std::size_t most_stack_bytes = 8 << 20;

/// Every new thread would reserve as much address space as `ulimit -s` allows the first one.
void limit_thread_stacks();

/// Allows as many descriptors as the system will, and sets what signals do.
void tune_process_for_node();

}  // namespace adhex::os
