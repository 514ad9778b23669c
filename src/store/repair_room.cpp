// Third copies make way for other pieces' first two. A survey makes them again once there is room.
#include <algorithm>

#include "store/repair.hpp"

namespace adhex::store {

/// It frees somewhat more than is asked, since the writer has other pieces to come. Writers repeat
/// their request, so one round at a time is enough.
void Repair::make_room(std::uint64_t bytes) {
  constexpr std::uint64_t most_extra = 256 << 20;
  constexpr std::size_t most_at_once = 1024;
  const std::set<PieceId>& chosen = queues_.at(static_cast<std::size_t>(Need::room)).ids;
  if (giving_up_ > 0 || !chosen.empty() || local_.yieldable() == 0) return;
  const std::uint64_t wanted = bytes + std::min(local_.most_room() / 32, most_extra);
  std::uint64_t room = local_.room(Worth::precious);
  if (room > bytes) return;
  // By lot, or all three holders would choose the same pieces, and stand in one another's way.
  const auto may_go = [this](const PieceId& id, const LocalCopies::Entry& entry) {
    const auto has_it = [&](const Queue& queue) { return queue.ids.contains(id); };
    if (!entry.has_third || under_way_.contains(id) || std::ranges::any_of(queues_, has_it))
      return false;
    return host_.random() % 2 == 0;
  };
  for_room_.begin();
  for_room_.walk([&](const PieceId& id, const LocalCopies::Entry& entry) {
    if (!may_go(id, entry)) return true;
    enqueue(id, Need::room);
    room += entry.size;
    return room <= wanted && chosen.size() < most_at_once;
  });
  start_tasks();
}

/// As with a surplus copy, nobody can count on this one from before the others check theirs.
void Repair::give_up(const PieceId& id, const Done& done) {
  if (keeps_all()) return done(false);
  LocalCopies::Entry& entry = *local_.find(id);
  entry.leaving = true;
  ++giving_up_;
  const Offer offer{id, entry.worth, entry.size, true, host_.now() - entry.wanted_at};
  replicator_.replicate_elsewhere(offer, [=, this](const Replicator::Result& result) {
    --giving_up_;
    LocalCopies::Entry* now = local_.find(id);
    if (now != nullptr && std::exchange(now->leaving, false) && !result.error) {
      local_.remove(id);
      tell_of_third(id, result.holders, false);
    }
    done(!result.error);
  });
}

void Repair::tell_of_third(const PieceId& id, const std::vector<Member>& holders, bool has_third) {
  for (const Member& holder : holders) {
    if (holder.name == host_.name()) continue;
    peers_.call(holder.name, Ask{.ids = {id}, .life = local_.life(), .have_third = has_third},
                [](const auto& /*reply*/) {});
  }
}

}  // namespace adhex::store
