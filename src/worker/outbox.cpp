#include "worker/outbox.hpp"

#include <algorithm>

#include "base/trial.hpp"
#include "sweep/team.hpp"

namespace adhex::worker {
namespace {
constexpr std::uint32_t of_target = 1U << 30;
}

Outbox::Outbox(const Setup& setup) {
  const model::Problem& problem = setup.job.problem;
  node_of_.resize(sweep::first_id(problem, setup.placement.teams(problem.blocks.size())));
  for (std::size_t index = 0; index < setup.placement.node_of_block.size(); ++index)
    node_of_[sweep::id_of(problem, index)] = setup.placement.node_of_block[index];
}

std::uint32_t Outbox::key_of(BlockId target) const {
  return trial().hold == 2 ? of_target + target : node_of_[target];
}

void Outbox::expect(Sender& sender, Turn turn) {
  if (sender.peers_.empty() || sender.due_) return;
  sender.due_ = turn;
  const std::lock_guard lock(mutex_);
  for (const std::uint32_t peer : sender.peers_) due_[peer].insert(turn);
}

bool Outbox::may_wait(const Peer& peer) const {
  if (trial().hold == 0 || std::cmp_greater_equal(peer.bytes, trial().bytes.load())) return false;
  return std::ranges::all_of(peer.held, [&](const halo::Message& message) {
    const halo::Occasion& occasion = message.name.occasion;
    const auto due = due_.find(key_of(message.name.target));
    if (due == due_.end()) return false;
    const auto first = due->second.lower_bound({occasion.lane(), 0});
    return first != due->second.end() && *first <= Turn(occasion.lane(), occasion.place);
  });
}

std::vector<halo::Message> Outbox::pass(Sender& sender, std::vector<halo::Message> messages, std::optional<Turn> next) {
  if (messages.empty() && !sender.due_ && !next) return messages;
  const std::lock_guard lock(mutex_);
  if (const auto turn = std::exchange(sender.due_, std::nullopt)) {
    for (const std::uint32_t peer : sender.peers_) due_[peer].erase(due_[peer].find(*turn));
  }
  for (halo::Message& message : messages) {
    const std::uint32_t node = node_of_.at(message.name.target);
    for (const std::uint32_t key : {node, of_target + message.name.target}) {
      const auto place = std::ranges::lower_bound(sender.peers_, key);
      if (place == sender.peers_.end() || *place != key) sender.peers_.insert(place, key);
    }
    peers_[node].bytes += message.values.size();
    peers_[node].held.push_back(std::move(message));
  }
  messages.clear();
  if ((sender.due_ = next)) {
    for (const std::uint32_t peer : sender.peers_) due_[peer].insert(*next);
  }
  for (auto& [node, peer] : peers_) {
    if (peer.held.empty() || may_wait(peer)) continue;
    std::ranges::move(peer.held, std::back_inserter(messages));
    peer.held.clear();
    peer.bytes = 0;
  }
  return messages;
}

}  // namespace adhex::worker
