// Archives that are folders on a file system which all machines share. An object is a file in the
// job's own folder there.
//
// Such a file system can hang for good. So each operation has a thread of its own, which nobody
// waits for: one that takes too long has failed, and the process can end without it.
#pragma once

#include <filesystem>
#include <memory>

#include "protocol/archive.hpp"

namespace adhex::os {

/// An operation has failed once it has taken this long, and a second more for each 256 KiB.
inline constexpr Duration archive_patience = std::chrono::seconds(20);

class RealHost;

/// `host` must outlive what this returns, and all that it opens. A node never makes a job's folder,
/// so it can't mistake a file system that is not mounted for an empty archive.
OpenArchive archive_folders(RealHost& host, Duration patience = archive_patience);

/// An archive as a client sees it. Each call blocks. It throws a bad-input Failure if the archive
/// fails or hangs, and Interrupted once `interrupted` says so.
class ArchiveReader {
 public:
  ArchiveReader(std::filesystem::path location, std::function<bool()> interrupted)
      : location_(std::move(location)), interrupted_(std::move(interrupted)) {}

  /// Makes the job's folder if need be, and lists it.
  std::vector<std::string> prepare(const std::string& key) const;
  /// With an empty key, it lists the jobs. A folder that has gone, or is another user's, is empty.
  std::vector<std::string> list(const std::string& key) const;
  /// Likewise, such an object is empty.
  Bytes get(const std::string& key, const std::string& name, Archive::Range range = {}) const;

 private:
  template <class Work>
  auto wait_for(Work work, bool may_be_absent, std::uint64_t bytes = 0) const;

  std::filesystem::path location_;
  std::function<bool()> interrupted_;
};

}  // namespace adhex::os
