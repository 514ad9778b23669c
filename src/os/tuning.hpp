// Settings of the whole process, for one that runs a node or a single command.
#pragma once

namespace adhex::os {

/// Memory that goes back to the system costs a page fault for every 4 KiB when it is used again.
void keep_freed_memory();

/// Also allows as many descriptors as the system will.
void tune_process_for_node();

}  // namespace adhex::os
