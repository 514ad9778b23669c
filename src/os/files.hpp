// Blocking operations on files. Each throws a Failure that names the file and the cause.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <span>
#include <string>
#include <string_view>

#include "base/bytes.hpp"
#include "base/descriptor.hpp"

namespace adhex::os {

class FileFailure : public Failure {
 public:
  FileFailure(int code, const std::string& message)
      : Failure(FailureKind::other, message), code_(code) {}
  int code() const { return code_; }  ///< As in errno.

 private:
  int code_;
};

/// Throws the FileFailure "cannot <action> <subject>: <errno's text>".
[[noreturn]] void fail_with_errno(std::string_view action, std::string_view subject);

/// A file being written has this after its name.
inline constexpr std::string_view unfinished_suffix = "~unfinished";

/// Replaces `file` atomically, and returns once that would survive a power cut. Only its owner can
/// read it. Missing folders are made.
void write_file(const std::filesystem::path& file, std::span<const Bytes> parts);
void write_file(const std::filesystem::path& file, std::string_view text);

/// The steps of write_file(), for a caller that then syncs the folder once for many files.
class Draft {
 public:
  /// Writes the parts under a hidden name beside `file`, or else as `unfinished`.
  Draft(const std::filesystem::path& file, std::span<const Bytes> parts);
  Draft(std::filesystem::path file, std::filesystem::path unfinished, std::span<const Bytes> parts);

  /// Syncs the draft, and renames it to the file. `finish` is given its path in between.
  void take_name(const std::function<void(const std::filesystem::path&)>& finish = {});
  void discard();

 private:
  void remove_on_failure(const std::function<void()>& step);

  std::filesystem::path file_;
  std::filesystem::path unfinished_;
  Descriptor opened_;
  std::size_t unsynced_ = 0;
};

/// Like write_file(), for a folder that must exist, and may hang: it holds up no other thread. The
/// unfinished file's name begins with the file's.
void write_shared_file(const std::filesystem::path& file, std::span<const Bytes> parts);

/// Replaces a file that exists, or the one that it links to, and keeps its owner and mode. Edits
/// take turns, so `new_text` may read the file.
void edit_file(const std::filesystem::path& file, const std::function<std::string()>& new_text);

/// Reads a regular file, or what it has of a range. Only a small one stays in the page cache.
Bytes read_file(const std::filesystem::path& file, std::uint64_t first = 0,
                std::uint64_t most = UINT64_MAX);
/// Drops the file from the page cache, if it can be opened.
void evict_file(const std::filesystem::path& file);

/// Returns once the names in `folder` would survive a power cut.
void sync_folder(const std::filesystem::path& folder);

/// Makes what is missing of `folder`, for its owner alone, and syncs each new name.
void make_folders(const std::filesystem::path& folder);
/// The same on a file system that may hang: it holds up no other thread.
void make_shared_folders(const std::filesystem::path& folder);

inline constexpr std::string_view lock_name = ".lock";

/// Keeps anyone else from locking `folder`, which is made if need be, while the result lives.
Descriptor lock_folder(const std::filesystem::path& folder);

/// Whether the folder's files are kept in memory, as on tmpfs.
bool is_in_memory(const std::filesystem::path& folder);

/// A new folder in TMPDIR, or else in the first of /tmp and /var/tmp that is on a disk. It is
/// removed with all that it holds when this dies.
class TemporaryFolder {
 public:
  /// A name that nobody can guess, for a caller that must know it before the folder exists.
  static std::filesystem::path new_path();

  TemporaryFolder() : TemporaryFolder(new_path()) {}
  explicit TemporaryFolder(std::filesystem::path path);
  ~TemporaryFolder();
  TemporaryFolder(const TemporaryFolder&) = delete;
  TemporaryFolder& operator=(const TemporaryFolder&) = delete;

  const std::filesystem::path& path() const { return path_; }

 private:
  std::filesystem::path path_;
};

}  // namespace adhex::os
