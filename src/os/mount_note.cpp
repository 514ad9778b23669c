#include "os/mount_note.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <fstream>

#include "os/files.hpp"
#include "os/mounts.hpp"
#include "os/object_store.hpp"

namespace adhex::os {
namespace {

namespace fs = std::filesystem;

bool is_within(const fs::path& path, const fs::path& folder) {
  return !folder.empty() && std::ranges::mismatch(folder, path).in1 == folder.end();
}

}  // namespace

void give_archive(ClusterConfig& cluster, const std::string& location) {
  cluster.archive = location;
  cluster.archive_mark.clear();
  if (is_bucket(location)) return;
  cluster.archive_mark = fs::path(location) / (cluster.id + ".mark");
  write_shared_file(cluster.archive_mark, {});
}

MountNote::MountNote(const ClusterConfig& cluster, const fs::path& data, fs::path mount_table)
    : file_(data / "archive-mount"),
      archive_(cluster.archive),
      mark_(cluster.archive_mark),
      mount_table_(std::move(mount_table)) {}

fs::path MountNote::check(bool is_there) const {
  // This comes first, since a look at the path is what makes an automounter mount it.
  const fs::path real = fs::weakly_canonical(archive_);
  std::ifstream table(mount_table_);
  fs::path present;
  for (const Mount& mount : read_mounts(table)) {
    if (is_within(real, mount.folder) && (present.empty() || is_within(mount.folder, present)))
      present = mount.folder;
  }
  const fs::path before = noted();
  const bool has_note = is_within(real, before);
  if (has_note && present != before && is_within(before, present)) {
    fail(
        "nothing is mounted at {}, where it has seen the archive; do all nodes share the folder? "
        "Mount it again. If the archive has left that mount for good, delete {}",
        before.native(), file_.native());
  }
  if (!has_note && is_there && lacks_mark()) {
    fail(
        "it sees a folder without the archive's mark; do all nodes share the folder? Mount the "
        "archive. If this folder is the archive, make the empty file {}",
        mark_.native());
  }
  return present;
}

bool MountNote::lacks_mark() const { return is_within(mark_, archive_) && !fs::exists(mark_); }

fs::path MountNote::noted() const {
  std::string line;
  std::ifstream file(file_);
  // A line without its end has been cut off.
  return std::getline(file, line) && !file.eof() ? line : "";
}

/// A full disk must not keep the node from its archive. The next call tries again.
void MountNote::note(const fs::path& mount_point) {
  const std::unique_lock lock(writing_, std::try_to_lock);
  if (!lock || mount_point.empty()) return;
  try {
    const Bytes line = Bytes::copy(mount_point.native() + '\n');
    if (mount_point != noted()) write_shared_file(file_, {&line, 1});
    if (lacks_mark()) write_shared_file(mark_, {});
  } catch (const Failure& failure) {
    spdlog::debug("the archive's mount is not noted: {}", failure.what());
  }
}

}  // namespace adhex::os
