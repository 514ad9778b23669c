// Third copies make way for other pieces' first two, a save's too. They are made again once there
// is room.
#include <algorithm>

#include "store/repair.hpp"

namespace adhex::store {

/// It frees somewhat more than is asked, since the writer has other pieces to come. Writers repeat
/// their request, so one round at a time is enough.
void Repair::make_room(std::uint64_t bytes) {
  constexpr std::uint64_t most_extra = 256 << 20;
  constexpr std::size_t most_at_once = 1024;
  const std::set<PieceId>& chosen = queues_.at(static_cast<std::size_t>(Need::room)).ids;
  const std::uint64_t wanted = bytes + std::min(local_.most_room() / 32, most_extra);
  // Twice, since the last copy that goes may free more than is wanted.
  room_kept_ = std::max(host_.now() < room_kept_until_ ? room_kept_ : 0, 2 * wanted);
  room_kept_until_ = host_.now() + std::chrono::seconds(30);
  if (giving_up_ > 0 || !chosen.empty() || local_.yieldable() == 0) return;
  std::uint64_t room = local_.room(Worth::precious);
  if (room > bytes) return;
  // By lot, or all three holders would choose the same pieces, and stand in one another's way.
  const auto may_go = [this](const PieceId& id, const LocalCopies::Entry& entry) {
    if (!entry.has_third || under_way_.contains(id) || is_queued(id)) return false;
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

/// Any of its copies that have a third may go, which is three times its share. But the other
/// holders may not confirm them, and then saves must not crawl.
bool Repair::makes_room_for_save(std::uint64_t bytes) {
  constexpr Duration longest_wait = std::chrono::seconds(5);
  if (local_.room(Worth::recomputable) > bytes) return false;  // The disk itself has refused it.
  if (local_.room_for_saves_after(3 * local_.yieldable()) <= bytes) return false;
  if (host_.now() >= room_kept_until_ || !saves_wait_since_) saves_wait_since_ = host_.now();
  make_room(bytes + local_.kept_from_saves());
  return host_.now() - *saves_wait_since_ < longest_wait;
}

bool Repair::keeps_room_from(std::uint64_t bytes) const {
  return host_.now() < room_kept_until_ && local_.room(Worth::precious) <= bytes + room_kept_;
}

void Repair::rescue_again(const PieceId& id) {
  if (!lack_second_.contains(id) || under_way_.contains(id) || is_queued(id)) return;
  enqueue(id, Need::rescue);
  start_tasks();
}

void Repair::hear_of_third(const PieceId& id, bool has_third) {
  local_.note_third(id, has_third);
  without_room_.ids.erase(id);
  if (!has_third) await_room(id);
  changed_();
}

void Repair::await_room(const PieceId& id) {
  const LocalCopies::Entry* entry = local_.find(id);
  if (entry == nullptr || entry->worth != Worth::precious) return;
  without_room_.ids.insert(id);
  if (std::exchange(probing_, true)) return;
  host_.after(std::chrono::seconds(1), lifetime_.bind([this] { probe_for_room(); }));
}

/// Nobody tells of new room, so a few of the pieces that lack it are offered in turn.
void Repair::probe_for_room() {
  constexpr int at_once = 4;
  probing_ = false;
  auto& [ids, last] = without_room_;
  if (ids.empty()) return;
  for (int count = 0; count < at_once; ++count) {
    const auto next = ids.upper_bound(last);
    last = next == ids.end() ? *ids.begin() : *next;
    if (!under_way_.contains(last) && !is_queued(last)) enqueue(last, Need::third_copy);
  }
  await_room(last);
  start_tasks();
}

/// One has found room, so all are in the shortfall until they have tried.
void Repair::use_new_room() {
  for (const PieceId& id : std::exchange(without_room_.ids, {})) {
    if (lack_second_.contains(id)) continue;
    lack_third_.insert(id);
    if (!under_way_.contains(id) && !is_queued(id)) enqueue(id, Need::third_copy);
  }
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
      drop(id);
      saves_wait_since_.reset();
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
