#include "os/cgroups.hpp"

#include <algorithm>
#include <string>

#include "os/mounts.hpp"

namespace adhex::os {
namespace {

namespace fs = std::filesystem;

struct CgroupMount {
  fs::path root;  ///< The group that it shows at its top. In a container, that is the container's.
  fs::path folder;
  std::string options;  ///< In version 1 they name its controllers, as ",rw,cpu,cpuacct,".

  /// Version 2 has one hierarchy, for which no controllers are listed.
  bool serves(const std::string& controllers) const {
    if (controllers.empty() || options.empty()) return controllers == options;
    return options.find(',' + controllers.substr(0, controllers.find(',')) + ',') != options.npos;
  }
};

std::vector<CgroupMount> cgroup_mounts(std::istream& listing) {
  std::vector<CgroupMount> mounts;
  for (const Mount& mount : read_mounts(listing)) {
    if (mount.type == "cgroup")
      mounts.push_back({mount.root, mount.folder, ',' + mount.options + ','});
    if (mount.type == "cgroup2") mounts.push_back({mount.root, mount.folder, ""});
  }
  return mounts;
}

}  // namespace

std::vector<fs::path> cgroup_folders(std::istream& groups, std::istream& mounts) {
  const std::vector<CgroupMount> mounted = cgroup_mounts(mounts);
  std::vector<fs::path> folders;
  std::string number;
  std::string controllers;
  std::string group;
  while (std::getline(groups, number, ':') && std::getline(groups, controllers, ':') &&
         std::getline(groups, group)) {
    for (const CgroupMount& mount : mounted) {
      const fs::path own(group);
      auto [left, below] =
          std::mismatch(mount.root.begin(), mount.root.end(), own.begin(), own.end());
      // A mount of another branch has other processes' limits.
      if (!mount.serves(controllers) || left != mount.root.end()) continue;
      if (below != own.end() && *below == "..") continue;
      folders.push_back(mount.folder);
      for (; below != own.end(); ++below) folders.push_back(folders.back() / *below);
    }
  }
  return folders;
}

}  // namespace adhex::os
