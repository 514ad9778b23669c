#include "formats/file_watch.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <mutex>

#include "base/error.hpp"

namespace adhex::formats {
namespace {

std::int64_t nanoseconds(const timespec& time) {
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

}  // namespace

void notice_mapped_writes(const std::filesystem::path& file) {
  const int descriptor = ::open(file.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK);
  if (descriptor < 0) return;  // Its reader says why.
  ::fdatasync(descriptor);
  ::close(descriptor);
}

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

std::optional<std::string> FileWatch::find_change() const {
  const std::scoped_lock lock(mutex_);
  for (const auto& [file, signature] : files_) {
    if (signature_of(file) != signature) return file.string() + " has changed while it was read";
  }
  if (files_.empty() || count_read_faults() == faults_) return std::nullopt;
  return "an input's file could not be read to its end";
}

void FileWatch::require_unchanged() const {
  if (const auto change = find_change()) bad_input("{}; try again once it is whole", *change);
}

}  // namespace adhex::formats
