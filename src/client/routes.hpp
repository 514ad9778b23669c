// Which node to call. Any node can answer any call, so a choice only ever costs time.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "client/retry.hpp"
#include "os/config.hpp"
#include "protocol/ring.hpp"

namespace adhex::client {

/// Safe to share between threads.
class Routes {
 public:
  explicit Routes(const os::ClusterConfig& cluster);

  void learn(View view);
  std::size_t members() const;

  /// The leader, or else the node that failed longest ago.
  std::string for_jobs() const;
  /// The nearest node to the piece in its ring that has not failed lately.
  std::string for_piece(const PieceId& id) const;

  void failed(const std::string& address);
  void answered(const std::string& address);

 private:
  std::string least_suspect(const std::vector<std::string>& addresses) const;

  mutable std::mutex mutex_;
  std::vector<os::ListedNode> listed_;  ///< Keepers first.
  std::optional<Ring> ring_;
  std::map<std::string, Clock::time_point> failures_;
};

}  // namespace adhex::client
