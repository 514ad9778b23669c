// Where the files of this process's control groups are.
#pragma once

#include <filesystem>
#include <istream>
#include <vector>

namespace adhex::os {

/// The folders of its groups and of all their ancestors that are mounted, in either version of
/// cgroups. A limit in any of them applies. The arguments have the text of /proc/self/cgroup and of
/// /proc/self/mountinfo.
std::vector<std::filesystem::path> cgroup_folders(std::istream& groups, std::istream& mounts);

}  // namespace adhex::os
