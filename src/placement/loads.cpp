#include "placement/loads.hpp"

#include <algorithm>
#include <map>
#include <numeric>
#include <unordered_map>
#include <utility>

#include "protocol/cost_model.hpp"
#include "protocol/work_meter.hpp"

namespace adhex::placement {
namespace {

/// Each block's place in the lattice of blocks. Places that are one apart touch.
std::vector<Index> places_of(const control::Demand& demand) {
  std::vector<Index> places(demand.corners.size());
  for (int axis = 0; axis < 3; ++axis) {
    std::map<int, int> planes;
    for (const Index& corner : demand.corners) planes[corner[axis]];
    int place = 0;
    int last = planes.begin()->first;
    for (auto& [plane, its_place] : planes) {
      const bool gap = 2 * (plane - std::exchange(last, plane)) > 3 * demand.block_shape[axis];
      its_place = place += gap ? 2 : 1;
    }
    for (std::size_t block = 0; block < places.size(); ++block) {
      places[block][axis] = planes[demand.corners[block][axis]];
    }
  }
  return places;
}

std::uint64_t key_of(const Index& place) {
  return (std::uint64_t(place[0]) << 42) + (std::uint64_t(place[1]) << 21) + place[2];
}

}  // namespace

double threads_of(std::span<const Candidate> nodes) {
  double threads = 0;
  for (const Candidate& node : nodes) threads += node.threads;
  return threads;
}

Loads::Loads(const control::Demand& demand, std::span<const Candidate> nodes,
             std::vector<std::uint32_t> node_of)
    : demand_(demand),
      nodes_(nodes),
      node_of_(node_of.size(), nowhere),
      phases_(std::max<std::size_t>(demand.awake.shares.size() / node_of.size(), 1)),
      links_(node_of.size()),
      awake_(node_of.size() * phases_, 1),
      alone_(awake_.size()),
      load_(nodes.size() * phases_),
      held_(nodes.size()) {
  count_work(std::chrono::nanoseconds(node_of.size() * (2000 + 50 * phases_)));
  std::ranges::transform(demand.awake.shares, awake_.begin(), [](int x) { return x / 255.0; });
  if (nodes.size() > 1) find_links();
  for (std::uint32_t block = 0; block < node_of.size(); ++block) {
    const double seconds = demand.blocks[block].seconds / static_cast<double>(phases_);
    for (std::size_t i = block * phases_; i < (block + 1) * phases_; ++i) {
      alone_[i] = seconds * awake_[i];
    }
    for (const Link& link : links_[block]) add_link(block, link, 1, &alone_[block * phases_]);
    node_of_[block] = node_of[block];
    count(block, 1);
  }
}

void Loads::find_links() {
  const std::vector<Index> places = places_of(demand_);
  std::unordered_map<std::uint64_t, std::uint32_t> blocks;
  for (std::uint32_t block = 0; block < places.size(); ++block) {
    blocks[key_of(places[block])] = block;
  }
  const auto full = static_cast<double>(Box{{}, demand_.block_shape}.size() * phases_);
  Box{{-1, -1, -1}, {2, 2, 2}}.for_each([&](Index way) {
    if (way == Index{}) return;
    double seconds = demand_.ghost_seconds / full;
    for (int axis = 0; axis < 3; ++axis) {
      seconds *= way[axis] == 0 ? demand_.block_shape[axis] : demand_.ghost_depth;
    }
    for (std::uint32_t block = 0; block < places.size(); ++block) {
      const auto other = blocks.find(key_of(places[block] + way));
      if (other == blocks.end()) continue;
      const auto cells = std::min(demand_.blocks[block].cells, demand_.blocks[other->second].cells);
      links_[block].push_back({other->second, seconds * static_cast<double>(cells)});
    }
  });
}

void Loads::add_link(std::uint32_t block, const Link& link, double factor, double* row) const {
  const double messages = factor * demand_.message_seconds / static_cast<double>(phases_);
  const double ghosts = factor * link.seconds / 2;
  const double* here = &awake_[block * phases_];
  const double* there = &awake_[link.block * phases_];
  for (std::size_t phase = 0; phase < phases_; ++phase) {
    row[phase] += messages + ghosts * (here[phase] + there[phase]);
  }
}

/// A link within a node costs neither of its ends anything.
void Loads::count(std::uint32_t block, double sign) {
  const std::uint32_t node = node_of_[block];
  const std::size_t row = node * phases_;
  for (std::size_t phase = 0; phase < phases_; ++phase) {
    load_[row + phase] += sign * alone_[block * phases_ + phase];
  }
  held_[node] += sign;
  for (const Link& link : links_[block]) {
    if (node_of_[link.block] == node) add_link(block, link, -2 * sign, &load_[row]);
  }
}

void Loads::move(std::uint32_t block, std::uint32_t node) {
  count(block, -1);
  node_of_[block] = node;
  count(block, 1);
}

void Loads::time(std::uint32_t node, std::span<double> seconds) const {
  const Candidate& its = nodes_[node];
  const double busy = std::min(held_[node], its.threads);
  const double factor =
      1 / (its.speed * its.pace * (busy + cost::helper_worth * (its.threads - busy)));
  for (std::size_t phase = 0; phase < phases_; ++phase) {
    seconds[phase] = factor * load_[node * phases_ + phase];
  }
}

double Loads::seconds() const {
  std::vector<double> slowest(phases_);
  std::vector<double> seconds(phases_);
  for (std::uint32_t node = 0; node < nodes_.size(); ++node) {
    time(node, seconds);
    std::ranges::transform(slowest, seconds, slowest.begin(), std::ranges::max);
  }
  const double latency = nodes_.size() > 1 ? demand_.exchange_seconds : 0;
  return std::accumulate(slowest.begin(), slowest.end(), latency);
}

}  // namespace adhex::placement
