// Whether a peer takes far longer to store a large piece than this node's last such pieces took.
// The leader learns of a slow link only from ghosts, so a node that holds no block could otherwise
// hold up its neighbour's saves for good.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <map>

#include "protocol/host.hpp"

namespace adhex::store {

class TransferTimer {
 public:
  /// One piece on its way. Pieces share the link, so each may take as long as all of them.
  struct Transfer {
    Duration began{};
    std::uint64_t size = 0;
    std::uint64_t crowd = 0;  ///< The most bytes that were seen under way with it.
  };

  Transfer begin(Duration now, std::uint64_t size) { return {now, size, under_way_ += size}; }

  void look_at(Transfer& transfer, const NodeName& peer, Duration now) {
    transfer.crowd = std::max(transfer.crowd, under_way_);
    if (!seconds_per_byte_) return;
    const double usual = *seconds_per_byte_ * static_cast<double>(transfer.crowd);
    if (seconds(now - transfer.began) > std::max(harmless_seconds, far * usual)) late_[peer] = now;
  }

  /// Only a copy that was `needed` tells what is usual, and not one that another has overtaken.
  void end(const Transfer& transfer, Duration now, bool needed) {
    const auto crowd = static_cast<double>(std::max(transfer.crowd, under_way_));
    under_way_ -= transfer.size;
    if (!needed) return;
    const double taken = seconds(now - transfer.began) / crowd;
    seconds_per_byte_ = std::lerp(seconds_per_byte_.value_or(taken), taken, weight);
  }

  bool was_late(const NodeName& peer, Duration now) const {
    const auto late = late_.find(peer);
    return late != late_.end() && now - late->second < std::chrono::minutes(1);
  }

 private:
  static constexpr double far = 6;
  static constexpr double harmless_seconds = 3;
  static constexpr double weight = 0.5;

  std::optional<double> seconds_per_byte_;
  std::uint64_t under_way_ = 0;
  std::map<NodeName, Duration> late_;
};

}  // namespace adhex::store
