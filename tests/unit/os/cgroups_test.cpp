#include "os/cgroups.hpp"

#include <gmock/gmock.h>

#include <sstream>

namespace adhex::os {
namespace {

using testing::ElementsAre;

std::vector<std::string> folders_of(const std::string& groups, const std::string& mounts) {
  std::istringstream listed(groups);
  std::istringstream mounted(mounts);
  const auto folders = cgroup_folders(listed, mounted);
  return {folders.begin(), folders.end()};
}

TEST(Cgroups, AContainersMountStartsAtItsOwnGroup) {
  EXPECT_THAT(folders_of("4:memory:/docker/abc/batch\n",
                         "40 30 0:35 /docker/abc /sys/fs/cgroup/memory rw - cgroup none rw,memory\n"
                         "41 30 0:35 /docker/ab /mnt/other rw - cgroup none rw,memory\n"),
              ElementsAre("/sys/fs/cgroup/memory", "/sys/fs/cgroup/memory/batch"));
}

TEST(Cgroups, EachHierarchyIsFoundWhereverItIsMounted) {
  EXPECT_THAT(folders_of("3:cpu,cpuacct:/a\n2:cpuset:/\n0::/b:1/c\n",
                         "1 0 8:1 / / rw - ext4 /dev/sda1 rw\n"
                         "2 1 0:2 / /cg/cpu\\040time rw shared:4 - cgroup cgroup rw,cpuacct,cpu\n"
                         "3 1 0:3 / /cg/sets rw - cgroup cgroup rw,cpuset\n"
                         "4 1 0:4 / /cg/unified rw - cgroup2 cgroup2 rw,nsdelegate\n"),
              ElementsAre("/cg/cpu time", "/cg/cpu time/a", "/cg/sets", "/cg/unified",
                          "/cg/unified/b:1", "/cg/unified/b:1/c"));
}

TEST(Cgroups, AGroupOutsideTheMountHasNoFolder) {
  EXPECT_THAT(folders_of("0::/../other\n", "4 1 0:4 / /sys/fs/cgroup rw - cgroup2 none rw\n"),
              ElementsAre());
}

}  // namespace
}  // namespace adhex::os
