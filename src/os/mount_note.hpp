// A node's note of the mount point below which it has seen its cluster's archive.
//
// While that mount is missing, the same path may lead to a copy of the archive or to an empty
// folder, and no file in either can show that. A mount can't be copied. An archive that was
// emptied, or moved to another server behind the same mount point, is still on its mount.
#pragma once

#include <filesystem>
#include <mutex>

namespace adhex::os {

/// Any number of threads may call at once. A call blocks, and may hang with the archive.
class MountNote {
 public:
  MountNote(std::filesystem::path file, std::filesystem::path archive,
            std::filesystem::path mount_table = "/proc/self/mountinfo")
      : file_(std::move(file)),
        archive_(std::move(archive)),
        mount_table_(std::move(mount_table)) {}

  const std::filesystem::path& archive() const { return archive_; }

  /// Throws a Failure while the noted mount is missing. Otherwise, if the archive `is_there`, notes
  /// its mount. A note that is damaged, or is of another path, counts for nothing.
  void check(bool is_there);

 private:
  std::filesystem::path noted() const;
  void note(const std::filesystem::path& mount_point);

  std::filesystem::path file_;
  std::filesystem::path archive_;
  std::filesystem::path mount_table_;
  std::mutex writing_;
};

}  // namespace adhex::os
