#include "os/files.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <mutex>
#include <random>

#include "base/fork.hpp"
#include "os/own_folder.hpp"
#include "protocol/host.hpp"

namespace adhex::os {
namespace {

namespace fs = std::filesystem;

/// Writing one file holds this many bytes in the page cache. So it uses the same few pages again
/// and again, where fresh ones would be slow to touch.
constexpr std::size_t most_unsynced = std::size_t{4} << 20;

/// Smaller files stay cached: they take little room, and reading them again costs a seek each.
constexpr std::size_t least_evicted = std::size_t{256} << 10;

Descriptor open_file(const fs::path& file, int flags) {
  Descriptor opened(::open(file.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!opened) fail_with_errno("open", file.native());
  return opened;
}

void sync(const Descriptor& opened, const fs::path& file) {
  if (::fsync(opened.get()) != 0) fail_with_errno("sync", file.native());
}

void evict(const Descriptor& opened, std::size_t size) {
  if (size >= least_evicted) ::posix_fadvise(opened.get(), 0, 0, POSIX_FADV_DONTNEED);
}

/// Returns how many of the bytes are still in the page cache.
std::size_t write_parts(const Descriptor& opened, const fs::path& file,
                        std::span<const Bytes> parts) {
  std::size_t unsynced = 0;
  const auto write_back = [&] {
    constexpr unsigned and_wait =
        SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
    if (::sync_file_range(opened.get(), 0, 0, and_wait) != 0)
      fail_with_errno("write", file.native());
    evict(opened, std::exchange(unsynced, 0));
  };
  for (const Bytes& part : parts) {
    for (std::string_view rest = part.view(); !rest.empty();) {
      if (unsynced >= most_unsynced) write_back();
      const ssize_t written =
          ::write(opened.get(), rest.data(), std::min(rest.size(), most_unsynced));
      if (written < 0) fail_with_errno("write", file.native());
      rest.remove_prefix(written);
      unsynced += written;
    }
  }
  return unsynced;
}

/// Hidden, so that whoever counts a folder's files by the start of their names does not count it.
fs::path make_place_for_draft(const fs::path& file) {
  const fs::path folder = fs::absolute(file).parent_path();
  make_folders(folder);
  return folder / fmt::format(".{}{}", file.filename().native(), unfinished_suffix);
}

void replace_file(const fs::path& file, std::span<const Bytes> parts,
                  const std::function<void(const fs::path&)>& finish) {
  Draft(file, parts).take_name(finish);
  sync_folder(fs::absolute(file).parent_path());
}

/// An edit replaces the file, so the one that was locked may no longer have the name.
Descriptor lock_for_edit(const fs::path& file, struct stat& status) {
  for (;;) {
    // NFS locks only what is open for writing.
    Descriptor lock = open_file(file, ::access(file.c_str(), W_OK) == 0 ? O_RDWR : O_RDONLY);
    struct stat named {};
    if (TEMP_FAILURE_RETRY(::flock(lock.get(), LOCK_EX)) != 0 ||
        ::fstat(lock.get(), &status) != 0 || ::stat(file.c_str(), &named) != 0) {
      fail_with_errno("lock", file.native());
    }
    if (named.st_ino == status.st_ino) return lock;
  }
}

}  // namespace

void fail_with_errno(std::string_view action, std::string_view subject) {
  const int error = errno;
  const std::string cause = error == ENOSPC || error == EDQUOT
                                ? std::string(Disk::is_full)
                                : std::generic_category().message(error);
  throw FileFailure(error, fmt::format("cannot {} {}: {}", action, subject, cause));
}

Draft::Draft(const fs::path& file, std::span<const Bytes> parts)
    : Draft(file, make_place_for_draft(file), parts) {}

Draft::Draft(fs::path file, fs::path unfinished, std::span<const Bytes> parts)
    : file_(std::move(file)), unfinished_(std::move(unfinished)) {
  ::unlink(unfinished_.c_str());
  remove_on_failure([&] {
    opened_ = open_file(unfinished_, O_WRONLY | O_CREAT | O_EXCL);
    unsynced_ = write_parts(opened_, unfinished_, parts);
  });
}

void Draft::take_name(const std::function<void(const fs::path&)>& finish) {
  remove_on_failure([&] {
    sync(opened_, unfinished_);
    evict(std::exchange(opened_, {}), unsynced_);
    if (finish) finish(unfinished_);
    if (::rename(unfinished_.c_str(), file_.c_str()) != 0)
      fail_with_errno("replace", file_.native());
  });
}

void Draft::remove_on_failure(const std::function<void()>& step) {
  try {
    step();
  } catch (const Failure&) {
    discard();
    throw;
  }
}

void Draft::discard() {
  opened_ = {};
  ::unlink(unfinished_.c_str());
}

void write_file(const fs::path& file, std::span<const Bytes> parts) {
  exit_if_folder_is_lost();
  replace_file(file, parts, {});
  exit_if_folder_is_lost();
}

void write_file(const fs::path& file, std::string_view text) {
  const Bytes whole = Bytes::copy(text);
  write_file(file, std::span(&whole, 1));
}

void write_shared_file(const fs::path& file, std::span<const Bytes> parts) {
  Draft(file, fs::absolute(file).concat(unfinished_suffix), parts).take_name();
  sync_folder(fs::absolute(file).parent_path());
}

void edit_file(const fs::path& file, const std::function<std::string()>& new_text) {
  const fs::path real = fs::weakly_canonical(file);
  struct stat old {};
  const Descriptor lock = lock_for_edit(real, old);
  const Bytes text = Bytes::copy(new_text());
  replace_file(real, std::span(&text, 1), [&](const fs::path& draft) {
    const Descriptor made = open_file(draft, O_RDONLY | O_NOFOLLOW);
    // An owner need not be in the file's group, which matters only if it has rights of its own.
    const bool group_matters = (old.st_mode & S_IRWXG) >> 3 != (old.st_mode & S_IRWXO);
    const bool owned = ::fchown(made.get(), old.st_uid, old.st_gid) == 0 ||
                       (!group_matters && ::fchown(made.get(), old.st_uid, -1) == 0);
    if (!owned || ::fchmod(made.get(), old.st_mode & ACCESSPERMS) != 0) {
      fail_with_errno("keep the owner of", real.native());
    }
    sync(made, draft);
  });
}

Bytes read_file(const fs::path& file, std::uint64_t first, std::uint64_t most) {
  const Descriptor opened = open_file(file, O_RDONLY);
  struct stat status {};
  if (::fstat(opened.get(), &status) != 0) fail_with_errno("read", file.native());
  const auto size = static_cast<std::uint64_t>(status.st_size);
  const auto [bytes, room] = Bytes::allocate<char>(std::min(most, size - std::min(first, size)));
  for (std::span rest(room, bytes.size()); !rest.empty();) {
    const ssize_t count = ::pread(opened.get(), rest.data(), rest.size(),
                                  static_cast<off_t>(first) + (rest.data() - room));
    if (count < 0) fail_with_errno("read", file.native());
    if (count == 0) fail("cannot read {}: it shrank while it was read", file.native());
    rest = rest.subspan(count);
  }
  evict(opened, bytes.size());
  return bytes;
}

void evict_file(const fs::path& file) {
  const Descriptor opened(::open(file.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  if (opened) ::posix_fadvise(opened.get(), 0, 0, POSIX_FADV_DONTNEED);
}

void sync_folder(const fs::path& folder) {
  sync(open_file(folder, O_RDONLY | O_DIRECTORY), folder);
}

void make_folders(const fs::path& folder) {
  // Without this, one thread could count on a folder whose name another has not synced yet.
  static constinit ForkSafeMutex making;
  const std::lock_guard lock(making);
  make_shared_folders(folder);
}

void make_shared_folders(const fs::path& folder) {
  std::error_code absent;
  if (fs::is_directory(folder, absent)) return;
  fs::path made;
  for (const fs::path& part : fs::absolute(folder)) {
    made /= part;
    if (fs::is_directory(made, absent)) continue;
    exit_if_folder_is_lost();
    if (::mkdir(made.c_str(), S_IRWXU) != 0 && errno != EEXIST) {
      fail_with_errno("make the folder", made.native());
    }
    sync_folder(made.parent_path());
  }
}

Descriptor lock_folder(const fs::path& folder) {
  make_folders(folder);
  Descriptor lock = open_file(folder / lock_name, O_RDWR | O_CREAT);
  if (::flock(lock.get(), LOCK_EX | LOCK_NB) == 0) return lock;
  if (errno == EWOULDBLOCK) fail("another adhex process is using {}", folder.native());
  fail_with_errno("lock", folder.native());
}

bool is_in_memory(const fs::path& folder) {
  struct statfs system {};
  return ::statfs(folder.c_str(), &system) == 0 &&
         (system.f_type == TMPFS_MAGIC || system.f_type == RAMFS_MAGIC);
}

fs::path TemporaryFolder::new_path() {
  std::error_code error;
  fs::path parent = fs::temp_directory_path(error);
  if (error) fail("cannot use the temporary folder (TMPDIR): {}", error.message());
  constexpr const char* lasting = "/var/tmp";
  const bool chosen = std::getenv("TMPDIR") != nullptr;
  if (!chosen && is_in_memory(parent) && !is_in_memory(lasting) && ::access(lasting, W_OK) == 0) {
    parent = lasting;
  }
  std::random_device random;
  return fs::absolute(parent) / fmt::format("adhex-{:08x}{:08x}", random(), random());
}

TemporaryFolder::TemporaryFolder(fs::path path) : path_(std::move(path)) {
  if (::mkdir(path_.c_str(), S_IRWXU) != 0)
    fail_with_errno("make a folder in", path_.parent_path().native());
}

TemporaryFolder::~TemporaryFolder() {
  std::error_code ignored;
  fs::remove_all(path_, ignored);
}

}  // namespace adhex::os
