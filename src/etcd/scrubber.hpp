// Reads a running member's files again now and then, on a thread of its own, so that damage is
// found while the other keepers can make up for it.
#pragma once

#include <chrono>
#include <filesystem>
#include <future>
#include <memory>
#include <string>

#include "etcd/folder.hpp"

namespace adhex::etcd {

class Scrubber {
 public:
  struct Findings {
    std::string in_member;      ///< Empty if etcd's log is sound.
    bool in_own_files = false;  ///< Of those that Folder::read() reads.
    std::chrono::steady_clock::duration took{};
  };

  /// Laps are `period` apart, or further if they would take over a fiftieth of the time.
  Scrubber(Folder folder, Duration period) : folder_(std::move(folder)), period_(period) {}

  /// Begins a lap if one is due, and gives the findings of one that has ended.
  Findings poll(const std::filesystem::path& member, std::shared_ptr<Table> table);

 private:
  using Clock = std::chrono::steady_clock;

  Folder folder_;
  Duration period_;
  std::filesystem::path member_;  ///< Of the last lap.
  Clock::time_point due_ = Clock::now() + period_;
  std::future<Findings> lap_;
};

}  // namespace adhex::etcd
