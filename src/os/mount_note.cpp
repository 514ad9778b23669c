#include "os/mount_note.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <fstream>

#include "os/files.hpp"
#include "os/mounts.hpp"

namespace adhex::os {
namespace {

namespace fs = std::filesystem;

bool is_within(const fs::path& path, const fs::path& folder) {
  return !folder.empty() && std::ranges::mismatch(folder, path).in1 == folder.end();
}

}  // namespace

void MountNote::check(bool is_there) {
  // This comes first, since a look at the path is what makes an automounter mount it.
  const fs::path real = fs::weakly_canonical(archive_);
  std::ifstream table(mount_table_);
  fs::path present;
  for (const Mount& mount : read_mounts(table)) {
    if (is_within(real, mount.folder) && (present.empty() || is_within(mount.folder, present)))
      present = mount.folder;
  }
  const fs::path before = noted();
  if (present.empty() || present == before) return;
  if (is_within(real, before) && is_within(before, present)) {
    fail(
        "nothing is mounted at {}, where it has seen the archive; do all nodes share the folder? "
        "Mount it again. If the archive has left that mount for good, delete {}",
        before.native(), file_.native());
  }
  if (is_there) note(present);
}

fs::path MountNote::noted() const {
  std::string line;
  std::ifstream file(file_);
  // A line without its end has been cut off.
  return std::getline(file, line) && !file.eof() ? line : "";
}

/// A full disk must not keep the node from its archive. The next call tries again.
void MountNote::note(const fs::path& mount_point) {
  const std::unique_lock lock(writing_, std::try_to_lock);
  if (!lock) return;
  try {
    const Bytes line = Bytes::copy(mount_point.native() + '\n');
    write_shared_file(file_, {&line, 1});
  } catch (const Failure& failure) {
    spdlog::debug("the archive's mount is not noted: {}", failure.what());
  }
}

}  // namespace adhex::os
