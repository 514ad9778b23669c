// Real archives, for nodes and for clients: see object_store.hpp.
//
// A shared file system can hang for good. So each operation has a thread of its own, which nobody
// waits for: one that takes too long has failed, and the process can end without it.
#pragma once

#include <memory>

#include "os/mount_note.hpp"
#include "os/object_store.hpp"

namespace adhex::os {

/// An operation has failed once it has got no further for this long, and a second more for each 256
/// KiB.
inline constexpr Duration archive_patience = std::chrono::seconds(20);

class RealHost;

/// `host` must outlive what this returns, and all that it opens. The archive of `mount`, if there
/// is one, is unusable while its mount is missing.
OpenArchive real_archives(RealHost& host, Duration patience = archive_patience,
                          const std::shared_ptr<MountNote>& mount = {});

/// An archive as a client sees it. Each call blocks. It throws a bad-input Failure if the archive
/// fails or hangs, and Interrupted once `interrupted` says so.
class ArchiveReader final : public ArchiveContents {
 public:
  /// A failure that will not pass by itself, as for an object in cold storage.
  struct Refusal : Failure {
    explicit Refusal(const std::string& message) : Failure(FailureKind::bad_input, message) {}
  };

  explicit ArchiveReader(
      std::string location, std::function<bool()> interrupted = [] { return false; })
      : location_(std::move(location)), interrupted_(std::move(interrupted)) {}
  /// A cluster's archive, by the same evidence as the node whose folder is `data`.
  ArchiveReader(const ClusterConfig& cluster, const std::filesystem::path& data);

  /// Makes the key's folder if need be, and lists it.
  std::vector<std::string> prepare(const std::string& key) const;
  /// Writes an empty object.
  void mark(const std::string& key, const std::string& name) const;

  /// With an empty key, it lists the jobs. A folder that has gone is empty.
  std::vector<std::string> list(const std::string& key) const override;
  /// Likewise, such an object is empty.
  Bytes get(const std::string& key, const std::string& name) const override {
    return get(key, name, {});
  }
  Bytes get(const std::string& key, const std::string& name, Archive::Range range) const;

  /// The same reader, to which what belongs to another user is empty too.
  ArchiveReader without_others() const;

 private:
  /// `work` gets the store, and a callback by which it says that it has got further.
  template <class Work>
  auto wait_for(Work work, bool may_be_absent, std::uint64_t bytes = 0) const;

  std::string location_;
  std::function<bool()> interrupted_;
  std::shared_ptr<ObjectStore> store_ = open_store(location_);
  std::shared_ptr<const MountNote> mount_;  ///< It may be null.
  bool skips_others_ = false;
};

}  // namespace adhex::os
