// Settings of the whole process, for one that does nothing but run a node.
#pragma once

namespace adhex::os {

/// Allows as many descriptors as the system will, and keeps the memory of freed messages for the
/// next ones: memory that goes back to the system costs a page fault for every 4 KiB when reused.
void tune_process_for_node();

}  // namespace adhex::os
