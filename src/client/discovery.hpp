// Finds nodes that the cluster's file does not list: under its DNS name, and in its archive's last
// head. Neither is trusted, since a node must still show its certificate.
#pragma once

#include <future>
#include <mutex>

#include "os/config.hpp"

namespace adhex::client {

/// Safe to share between threads. Each lookup has a thread that can be left behind, since a name
/// server or an archive may hang.
class Discovery {
 public:
  explicit Discovery(const os::ClusterConfig& cluster);

  bool has_sources() const { return !sources_.empty(); }
  /// Looks again unless it has just done so, and waits at most so long for the answers. Gives all
  /// addresses that the last answers had, in a random order, so that callers spread.
  std::vector<std::string> look(Duration patience);
  /// Why a source gave nothing, if one did.
  std::string trouble() const;

 private:
  using Addresses = std::vector<std::string>;
  struct Source {
    std::function<Addresses()> ask;
    std::future<Addresses> asked;
    std::chrono::steady_clock::time_point asked_at;
    Addresses found;
    std::string trouble;
  };
  mutable std::mutex mutex_;
  std::vector<Source> sources_;
};

}  // namespace adhex::client
