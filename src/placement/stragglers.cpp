#include "placement/stragglers.hpp"

#include <algorithm>

namespace adhex::placement {
namespace {

constexpr Duration period = 500ms;
constexpr Duration reports_last = 1500ms;
constexpr int least_witnesses = 2;
/// Any less, and a job that stalls for another reason would have a slow link count for too much.
constexpr double least_pace = 0.1;

}  // namespace

Stragglers::Stragglers(Host& host, membership::MemberTable& members, const LiveJobs& live_jobs)
    : host_(host), members_(members), live_jobs_(live_jobs) {
  lifetime_.repeat(host, period, [this] { tick(); });
}

void Stragglers::receive(const NodeName& from, const control::HealthReport& report) {
  if (!members_.answers(from)) return;
  heard_[from] = {host_.now(), report};
  if (report.slow_disk) members_.health(from).blame_disk(host_.now());
}

void Stragglers::tick() {
  std::erase_if(heard_,
                [this](const auto& of) { return host_.now() - of.second.time > reports_last; });
  const std::set<NodeName> blamed = blamed_links();
  if (!blamed.empty()) {
    const Occupancy occupancy(members_, live_jobs_, host_.name());
    for (const NodeName& node : blamed) {
      members_.health(node).blame_link(host_.now(), pace_beside(node, occupancy));
    }
  }
  acquit_links(blamed);
  members_.publish_health();
}

/// If many are blamed, it is the network.
std::set<NodeName> Stragglers::blamed_links() const {
  std::map<NodeName, int> witnesses;
  for (const auto& [witness, heard] : heard_) {
    for (const NodeName& node : heard.report.slow_links) ++witnesses[node];
  }
  std::set<NodeName> blamed;
  for (const auto& [node, count] : witnesses) {
    if (count >= least_witnesses && members_.answers(node)) blamed.insert(node);
  }
  if (3 * blamed.size() > members_.nodes().size()) blamed.clear();
  return blamed;
}

/// A job that a link holds back leaves even its busiest node idle, and by just as much.
double Stragglers::pace_beside(const NodeName& node, const Occupancy& occupancy) const {
  double pace = 1;
  for (const auto& [id, job_use] : occupancy.of(node).jobs) {
    double busiest = least_pace;
    for (const NodeName& other : job_use.live->run.placement.nodes) {
      const Occupancy::Use& use = occupancy.of(other);
      busiest = std::max(busiest, use.used / std::min(use.busy, use.capacity().threads));
    }
    pace = std::min(pace, busiest);
  }
  return pace;
}

/// Complaints end when a node is relieved, too. So their end counts only under the same load.
void Stragglers::acquit_links(const std::set<NodeName>& blamed) {
  for (const auto& [id, live] : live_jobs_) {
    const std::vector<NodeName>& nodes = live.run.placement.nodes;
    if (!live.run.active || nodes.size() <= least_witnesses) continue;
    for (const NodeName& node : nodes) {
      if (!blamed.contains(node)) members_.health(node).acquit_link_if_blamed_after(live.placed_at);
    }
  }
}

}  // namespace adhex::placement
