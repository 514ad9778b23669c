// A node's data folder. The files are read and written on background threads, several at once, so
// that their syncs can share the file system's commits. Reads have threads of their own, so that
// they go on while writes hang.
#pragma once

#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>

#include <deque>
#include <filesystem>
#include <map>
#include <set>

#include "os/small_writes.hpp"
#include "os/thread_pool.hpp"
#include "protocol/host.hpp"

namespace adhex::os {

class RealDisk final : public Disk {
 public:
  /// Locks `folder`, and removes what a crash left half written.
  RealDisk(asio::io_context& io, const std::filesystem::path& folder);

  void write_checked(const std::string& name, std::vector<Bytes> parts, IsIntact is_intact,
                     Written done) override;
  void read(const std::string& name, std::function<void(Contents)> done) override;
  void abandon_reads(const std::string& name) override;
  void evict(const std::string& name) override;
  void remove(const std::string& name) override;
  void sync(const std::string& folder,
            std::function<void(std::optional<std::string> error)> done) override;
  void list(const std::string& folder, std::function<void(Listing)> done) override;
  std::uint64_t free_bytes() const override;
  std::uint64_t size() const override;
  /// `bytes` says how much the records may yet take, and `whole` how much in all.
  void leave_free(std::function<std::uint64_t()> bytes, std::function<std::uint64_t()> whole) {
    left_free_ = std::move(bytes);
    for_records_ = std::move(whole);
  }

  /// Waits for the running operations. The others never run.
  void stop();

 private:
  struct Operation {
    asio::thread_pool* threads;
    /// On a background thread. It calls `ended` on one too, at once or later.
    std::function<void(const Callback& ended)> work;
    Callback done;
    std::uint64_t number = 0;  ///< Once it runs.
  };

  /// Throws a Failure if `name` could lead out of the folder.
  std::filesystem::path path_of(const std::string& name) const;
  /// While the whole folder is away, the absence of a file proves nothing.
  bool is_mounted() const;
  template <class Result, class Work>
  void enqueue(asio::thread_pool& threads, const std::string& name, Work work,
               std::function<void(Result)> done);
  void enqueue(const std::string& name, Operation operation);
  void run_first(const std::string& name);
  void remove_later(const std::string& name);

  asio::io_context& io_;
  std::filesystem::path folder_;
  Descriptor lock_;
  std::function<std::uint64_t()> left_free_ = [] { return 0; };
  std::function<std::uint64_t()> for_records_ = [] { return 0; };
  std::map<std::string, std::deque<Operation>> queues_;  ///< The first of each is running.
  std::map<std::string, std::uint64_t> removals_;  ///< The last of each name, until it succeeds.
  std::map<std::uint64_t, Callback> abandoned_;    ///< Reads that still run, by number.
  std::uint64_t operations_begun_ = 0;
  std::uint64_t removals_begun_ = 0;
  std::set<std::string> unremoved_;  ///< Those to try again.
  asio::steady_timer retry_{io_};
  SmallWrites small_writes_{writers_};
  ThreadPool writers_;
  ThreadPool readers_;
};

}  // namespace adhex::os
