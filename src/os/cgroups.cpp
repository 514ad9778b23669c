#include "os/cgroups.hpp"

#include <algorithm>
#include <charconv>
#include <iterator>
#include <sstream>
#include <string>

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

/// The kernel writes a space as \040.
std::string unescaped_path(std::string path) {
  for (std::size_t at = 0; (at = path.find('\\', at)) != path.npos && at + 4 <= path.size(); ++at) {
    unsigned char code = 0;
    std::from_chars(path.data() + at + 1, path.data() + at + 4, code, 8);
    path.replace(at, 4, 1, static_cast<char>(code));
  }
  return path;
}

/// A line is "id parent device root folder options... - type source options".
std::vector<CgroupMount> cgroup_mounts(std::istream& listing) {
  std::vector<CgroupMount> mounts;
  for (std::string line; std::getline(listing, line);) {
    std::istringstream stream(line);
    const std::vector<std::string> words{std::istream_iterator<std::string>(stream), {}};
    const auto dash = std::ranges::find(words, "-");
    if (dash - words.begin() < 5 || words.end() - dash < 3) continue;
    if (dash[1] != "cgroup" && dash[1] != "cgroup2") continue;
    mounts.push_back({unescaped_path(words[3]), unescaped_path(words[4]),
                      dash[1] == "cgroup" ? ',' + words.back() + ',' : ""});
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
