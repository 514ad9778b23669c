// Which node to call. Any node can answer any call, so a choice only ever costs time.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "client/discovery.hpp"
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

  /// The nodes for one try, with those that failed lately last. The leader leads the others.
  std::vector<std::string> for_jobs() const;
  /// Likewise, from the nearest to the piece in its ring.
  std::vector<std::string> for_piece(const PieceId& id) const;
  /// Whether each listed node's last try has failed.
  bool all_have_failed() const;

  /// Call it when a try has failed: the nodes that it knows of may all have left.
  void look_further();
  const Discovery& discovery() const { return discovery_; }

  void failed(const std::string& address);
  void answered(const std::string& address);

 private:
  std::vector<std::string> least_suspect(std::vector<std::string> addresses) const;

  mutable std::mutex mutex_;
  std::vector<os::ListedNode> listed_;  ///< Keepers first.
  bool temporary_;
  Discovery discovery_;
  std::vector<std::string> discovered_;
  std::optional<Ring> ring_;
  std::map<std::string, Clock::time_point> failures_;
};

}  // namespace adhex::client
