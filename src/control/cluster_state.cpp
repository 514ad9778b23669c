#include "control/cluster_state.hpp"

#include <algorithm>

namespace adhex::control {
namespace {

constexpr std::uint32_t fan_out = 16;
constexpr std::size_t kept_notices = 256;

const NodeName& name_of(const TreeNode& tree_node) { return tree_node.member.name; }

template <class Entries>
auto newer_than(std::uint64_t version, const Entries& entries) {
  std::vector<typename Entries::value_type> newer;
  std::ranges::copy_if(entries, std::back_inserter(newer),
                       [&](const auto& entry) { return entry.version > version; });
  return newer;
}

}  // namespace

std::optional<StateUpdate> ClusterState::apply(const StateUpdate& update) {
  if (update.leader.term < head_.leader.term) return std::nullopt;
  const bool new_term = update.leader.term > head_.leader.term;
  const std::uint64_t known = new_term ? 0 : head_.version;
  if (update.since > known || update.version <= known) return std::nullopt;
  if (new_term) {
    nodes_.clear();
    notices_.clear();
  }
  head_ = {update.leader, 0, update.version, update.single_machine, update.silence};
  head_.life = update.life;
  StateUpdate news = head_;
  news.since = known;
  news.nodes = newer_than(known, update.nodes);
  news.notices = newer_than(known, update.notices);
  for (const TreeNode& tree_node : news.nodes) {
    const auto has_lost_slot = [&](const TreeNode& old) {
      return old.slot == tree_node.slot && old.member.name != tree_node.member.name;
    };
    if (!new_term) std::erase_if(nodes_, has_lost_slot);
    pin(tree_node);
  }
  for (const JobNotice& notice : news.notices) pin(notice);
  return news;
}

void ClusterState::pin(const TreeNode& tree_node) {
  const auto place = std::ranges::lower_bound(nodes_, tree_node.member.name, {}, name_of);
  if (place != nodes_.end() && place->member.name == tree_node.member.name) {
    *place = tree_node;
  } else {
    nodes_.insert(place, tree_node);
  }
}

void ClusterState::pin(const JobNotice& notice) {
  std::erase_if(notices_, [&](const JobNotice& older) { return older.job == notice.job; });
  notices_.push_back(notice);
  if (notices_.size() > kept_notices) notices_.pop_front();
}

StateUpdate ClusterState::since(std::uint64_t term, std::uint64_t version) const {
  StateUpdate update = head_;
  update.since = term == head_.leader.term ? version : 0;
  if (update.since < head_.version) {
    update.nodes = newer_than(update.since, nodes_);
    update.notices = newer_than(update.since, notices_);
  }
  return update;
}

const TreeNode* ClusterState::find(const NodeName& name) const {
  const auto place = std::ranges::lower_bound(nodes_, name, {}, name_of);
  return place != nodes_.end() && place->member.name == name ? &*place : nullptr;
}

View ClusterState::view() const {
  View view{head_.leader.term, head_.version, head_.leader.name, {}, head_.single_machine};
  view.life = head_.life;
  view.members.reserve(nodes_.size());
  for (const TreeNode& tree_node : nodes_) view.members.push_back(tree_node.member);
  return view;
}

ClusterState::Neighbours ClusterState::neighbours(const NodeName& name) const {
  const NodeName& root = head_.leader.name;
  std::vector<const NodeName*> relays(nodes_.size());
  for (const TreeNode& tree_node : nodes_) {
    if (tree_node.answers() && tree_node.slot < relays.size())
      relays[tree_node.slot] = &tree_node.member.name;
  }
  const auto parent_of = [&](std::uint32_t slot) -> const NodeName& {
    while (slot >= fan_out) {
      slot = slot / fan_out - 1;
      if (slot < relays.size() && relays[slot] != nullptr) return *relays[slot];
    }
    return root;
  };
  Neighbours neighbours{.parent = name == root ? NodeName() : root};
  for (const TreeNode& tree_node : nodes_) {
    if (!tree_node.answers() || tree_node.member.name == root) continue;
    const NodeName& parent = parent_of(tree_node.slot);
    if (tree_node.member.name == name) neighbours.parent = parent;
    if (parent == name) neighbours.children.push_back(tree_node.member.name);
  }
  return neighbours;
}

}  // namespace adhex::control
