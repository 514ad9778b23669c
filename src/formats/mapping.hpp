// Files as memory. The system pages them in and out, so their size is not held against ours.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>

#include "base/bytes.hpp"
#include "base/descriptor.hpp"

namespace adhex::formats {

/// A whole file, to read. One that cannot be opened is bad input. A part that can't be read later
/// gives zeros: see FileWatch.
Bytes map_file(const std::filesystem::path& path);

/// Memory to write to. Its room on the disk is taken first: a full disk is an error here, where
/// it would otherwise be a signal at some later store.
struct Writable {
  std::shared_ptr<char> data;
  std::uint64_t size = 0;

  Bytes bytes() const { return {data, data.get(), size}; }
};

/// The first `size` bytes of a file, which is made or lengthened as needed.
Writable map_for_writing(const std::filesystem::path& path, std::uint64_t size);

/// As map_for_writing(), but the memory is only to read what a FileWriter has written. That is far
/// quicker than stores, for which the system first fills each page with zeros.
Writable map_for_streaming(const std::filesystem::path& path, std::uint64_t size);

/// Writes parts of a file that exists.
class FileWriter {
 public:
  explicit FileWriter(const std::filesystem::path& path);
  void write(std::uint64_t offset, std::span<const std::byte> bytes) const;
  /// A shared file system may tell only now that it has failed.
  void close();

 private:
  [[noreturn]] void fail_to_write() const;

  std::filesystem::path path_;
  Descriptor file_;
};

/// Zeroed room for an unpacked array. If large, it is a nameless file in the temporary folder.
Writable make_scratch(std::uint64_t size);

/// To call between parts of an array. If many mapped pages have been touched, it hands them all
/// back to the system's cache, so that the process stays small. No value changes.
void trim_mappings();

/// Gives the disk a file's new values, and leaves it to sync_to_disk() to tell how that went.
void begin_sync(const std::filesystem::path& path);

/// Returns once a file, with what was written through its mappings, or a folder is on the disk.
void sync_to_disk(const std::filesystem::path& path);

}  // namespace adhex::formats
