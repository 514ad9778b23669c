#include "control/relay.hpp"

#include <algorithm>
#include <utility>

namespace adhex::control {

Relay::Relay(Host& host, Duration period, std::function<void(const Bulletin&)> on_news)
    : host_(host), on_news_(std::move(on_news)) {
  lifetime_.repeat(host, period, [this] { tick(); });
}

void Relay::receive(const NodeName& from, const Bulletin& bulletin) {
  if (bulletin.leader.term < board_.leader().term) return;
  if (from == parent_) parent_heard_ = host_.now();
  if (from == bulletin.leader.name) leader_heard_ = host_.now();
  const std::optional<Bulletin> news = board_.apply(bulletin);
  if (!news) return;
  if (news->since == 0 || !news->seats.empty()) adopt_family();
  on_news_(*news);
  for (auto& [name, child] : children_) update(name, child);
}

void Relay::receive(const NodeName& from, const Heartbeat& heartbeat) {
  if (heartbeat.term > board_.leader().term) return;
  Child stranger;
  const auto known = children_.find(from);
  Child& child = known == children_.end() ? stranger : known->second;
  child = {host_.now(), heartbeat};
  update(from, child);
}

void Relay::update(const NodeName& name, Child& child) {
  send(host_, name, board_.since(child.has.term, child.has.version));
  child.has = {board_.leader().term, board_.version()};
}

void Relay::adopt_family() {
  const Board::Family family = board_.family(host_.name());
  if (std::exchange(parent_, family.parent) != family.parent) parent_heard_ = host_.now();
  std::map<NodeName, Child> children;
  for (const NodeName& name : family.children) {
    const auto known = children_.find(name);
    children[name] = known == children_.end() ? Child{host_.now()} : known->second;
  }
  children_ = std::move(children);
}

const NodeName& Relay::uplink() const {
  const bool parent_answers = host_.now() - parent_heard_ < board_.silence() / 2;
  return !parent_.empty() && parent_answers ? parent_ : board_.leader().name;
}

bool Relay::orphaned() const {
  return !parent_.empty() &&
         host_.now() - std::max(parent_heard_, leader_heard_) > board_.silence();
}

void Relay::tick() {
  if (!parent_.empty()) {
    const Heartbeat heartbeat{board_.leader().term, board_.version()};
    send(host_, parent_, heartbeat);
    if (uplink() != parent_) send(host_, uplink(), heartbeat);
  }
  Suspects suspects;
  for (const auto& [name, child] : children_) {
    const Duration silent = host_.now() - child.heard;
    const bool dead = host_.absence(name) == Absence::dead;
    if (silent > board_.silence() / 2 || dead) suspects.silent[name] = silent;
  }
  // Its parent may still hear a node that can't hear, so only the node itself can tell.
  if (orphaned()) suspects.silent[host_.name()] = {};
  if (!suspects.silent.empty()) send(host_, board_.leader().name, suspects);
}

}  // namespace adhex::control
