// Closes the links that a node no longer needs. Each costs memory at both ends, and keepalives. But
// opening one again costs a handshake, and in some networks seconds. So the most recently used ones
// stay, which are those to the last job's neighbours and holders.
#pragma once

#include <algorithm>
#include <chrono>
#include <memory>
#include <vector>

#include "os/socket.hpp"

namespace adhex::os {

template <class Link>
class OpenLinks {
 public:
  static constexpr std::chrono::seconds sweep_period{10};
  static constexpr std::size_t most_kept_idle = 64;
  /// Longer than crowd::warming_period.
  static constexpr int sweeps_until_idle = 3;

  void add(std::weak_ptr<Link> link) { open_.push_back({std::move(link)}); }

  void sweep() {
    std::erase_if(open_, [](const Open& open) { return open.link.expired(); });
    for (Open& open : open_) {
      const std::uint64_t activity = open.link.lock()->activity();
      open.idle_sweeps =
          std::exchange(open.activity, activity) == activity ? open.idle_sweeps + 1 : 0;
    }
    std::ranges::stable_sort(open_, {}, &Open::idle_sweeps);
    while (open_.size() > most_kept_idle && open_.back().idle_sweeps >= sweeps_until_idle) {
      const std::shared_ptr<Link> link = open_.back().link.lock();
      open_.pop_back();
      link->close(Unreachable("it was idle"));
    }
  }

 private:
  struct Open {
    std::weak_ptr<Link> link;
    std::uint64_t activity = 0;
    int idle_sweeps = 0;
  };
  std::vector<Open> open_;
};

}  // namespace adhex::os
