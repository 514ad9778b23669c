#include "client/survivors.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <mutex>

#include "client/retry.hpp"
#include "os/caller.hpp"

namespace adhex::client {
namespace {

/// It looks about once a second, and less often in a large cluster.
class PortWatch {
 public:
  explicit PortWatch(const os::ClusterConfig& cluster) : nodes_(cluster.nodes), caller_(cluster) {}

  std::vector<NodeName> ended() {
    const std::lock_guard lock(mutex_);
    const Duration period = std::chrono::milliseconds(1000 + 20 * nodes_.size());
    if (Clock::now() < looked_ + period) return ended_;
    ended_.clear();
    for (const os::ListedNode& node : std::span(nodes_).subspan(1)) {
      if (is_closed(node)) ended_.push_back(node.name);
    }
    // If the leader has gone too, the next call says that instead.
    if (!ended_.empty() && is_closed(nodes_.front())) ended_.clear();
    looked_ = Clock::now();
    return ended_;
  }

 private:
  bool is_closed(const os::ListedNode& node) {
    const auto reached = caller_.reach({&node.address, 1}, std::chrono::milliseconds(50), false);
    return !reached.address && reached.missed.front().kind == os::Miss::Kind::absent;
  }

  std::vector<os::ListedNode> nodes_;  ///< The leader comes first.
  os::Caller caller_;
  std::mutex mutex_;
  Clock::time_point looked_ = Clock::now();
  std::vector<NodeName> ended_;
};

}  // namespace

Survivors::Survivors(LocalCluster& cluster)
    : nodes_(cluster.config().nodes.begin() + 1, cluster.config().nodes.end()),
      ended_([&cluster] { return cluster.ended(); }) {}

Survivors::Survivors(const os::ClusterConfig& cluster)
    : nodes_(cluster.nodes.begin() + (cluster.temporary ? 1 : 0), cluster.nodes.end()),
      ended_([watch = cluster.temporary ? std::make_shared<PortWatch>(cluster) : nullptr] {
        return watch ? watch->ended() : std::vector<NodeName>();
      }) {}

void Survivors::check_can_compute() const {
  const std::vector<NodeName> lost = ended();
  if (nodes_.size() - lost.size() >= std::min<std::size_t>(2, nodes_.size())) return;
  const auto left = std::ranges::find_if(
      nodes_, [&](const auto& node) { return std::ranges::count(lost, node.name) == 0; });
  throw TooFewNodes(
      fmt::format("too few nodes are left to finish the job: {} ended", fmt::join(lost, ", ")),
      left == nodes_.end() ? "" : left->name);
}

void Survivors::check_any() const {
  if (ended().size() == nodes_.size()) throw TooFewNodes("every node of the cluster has ended", "");
}

}  // namespace adhex::client
