#include "worker/outbox.hpp"

#include <algorithm>
#include <utility>

namespace adhex::worker {

bool Outbox::Peer::may_wait() const {
  return bytes < most_held && std::ranges::all_of(turns, [this](const Turn& turn) {
           const auto first_in_lane = due.lower_bound({turn.first, 0});
           return first_in_lane != due.end() && *first_in_lane <= turn;
         });
}

void Outbox::expect(Sender& sender, Turn turn) {
  if (sender.peers_.empty()) return;
  ADHEX_CHECK(!std::exchange(sender.due_, turn));
  const std::lock_guard lock(mutex_);
  for (const std::uint32_t node : sender.peers_) peers_[node].due.insert(turn);
}

std::vector<halo::Message> Outbox::pass(Sender& sender, std::vector<halo::Message> messages) {
  if (messages.empty() && !sender.due_) return messages;
  const std::lock_guard lock(mutex_);
  if (const auto turn = std::exchange(sender.due_, std::nullopt)) {
    for (const std::uint32_t node : sender.peers_) {
      std::multiset<Turn>& due = peers_[node].due;
      due.erase(due.find(*turn));
    }
  }
  for (halo::Message& message : messages) {
    Peer& peer = peers_[*sender.peers_.insert(node_of_.at(message.name.target)).first];
    peer.turns.emplace(message.name.occasion.lane(), message.name.occasion.place);
    peer.bytes += message.values.size();
    peer.held.push_back(std::move(message));
  }
  messages.clear();
  for (const std::uint32_t node : sender.peers_) {
    Peer& peer = peers_[node];
    if (peer.may_wait()) continue;
    std::ranges::move(peer.held, std::back_inserter(messages));
    peer.held.clear();
    peer.turns.clear();
    peer.bytes = 0;
  }
  return messages;
}

}  // namespace adhex::worker
