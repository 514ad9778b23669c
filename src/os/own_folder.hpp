// Keeps a node to the data folder that it has locked. Its files go by path, and once that folder is
// renamed, removed or unmounted, the path may lead to another node's.
#pragma once

#include <filesystem>

namespace adhex::os {

/// From now on, this process exits within a second of `folder` having another lock file, or none.
/// Call it once, while holding that lock, and before other threads write.
void keep_to_folder(const std::filesystem::path& folder);

/// Exits at once in that case. Whatever changes the folder calls it first, and a write again before
/// it counts. A disk's error proves nothing, and ends nothing.
void exit_if_folder_is_lost();

}  // namespace adhex::os
