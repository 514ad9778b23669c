#include "formats/file_watch.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <mutex>

#include "base/descriptor.hpp"
#include "base/error.hpp"

namespace adhex::formats {
namespace {

std::int64_t nanoseconds(const timespec& time) {
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

/// If that fails, the file's reader says why.
Descriptor open_to_read(const std::filesystem::path& file) {
  return Descriptor(::open(file.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
}

bool is_only_in_memory(const Descriptor& file) {
  struct stat status {};
  struct statfs system {};
  return ::fstat(file.get(), &status) == 0 && S_ISREG(status.st_mode) &&
         ::fstatfs(file.get(), &system) == 0 &&
         (system.f_type == TMPFS_MAGIC || system.f_type == RAMFS_MAGIC);
}

Hash contents_of(const Descriptor& file) {
  std::string part(std::size_t{1} << 17, '\0');
  Hash all;
  for (ssize_t got = 0;
       (got = TEMP_FAILURE_RETRY(::read(file.get(), part.data(), part.size()))) > 0;)
    all = checksum(all.hex() + checksum(std::string_view(part).substr(0, got)).hex());
  return all;
}

}  // namespace

FileWatch::Signature FileWatch::signature_of(const std::filesystem::path& file) {
  struct stat status {};
  if (::stat(file.c_str(), &status) != 0) return {};
  return {static_cast<std::int64_t>(status.st_dev), static_cast<std::int64_t>(status.st_ino),
          status.st_size, nanoseconds(status.st_mtim), nanoseconds(status.st_ctim)};
}

void FileWatch::add(const std::filesystem::path& file) {
  const std::scoped_lock lock(mutex_);
  files_.try_emplace(file, signature_of(file));
}

/// Such a store sets the file's times only if its page is clean. A sync cleans them all, except in
/// a file that has no disk.
void FileWatch::add_with_mappings(const std::filesystem::path& file) {
  const Descriptor opened = open_to_read(file);
  ::fdatasync(opened.get());
  add(file);
  if (!is_only_in_memory(opened)) return;
  const Hash contents = contents_of(opened);
  const std::scoped_lock lock(mutex_);
  contents_.try_emplace(file, contents);
}

std::optional<std::string> FileWatch::find_change() const {
  const std::scoped_lock lock(mutex_);
  for (const auto& [file, signature] : files_) {
    const auto contents = contents_.find(file);
    if (signature_of(file) != signature ||
        (contents != contents_.end() && contents_of(open_to_read(file)) != contents->second))
      return file.string() + " has changed while it was read";
  }
  if (files_.empty() || count_read_faults() == faults_) return std::nullopt;
  return "an input's file could not be read to its end";
}

void FileWatch::require_unchanged() const {
  if (const auto change = find_change()) bad_input("{}; try again once it is whole", *change);
}

}  // namespace adhex::formats
