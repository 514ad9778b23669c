// How a node knows that the path of its cluster's archive leads to that archive.
//
// While a mount is missing, the same path may lead to a copy of the archive or to an empty folder.
// So a node notes the mount point below which it has seen the archive. A mount can't be copied. An
// archive that was emptied, or moved to another server behind the same mount point, is still on it.
//
// A node that has no note yet goes by the *mark*: an empty file that the command which gave the
// cluster its archive has left there, and that cluster.toml names.
#pragma once

#include <filesystem>
#include <mutex>

#include "os/config.hpp"

namespace adhex::os {

/// Sets the cluster's archive, and marks it if it is a folder.
void give_archive(ClusterConfig& cluster, const std::string& location);

/// Any number of threads may call at once. A call blocks, and may hang with the archive.
class MountNote {
 public:
  /// `data` is the node's folder.
  MountNote(const ClusterConfig& cluster, const std::filesystem::path& data,
            std::filesystem::path mount_table = "/proc/self/mountinfo");

  const std::filesystem::path& archive() const { return archive_; }

  /// Throws a Failure if the path leads elsewhere, and otherwise returns its mount point.
  /// `is_there`: it leads to a folder that could pass for the archive. A note that is damaged
  /// counts for nothing, and nor does a note or a mark of another path.
  std::filesystem::path check(bool is_there) const;
  /// Whether it leads to the very folder that the node has seen since the machine booted. A command
  /// beside the node may reach that by other mounts, as when the node is in a container.
  bool leads_to_noted_folder() const;
  /// The archive has been seen below this mount point. Its mark is made again if that has gone.
  void note(const std::filesystem::path& mount_point);

 private:
  struct Sight {
    std::filesystem::path mount_point;
    std::string folder;  ///< Its identity. Releases up to 0.6.0 noted none.
    bool operator==(const Sight&) const = default;
  };

  Sight noted() const;
  bool lacks_mark() const;

  std::filesystem::path file_;
  std::filesystem::path archive_;
  std::filesystem::path mark_;
  std::filesystem::path mount_table_;
  std::mutex writing_;
};

}  // namespace adhex::os
