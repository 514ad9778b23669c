// Writes small files so that those of a burst share their syncs. Each goes through the threads'
// queue three times: it is written; then synced and renamed; and then its folder is synced. So the
// file system commits many new files at once, and one sync of the folder serves all that were
// renamed before it began. A file that hangs holds up no other.
#pragma once

#include <asio/thread_pool.hpp>

#include <atomic>
#include <map>
#include <mutex>
#include <optional>
#include <vector>

#include "os/files.hpp"
#include "protocol/host.hpp"

namespace adhex::os {

class SmallWrites {
 public:
  using Done = std::function<void(std::optional<std::string> error)>;
  /// The threads must be joined before this is destroyed.
  explicit SmallWrites(asio::thread_pool& threads) : threads_(threads) {}

  /// Like Disk::write_checked(), on one of the threads. `done` runs on one of them too, once the
  /// file would survive a power cut. A large file gains nothing by waiting, and is written at once.
  void write(const std::filesystem::path& file, std::span<const Bytes> parts, const Done& done,
             const Disk::IsIntact& is_intact = {});
  std::uint64_t folder_syncs() const { return folder_syncs_; }

 private:
  void name(Draft& draft, const std::filesystem::path& folder, const Done& done);
  void sync_names(const std::filesystem::path& folder);

  asio::thread_pool& threads_;
  std::atomic<int> open_drafts_ = 0;
  std::atomic<std::uint64_t> folder_syncs_ = 0;
  std::mutex mutex_;
  std::map<std::filesystem::path, std::vector<Done>> renamed_;  ///< By their folders.
};

}  // namespace adhex::os
