#include "etcd/allowance.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/descriptor.hpp"
#include "os/own_folder.hpp"

namespace adhex::etcd {
namespace {

namespace fs = std::filesystem;

/// etcd allocates each file of its log whole. It starts with two, and in time has up to four.
constexpr std::uint64_t log_file_bytes = 64'000'000;
constexpr std::uint64_t small_files_bytes = std::uint64_t{2} << 20;

/// The old revisions that heartbeats leave make a database grow even while no job changes.
constexpr std::uint64_t growth_bytes = std::uint64_t{8} << 20;

/// What a file has been given beyond its end.
std::uint64_t spare_bytes_of(const fs::path& file) {
  struct stat status {};
  if (::stat(file.c_str(), &status) != 0) return 0;
  return std::max<std::int64_t>(status.st_blocks * S_BLKSIZE - status.st_size, 0);
}

std::uint64_t bytes_in(const fs::path& file) {
  std::error_code error;
  const std::uint64_t size = fs::file_size(file, error);
  return error ? 0 : size;
}

std::vector<fs::path> entries_in(const fs::path& folder) {
  std::vector<fs::path> entries;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error), end; entry != end; entry.increment(error)) {
    entries.push_back(entry->path());
  }
  return entries;
}

}  // namespace

Allowance allowance_of(const Folder& folder) {
  std::uint64_t records = bytes_in(folder.file("copy"));
  std::uint64_t held = 0;
  std::uint64_t spare = 0;
  for (const fs::path& member : entries_in(folder.file(""))) {
    records = std::max(records, bytes_in(member / "member/snap/db"));
    spare += spare_bytes_of(member / "member/snap/db");
    for (const fs::path& log : entries_in(member / "member/wal")) held += bytes_in(log);
  }
  if (records == 0 && held == 0) return {};
  std::error_code ignored;
  const std::uint64_t logs = std::clamp<std::uint64_t>(
      fs::space(folder.file(""), ignored).capacity / 8, 2 * log_file_bytes, 4 * log_file_bytes);
  // A new copy is written beside the old one, and a database may be copied to be read.
  const std::uint64_t whole = logs + 2 * records + growth_bytes + small_files_bytes;
  return {whole, whole - std::min(held, logs) - std::min(spare, growth_bytes)};
}

/// A call that fails may keep what it got, so it is not made for the disk's last room.
void reserve_growth(const fs::path& member) {
  const fs::path database = member / "member/snap/db";
  std::error_code error;
  if (spare_bytes_of(database) >= growth_bytes / 2 ||
      fs::space(member, error).available < growth_bytes + small_files_bytes || error)
    return;
  const Descriptor file(::open(database.c_str(), O_WRONLY | O_CLOEXEC));
  if (file) {
    ::fallocate(file.get(), FALLOC_FL_KEEP_SIZE, static_cast<off_t>(bytes_in(database)),
                growth_bytes);
  }
}

void drop_spare_log(const fs::path& member) {
  os::exit_if_folder_is_lost();
  for (const fs::path& file : entries_in(member / "member/wal")) {
    std::error_code ignored;
    if (file.extension() == ".tmp") fs::remove(file, ignored);
  }
}

/// etcd would take all the room that there is for that file, and needs it only once its log is
/// full.
void make_room_to_read(const fs::path& member) {
  drop_spare_log(member);
  std::error_code ignored;
  if (fs::space(member, ignored).available < 2 * log_file_bytes) {
    fs::create_directory(member / "member/wal/0.tmp", ignored);
  }
}

}  // namespace adhex::etcd
