// A simulated disk. Operations take effect one after another, each after its latency, and a write
// is synced at that moment. Tests change `files` to damage, empty or roll back the disk.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <set>
#include <string>

#include "sim/sim_process.hpp"

namespace adhex::sim {

class SimDisk final : public Disk {
 public:
  SimDisk(Clock& clock, Random& random, Process& process)
      : clock_(clock), random_(random), process_(process) {}

  void write_checked(const std::string& name, std::vector<Bytes> parts, IsIntact is_intact,
                     Written done) override;
  void read(const std::string& name, std::function<void(Contents)> done) override;
  void evict(const std::string& name) override;
  void remove(const std::string& name) override;
  void sync(const std::string& folder,
            std::function<void(std::optional<std::string>)> done) override;
  void list(const std::string& folder, std::function<void(Listing)> done) override;
  std::uint64_t free_bytes() const override;
  std::uint64_t size() const override { return whole; }

  /// The process dies. Some of what it had asked for still happens.
  void lose_process();
  /// Nothing unfinished happens, and files that were removed in the last seconds come back.
  void lose_power();
  /// While it is hung, no operation ends.
  void set_hung(bool hung);
  /// Whether the file is there, and no removal of it is under way.
  bool keeps(const std::string& name) const;
  /// Flips a bit of the file, or cuts it short.
  void damage(const std::string& name);
  /// Reads go on giving what the file holds now, until it is evicted or the power is cut.
  void cache(const std::string& name) { cached_.emplace(name, files.at(name)); }

  using Files = std::map<std::string, Bytes>;
  /// Those that were removed since `time`, which is at most some seconds ago.
  Files removed_since(Duration time) const;
  /// Another disk takes its place.
  void replace(Files others);
  Files files;  ///< What is synced.
  /// Files whose folder has not been synced since they were written. A power cut takes them.
  Files unsynced;
  static constexpr std::uint64_t usual_capacity = std::uint64_t{8} << 30;
  static constexpr Duration usual_latency{200};
  std::uint64_t whole = usual_capacity;
  std::uint64_t capacity = usual_capacity;  ///< What other programs leave of the whole.
  Duration latency = usual_latency;         ///< A write takes up to ten times as long.
  double bytes_per_second = 800e6;
  bool readable = true;  ///< If not, reads and listings fail, and no file is harmed.
  bool writable = true;
  bool lists = true;
  bool ends_listings = true;
  std::set<std::string> stuck;  ///< No read or write of these files ends.
  std::string next_to_stick;    ///< The next file to be written with this in its name joins them.
  bool syncs = true;            ///< If not, a write fails, and leaves its file unsynced.

 private:
  struct Removed {
    Duration time;
    std::string name;
    Bytes bytes;
  };
  void enqueue(Duration takes, Callback operation);
  void sync_names();
  /// Null if there is no such file.
  const Bytes* seen(const std::string& name) const;
  Duration time_for(std::size_t bytes) const;

  Clock& clock_;
  Random& random_;
  Process& process_;
  bool hung_ = false;
  bool dying_ = false;
  Files cached_;
  std::size_t due_ = 0;  ///< Of the pending operations.
  std::deque<Callback> pending_;
  std::multiset<std::string> removing_;
  std::deque<Removed> removed_;
  Duration busy_until_{};
  std::uint64_t crashes_ = 0;
};

}  // namespace adhex::sim
