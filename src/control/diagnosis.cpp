#include "control/diagnosis.hpp"

#include <algorithm>

namespace adhex::control {
namespace {

constexpr Duration period = 500ms;
constexpr Duration complaints_last = 1500ms;
constexpr int least_witnesses = 2;
/// Any less, and a job that stalls for another reason would have a slow link count for too much.
constexpr double least_pace = 0.1;

}  // namespace

Diagnosis::Diagnosis(Host& host, Roster& roster, const JobBook& book)
    : host_(host), roster_(roster), book_(book) {
  lifetime_.repeat(host, period, [this] { tick(); });
}

void Diagnosis::receive(const NodeName& from, const Complaint& complaint) {
  if (!roster_.answers(from)) return;
  heard_[from] = {host_.now(), complaint};
  if (complaint.slow_disk) roster_.gauge(from).blame_disk(host_.now());
}

void Diagnosis::tick() {
  std::erase_if(heard_,
                [this](const auto& of) { return host_.now() - of.second.time > complaints_last; });
  const std::set<NodeName> blamed = blamed_links();
  if (!blamed.empty()) {
    const Occupancy occupancy(roster_, book_, host_.name());
    for (const NodeName& node : blamed) {
      roster_.gauge(node).blame_link(host_.now(), pace_beside(node, occupancy));
    }
  }
  acquit_links(blamed);
  roster_.publish_ailments();
}

/// If many are blamed, it is the network.
std::set<NodeName> Diagnosis::blamed_links() const {
  std::map<NodeName, int> witnesses;
  for (const auto& [witness, heard] : heard_) {
    for (const NodeName& node : heard.complaint.slow_links) ++witnesses[node];
  }
  std::set<NodeName> blamed;
  for (const auto& [node, count] : witnesses) {
    if (count >= least_witnesses && roster_.answers(node)) blamed.insert(node);
  }
  if (3 * blamed.size() > roster_.nodes().size()) blamed.clear();
  return blamed;
}

/// A job that a link holds back leaves even its busiest node idle, and by just as much.
double Diagnosis::pace_beside(const NodeName& node, const Occupancy& occupancy) const {
  double pace = 1;
  for (const auto& [id, guest] : occupancy.of(node).jobs) {
    double busiest = least_pace;
    for (const NodeName& other : guest.live->run.placement.nodes) {
      const Occupancy::Use& use = occupancy.of(other);
      busiest = std::max(busiest, use.used / std::min(use.busy, use.capacity().threads));
    }
    pace = std::min(pace, busiest);
  }
  return pace;
}

/// Complaints end when a node is relieved, too. So their end counts only under the same load.
void Diagnosis::acquit_links(const std::set<NodeName>& blamed) {
  for (const auto& [id, live] : book_.live()) {
    const std::vector<NodeName>& nodes = live.run.placement.nodes;
    if (!live.run.active || nodes.size() <= least_witnesses) continue;
    for (const NodeName& node : nodes) {
      if (!blamed.contains(node)) roster_.gauge(node).acquit_link_if_blamed_after(live.placed_at);
    }
  }
}

}  // namespace adhex::control
