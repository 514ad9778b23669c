#include "os/mount_note.hpp"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>
#include <fstream>

#include "os/files.hpp"
#include "os/machine.hpp"
#include "os/mounts.hpp"
#include "os/object_store.hpp"

namespace adhex::os {
namespace {

namespace fs = std::filesystem;

bool is_within(const fs::path& path, const fs::path& folder) {
  return !folder.empty() && std::ranges::mismatch(folder, path).in1 == folder.end();
}

/// One spelling for each path, whether or not it exists.
fs::path real_path(const fs::path& path) {
  const fs::path real = fs::weakly_canonical(path);
  return real.has_filename() ? real : real.parent_path();
}

/// The same by every path and mount, until the machine boots again. It is empty if unknown.
std::string folder_identity(const fs::path& folder) {
  const std::uint64_t volume = volume_identity(folder);
  struct stat status {};
  if (volume == 0 || ::stat(folder.c_str(), &status) != 0) return "";
  return fmt::format("{} {}", volume, status.st_ino);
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
  const fs::path real = real_path(archive_);
  std::ifstream table(mount_table_);
  fs::path present;
  for (const Mount& mount : read_mounts(table)) {
    if (is_within(real, mount.folder) && (present.empty() || is_within(mount.folder, present)))
      present = mount.folder;
  }
  const fs::path before = noted().mount_point;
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

bool MountNote::lacks_mark() const {
  return !mark_.empty() && !fs::exists(mark_) && is_within(real_path(mark_), real_path(archive_));
}

bool MountNote::leads_to_noted_folder() const {
  const std::string folder = noted().folder;
  return !folder.empty() && folder == folder_identity(archive_);
}

MountNote::Sight MountNote::noted() const {
  std::ifstream file(file_);
  const auto next_line = [&] {
    std::string line;
    // A line without its end has been cut off.
    return std::getline(file, line) && !file.eof() ? line : "";
  };
  return {next_line(), next_line()};
}

/// A full disk must not keep the node from its archive. The next call tries again.
void MountNote::note(const fs::path& mount_point) {
  const std::unique_lock lock(writing_, std::try_to_lock);
  if (!lock || mount_point.empty()) return;
  try {
    const Sight sight{mount_point, folder_identity(archive_)};
    // The mount may have gone since the caller's check.
    if (sight != noted() && check(false) == mount_point) {
      const Bytes lines = Bytes::copy(fmt::format("{}\n{}\n", mount_point.native(), sight.folder));
      write_shared_file(file_, {&lines, 1});
      if (!mark_.empty() && !is_within(real_path(mark_), real_path(archive_)))
        spdlog::warn("archive_mark is not in the archive, so new nodes take any folder for it");
    }
    if (lacks_mark()) write_shared_file(mark_, {});
  } catch (const Failure& failure) {
    spdlog::debug("the archive's mount is not noted: {}", failure.what());
  }
}

}  // namespace adhex::os
