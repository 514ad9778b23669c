#include "membership/heartbeat_tree.hpp"

#include <algorithm>
#include <utility>

#include "protocol/crowd.hpp"

namespace adhex::membership {

HeartbeatTree::HeartbeatTree(Host& host, Duration period,
                             std::function<void(const control::StateUpdate&)> on_news)
    : host_(host), on_news_(std::move(on_news)) {
  lifetime_.repeat(host, period, [this] { tick(); });
  lifetime_.repeat(host, period / 3, [this] { report_early(); });
}

void HeartbeatTree::receive(const NodeName& from, const control::StateUpdate& update) {
  if (update.leader.term < state_.leader().term) return;
  if (from == parent_) parent_heard_ = host_.now();
  if (from == update.leader.name) leader_heard_ = host_.now();
  const std::size_t before = state_.nodes().size();
  const std::optional<control::StateUpdate> news = state_.apply(update);
  if (!news) return;
  if (state_.nodes().size() > std::max(before + 1, crowd::few))
    filling_until_ = host_.now() + std::chrono::seconds(1);
  if (news->since == 0 || !news->nodes.empty()) adopt_neighbours();
  on_news_(*news);
  for (auto& [name, child] : children_) send_update(name, child);
}

void HeartbeatTree::receive(const NodeName& from, const control::Heartbeat& heartbeat) {
  if (heartbeat.term > state_.leader().term) return;
  Child stranger;
  const auto known = children_.find(from);
  Child& child = known == children_.end() ? stranger : known->second;
  child = {host_.now(), heartbeat};
  send_update(from, child);
}

void HeartbeatTree::forget() {
  state_ = {};
  adopt_neighbours();
}

void HeartbeatTree::send_update(const NodeName& name, Child& child) {
  send(host_, name, state_.since(child.has.term, child.has.version));
  child.has = {state_.leader().term, state_.version()};
}

void HeartbeatTree::adopt_neighbours() {
  const control::ClusterState::Neighbours neighbours = state_.neighbours(host_.name());
  if (std::exchange(parent_, neighbours.parent) != neighbours.parent) parent_heard_ = host_.now();
  std::map<NodeName, Child> children;
  for (const NodeName& name : neighbours.children) {
    const auto known = children_.find(name);
    children[name] = known == children_.end() ? Child{host_.now()} : known->second;
  }
  children_ = std::move(children);
}

const NodeName& HeartbeatTree::uplink() const {
  const bool parent_answers = host_.now() - parent_heard_ < state_.silence() / 2;
  return !parent_.empty() && parent_answers ? parent_ : state_.leader().name;
}

bool HeartbeatTree::orphaned() const {
  return !parent_.empty() &&
         host_.now() - std::max(parent_heard_, leader_heard_) > state_.silence();
}

void HeartbeatTree::report_early() {
  control::Suspects suspects;
  for (const auto& [name, child] : children_) {
    const Duration silent = host_.now() - child.heard;
    // Two heartbeats are missing. After half of the limit, tick() repeats the report.
    const bool newly_late = silent > state_.silence() * 2 / 5 && silent <= state_.silence() / 2;
    if (newly_late || host_.absence(name) == Absence::dead) suspects.silent[name] = silent;
  }
  if (!suspects.silent.empty()) send(host_, state_.leader().name, suspects);
}

void HeartbeatTree::tick() {
  if (!parent_.empty()) {
    const control::Heartbeat heartbeat{state_.leader().term, state_.version()};
    send(host_, parent_, heartbeat);
    if (uplink() != parent_) send(host_, uplink(), heartbeat);
  }
  control::Suspects suspects;
  for (const auto& [name, child] : children_) {
    const Duration silent = host_.now() - child.heard;
    if (silent > state_.silence() / 2) suspects.silent[name] = silent;
  }
  // Its parent may still hear a node that can't hear, so only the node itself can tell.
  if (orphaned()) suspects.silent[host_.name()] = {};
  if (!suspects.silent.empty()) send(host_, state_.leader().name, suspects);
}

}  // namespace adhex::membership
