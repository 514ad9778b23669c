#include "formats/mapping.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <fstream>
#include <map>
#include <mutex>
#include <system_error>

#include "base/descriptor.hpp"
#include "base/fork.hpp"
#include "formats/read_faults.hpp"

namespace adhex::formats {
namespace {

constexpr std::uint64_t largest_scratch_in_memory = std::uint64_t{64} << 20;
constexpr std::uint64_t most_touched = std::uint64_t{256} << 20;

std::string describe(int error) { return std::generic_category().message(error); }

/// Counting the values won't do: a block may use a few of them on every page of a file.
std::uint64_t resident_file_bytes() {
  std::uint64_t all = 0;
  std::uint64_t resident = 0;
  std::uint64_t of_files = 0;
  std::ifstream("/proc/self/statm") >> all >> resident >> of_files;
  return of_files * ::sysconf(_SC_PAGESIZE);
}

class Mappings {
 public:
  /// Never destroyed, since a mapping may outlive main().
  static Mappings& all() {
    const NoFork no_fork;
    static auto* mappings = new Mappings;
    return *mappings;
  }
  void add(char* start, std::uint64_t size) {
    const std::lock_guard lock(mutex_);
    sizes_[start] = size;
  }
  void unmap(char* start) {
    const std::lock_guard lock(mutex_);
    ::munmap(start, sizes_.extract(start).mapped());
  }
  void trim() {
    const std::lock_guard lock(mutex_);
    if (sizes_.empty()) return;
    const std::uint64_t resident = resident_file_bytes();
    least_resident_ = std::min(least_resident_, resident);
    if (resident - least_resident_ < most_touched) return;
    for (const auto& [start, size] : sizes_) ::madvise(start, size, MADV_DONTNEED);
    least_resident_ = resident_file_bytes();
  }

 private:
  std::uint64_t least_resident_ = 0;  ///< Since the last release: libraries, and others' mappings.
  ForkSafeMutex mutex_;
  std::map<char*, std::uint64_t> sizes_;
};

std::shared_ptr<char> map(const Descriptor& file, std::uint64_t size, int protection) {
  if (size == 0) return nullptr;
  void* data = ::mmap(nullptr, size, protection, MAP_SHARED, file.get(), 0);
  if (data == MAP_FAILED) fail("cannot map a file of {} bytes: {}", size, describe(errno));
  Mappings::all().add(static_cast<char*>(data), size);
  return {static_cast<char*>(data), [](char* start) { Mappings::all().unmap(start); }};
}

Writable reserve(const Descriptor& file, const std::string& name, std::uint64_t size) {
  if (!file) fail("cannot write {}: {}", name, describe(errno));
  const int error = size == 0 ? 0 : ::posix_fallocate(file.get(), 0, static_cast<off_t>(size));
  if (error != 0) fail("cannot write {} bytes to {}: {}", size, name, describe(error));
  return {map(file, size, PROT_READ | PROT_WRITE), size};
}

/// Takes the room too where that costs nothing, so that a full disk shows before any download. In
/// memory it would fill every page. Returns whether all went well.
bool lengthen(const Descriptor& file, off_t size) {
  struct statfs system {};
  if (::fstatfs(file.get(), &system) == 0 && system.f_type != TMPFS_MAGIC) {
    if (::fallocate(file.get(), 0, 0, size) == 0) return true;
    if (errno == ENOSPC || errno == EDQUOT) return false;
  }
  return ::lseek(file.get(), 0, SEEK_END) >= size || ::ftruncate(file.get(), size) == 0;
}

}  // namespace

Bytes map_file(const std::filesystem::path& path) {
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  struct stat status {};
  if (!file || ::fstat(file.get(), &status) != 0) {
    bad_input("cannot read it: {}", describe(errno));
  }
  if (!S_ISREG(status.st_mode)) bad_input("it is not an ordinary file");
  const auto size = static_cast<std::uint64_t>(status.st_size);
  const auto data = map(file, size, PROT_READ);
  if (!data) return {data, data.get(), size};
  // The second of a pair ends first.
  const auto guarded = std::pair(data, guard_reads(data.get(), size));
  return {std::make_shared<const decltype(guarded)>(guarded), data.get(), size};
}

Writable map_for_writing(const std::filesystem::path& path, std::uint64_t size) {
  return reserve(Descriptor(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0666)), path, size);
}

Writable map_for_streaming(const std::filesystem::path& path, std::uint64_t size) {
  const Descriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0666));
  if (!file) fail("cannot write {}: {}", path.string(), describe(errno));
  if (!lengthen(file, static_cast<off_t>(size)))
    fail("cannot write {} bytes to {}: {}", size, path.string(), describe(errno));
  return {map(file, size, PROT_READ), size};
}

FileWriter::FileWriter(const std::filesystem::path& path)
    : path_(path), file_(::open(path.c_str(), O_WRONLY | O_CLOEXEC)) {
  if (!file_) fail_to_write();
}

void FileWriter::write(std::uint64_t offset, std::span<const std::byte> bytes) const {
  while (!bytes.empty()) {
    const ssize_t count =
        ::pwrite(file_.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (count < 0 && errno == EINTR) continue;
    if (count <= 0) fail_to_write();
    bytes = bytes.subspan(count);
    offset += count;
  }
}

void FileWriter::close() {
  if (::close(file_.release()) != 0 && errno != EINTR) fail_to_write();
}

void FileWriter::fail_to_write() const {
  fail("cannot write {}: {}", path_.string(), describe(errno));
}

Writable make_scratch(std::uint64_t size) {
  if (size <= largest_scratch_in_memory) {
    const auto room = std::make_shared<std::vector<char>>(size);
    return {{room, room->data()}, size};
  }
  std::string name = std::filesystem::temp_directory_path() / "adhex-unpacked-XXXXXX";
  const Descriptor file(::mkostemp(name.data(), O_CLOEXEC));
  if (file) ::unlink(name.c_str());
  return reserve(file, name + " (TMPDIR names the folder for unpacked arrays)", size);
}

void trim_mappings() { Mappings::all().trim(); }

void begin_sync(const std::filesystem::path& path) {
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (file) ::sync_file_range(file.get(), 0, 0, SYNC_FILE_RANGE_WRITE);
}

void sync_to_disk(const std::filesystem::path& path) {
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file || ::fsync(file.get()) != 0) {
    fail("cannot write {} to the disk: {}", path.string(), describe(errno));
  }
}

}  // namespace adhex::formats
