// The file systems that this process sees.
#pragma once

#include <filesystem>
#include <istream>
#include <string>
#include <vector>

namespace adhex::os {

struct Mount {
  std::filesystem::path root;    ///< What it shows of its file system.
  std::filesystem::path folder;  ///< Its mount point.
  std::string type;
  std::string options;  ///< The file system's own.
};

/// From the text of /proc/self/mountinfo.
std::vector<Mount> read_mounts(std::istream& listing);

}  // namespace adhex::os
