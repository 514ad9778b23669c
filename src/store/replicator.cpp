#include "store/replicator.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/planted.hpp"

namespace adhex::store {
namespace {

/// A node may get work before it gets the view in which the others are up.
constexpr Duration wait_for_members = std::chrono::seconds(2);
constexpr Duration look_again = std::chrono::milliseconds(50);
constexpr Duration look_for_slowness = std::chrono::milliseconds(500);
constexpr Duration between_probes = std::chrono::seconds(2);
constexpr std::size_t refusals_quoted = 3;

std::string shortage(std::size_t copies, std::size_t wanted, const Zones& zones,
                     std::vector<std::string> refusals) {
  refusals.resize(std::min(refusals.size(), refusals_quoted));
  if (refusals.empty()) refusals.emplace_back("no other machine is up and answering");
  return fmt::format("a piece is on only {} of the {} machines that it needs{}: {}", copies, wanted,
                     zones.up() > 1 ? ", in two zones" : "", fmt::join(refusals, "; "));
}

}  // namespace

struct Replicator::Attempt {
  Offer offer;
  std::size_t copies = 0;
  Done done;
  Duration started{};
  std::set<NodeName> tried;
  std::multiset<std::string> machines;  ///< That have confirmed, or have an offer unanswered.
  /// Those with an unanswered offer that are counted on, and their machines.
  std::map<NodeName, std::string> awaited;
  std::map<NodeName, TransferTimer::Transfer> transfers;
  std::set<NodeName> last_resorts;       ///< Known to be slow, so only a defect has another asked.
  std::vector<Member> confirmed;         ///< As they were when they got the offer.
  std::map<NodeName, Voucher> vouchers;  ///< Theirs.
  std::vector<std::string> refusals;
  std::vector<NodeName> silent;
  std::size_t defects = 0;     ///< Refusals by members that were known to have one.
  std::size_t lacks_room = 0;  ///< Refusals by members whose disks are full or fail.
  std::size_t unsound = 0;     ///< Refusals since the bytes failed their checksum.
  std::vector<NodeName> full_of_pieces;
  std::set<NodeName> further;  ///< These are asked however many disks were full.
  bool moved = false;
  bool elsewhere = false;
  bool name_is_barred = false;

  std::vector<std::string_view> machines_confirmed() const {
    std::vector<std::string_view> all(confirmed.size());
    std::ranges::transform(confirmed, all.begin(), &Member::machine);
    return all;
  }
  std::vector<std::string_view> machines_counted_on() const {
    std::vector<std::string_view> all = machines_confirmed();
    for (const auto& [name, machine] : awaited) all.emplace_back(machine);
    return all;
  }
};

void Replicator::replicate(Offer offer, std::size_t copies, Done done, First first) {
  const auto attempt =
      std::make_shared<Attempt>(Attempt{std::move(offer), copies, std::move(done), host_.now()});
  const Member* self = ring_.find(host_.name());
  if (first == First::own && self != nullptr && self->holds_copies()) make_offer(attempt, *self);
  advance(attempt);
}

void Replicator::replicate_elsewhere(Offer offer, Done done) {
  Attempt attempt{std::move(offer), 2, std::move(done), host_.now(), {host_.name()}};
  attempt.elsewhere = true;
  advance(std::make_shared<Attempt>(std::move(attempt)));
}

void Replicator::advance(const std::shared_ptr<Attempt>& attempt) {
  if (!attempt->done) return;
  recount(*attempt);
  const std::size_t copies = ring_.zones().count_copies(attempt->machines_confirmed());
  while (true) {
    const std::vector<std::string_view> counted_on = attempt->machines_counted_on();
    const std::size_t expected = ring_.zones().count_copies(counted_on);
    if (expected >= attempt->copies) break;
    const Member* member = next_candidate(*attempt, counted_on);
    if (member == nullptr) break;
    // A third copy is not worth the wait for a silent member, and no copy is worth a second wait.
    if (!peers_.fell_silent_after(member->name,
                                  expected < 2 ? attempt->started : Duration::min())) {
      make_offer(attempt, *member);
      continue;
    }
    attempt->tried.insert(member->name);
    attempt->silent.push_back(member->name);
    attempt->refusals.push_back(fmt::format("{}: it does not answer", member->name));
  }
  if (copies >= attempt->copies) {
    return finish(*attempt, {.holders = attempt->confirmed,
                             .moved = attempt->moved,
                             .vouchers = vouchers_of(*attempt)});
  }
  if (attempt->confirmed.size() < attempt->machines.size()) return;
  if (copies < copies_needed(ring_.view()) && std::exchange(attempt->offer.spare, false)) {
    for (const NodeName& name : std::exchange(attempt->full_of_pieces, {}))
      attempt->tried.erase(name);
    attempt->defects = 0;  // Or no full disk might be asked again.
    return advance(attempt);
  }
  if (attempt->refusals.empty() && host_.now() < attempt->started + wait_for_members) {
    return host_.after(look_again, lifetime_.bind([this, attempt] { advance(attempt); }));
  }
  attempt->confirmed.resize(copies);
  ask_for_room(*attempt);
  const bool lacks_room =
      attempt->lacks_room > 0 && attempt->lacks_room == attempt->refusals.size();
  finish(*attempt, {shortage(copies, attempt->copies, ring_.zones(), attempt->refusals),
                    attempt->confirmed, attempt->moved, lacks_room, !attempt->silent.empty(), false,
                    copies + attempt->full_of_pieces.size() >= attempt->copies,
                    is_cut_off(*attempt), attempt->name_is_barred});
}

/// A single silent member is more likely to be at fault itself, and about to be marked down.
bool Replicator::is_cut_off(const Attempt& attempt) const {
  const auto is_up = [this](const NodeName& name) {
    return ring_.answers(name) && name != host_.name() && host_.absence(name) != Absence::dead;
  };
  return std::ranges::count_if(attempt.silent, is_up) > 1;
}

VoucherPair Replicator::vouchers_of(const Attempt& attempt) const {
  if (attempt.confirmed.size() < 2) return {};
  const Member& second = attempt.confirmed[ring_.zones().second_of(attempt.machines_confirmed())];
  return {attempt.vouchers.at(attempt.confirmed.front().name), attempt.vouchers.at(second.name)};
}

void Replicator::finish(Attempt& attempt, const Result& result) {
  if (far_holders_.erase(attempt.offer.id) > 0 && !attempt.further.empty()) {
    for (const Member& holder : result.holders) far_holders_[attempt.offer.id].insert(holder.name);
  }
  std::exchange(attempt.done, {})(result);
}

/// A stored piece may have copies behind any number of full disks. Asking them all would take too
/// long, so each offer asks those that had it last time, and a few more by lot.
void Replicator::look_further(Attempt& attempt) {
  if (attempt.offer.enclosed || !attempt.further.empty()) return;
  attempt.further = far_holders_[attempt.offer.id];
  attempt.further.insert(host_.name());
  const Ring::Order order(ring_, attempt.offer.id);
  const std::size_t first = host_.random() % ring_.size();
  for (std::size_t step = first; step < first + most_refusals; ++step)
    attempt.further.insert(order[step % ring_.size()].name);
}

void Replicator::ask_for_room(const Attempt& attempt) {
  const bool has_enough = attempt.confirmed.size() >= copies_needed(ring_.view());
  if (has_enough || attempt.elsewhere || attempt.offer.worth != Worth::precious) return;
  for (const NodeName& name : attempt.full_of_pieces | std::views::take(most_refusals)) {
    peers_.call(name, Ask{.life = ring_.view().life, .room_wanted = attempt.offer.size},
                [](const auto& /*reply*/) {});
  }
}

/// A member that has been lost since it confirmed counts no more: the survey after that loss may
/// have come before the other copies.
void Replicator::recount(Attempt& attempt) const {
  std::erase_if(attempt.confirmed, [&](const Member& then) {
    const Member* now = ring_.find(then.name);
    if (now != nullptr && now->incarnation == then.incarnation &&
        (now->holds_copies() || !then.holds_copies()))
      return false;
    attempt.tried.erase(then.name);
    attempt.machines.erase(attempt.machines.find(then.machine));
    return true;
  });
}

const Member* Replicator::next_candidate(const Attempt& attempt,
                                         const std::vector<std::string_view>& counted_on) const {
  if (attempt.silent.size() >= most_refusals) return nullptr;  // Then this node is cut off.
  if (attempt.unsound >= 2) return nullptr;  // Then it is this node's bytes that have changed.
  const Zones& zones = ring_.zones();
  std::set<std::string_view> zones_used;
  for (const std::string_view machine : counted_on) zones_used.insert(zones.of(machine));
  const Member* in_used_zone = nullptr;
  const Member* silent = nullptr;
  const Member* slow = nullptr;
  const Ring::Order order(ring_, attempt.offer.id);
  for (std::size_t step = 0; step < ring_.size(); ++step) {
    const Member& member = order[step];
    if (member.state != Member::State::up || attempt.tried.contains(member.name)) continue;
    if (attempt.machines.contains(member.machine) && !planted("same-machine-counts-twice"))
      continue;
    // A second copy must be in a new zone, and a third had better be.
    const bool repeats_zone =
        zones_used.size() < zones.up() && zones_used.contains(zones.of(member.machine));
    if (repeats_zone && zones_used.size() == 1) continue;
    const bool is_silent = peers_.is_silent(member.name);
    const bool is_ready = !is_silent && !is_slow(member.name);
    if (is_ready && !repeats_zone) return &member;
    if (member.defect == Defect::Kind::disk && attempt.defects >= most_refusals &&
        !attempt.further.contains(member.name))
      continue;
    const Member*& last_resort = is_ready ? in_used_zone : is_silent ? silent : slow;
    if (last_resort == nullptr) last_resort = &member;
  }
  if (in_used_zone != nullptr) return in_used_zone;
  return slow != nullptr ? slow : silent;
}

bool Replicator::is_slow(const NodeName& name) const {
  if (timer_.was_late(name, host_.now())) return true;
  // A member that sends nothing at all is late long before its calls fail.
  if (peers_.misses_polls(name) && host_.last_heard(name) <= host_.now() - look_for_slowness)
    return true;
  const Member* member = ring_.find(name);
  return member != nullptr &&
         (member->state == Member::State::down || member->is_slow_for(host_.name()));
}

/// So a node that is cut off waits for all the silent members at once, and not for each in turn.
void Replicator::probe_candidates(const Attempt& attempt) {
  if (host_.now() < next_probes_) return;
  next_probes_ = host_.now() + between_probes;
  const Ring::Order order(ring_, attempt.offer.id);
  for (std::size_t step = 0; step < std::min(ring_.size(), 2 * most_refusals); ++step) {
    if (order[step].state == Member::State::up) peers_.probe(order[step].name);
  }
}

/// Once the member is known to be slow, another is asked as well, and the first to confirm counts.
void Replicator::time_transfer(const std::weak_ptr<Attempt>& watched, const NodeName& name) {
  host_.after(look_for_slowness, lifetime_.bind([this, watched, name] {
    const std::shared_ptr<Attempt> attempt = watched.lock();
    if (!attempt || !attempt->awaited.contains(name)) return;
    if (attempt->offer.enclosed && peers_.misses_polls(name)) probe_candidates(*attempt);
    // If a second member is late as well, it is this node's link, or everyone's.
    if (attempt->transfers.contains(name) && attempt->transfers.size() == 1)
      timer_.look_at(attempt->transfers.at(name), name, host_.now());
    const Member* member = ring_.find(name);
    const bool defective = member != nullptr && member->defect == Defect::Kind::disk;
    if (!(attempt->last_resorts.contains(name) ? defective : is_slow(name)))
      return time_transfer(attempt, name);
    attempt->awaited.erase(name);
    advance(attempt);
  }));
}

void Replicator::make_offer(const std::shared_ptr<Attempt>& attempt, const Member& member) {
  attempt->tried.insert(member.name);
  attempt->machines.insert(member.machine);
  attempt->awaited[member.name] = member.machine;
  if (is_slow(member.name)) attempt->last_resorts.insert(member.name);
  time_transfer(attempt, member.name);
  Offer offer = attempt->offer;
  offer.life = ring_.view().life;
  offer.alone = ring_.view().single_machine;
  if (member.name != host_.name() && offer.size > chunk_size && offer.enclosed) {
    offer.enclosed.reset();
    attempt->transfers[member.name] = timer_.begin(host_.now(), offer.size);
  }
  peers_.call(member.name, std::move(offer), [=, this](const std::optional<Offer::Reply>& reply) {
    const bool stored = reply && !reply->error;
    attempt->awaited.erase(member.name);
    if (const auto transfer = attempt->transfers.extract(member.name)) {
      timer_.end(transfer.mapped(), host_.now(), stored && attempt->done);
    }
    if (stored) {
      attempt->confirmed.push_back(member);
      attempt->vouchers[member.name] = {member.incarnation, reply->lapses};
      attempt->moved = attempt->moved || !reply->had;
    } else {
      if (!reply) attempt->silent.push_back(member.name);
      if (reply && LocalCopies::is_lasting(*reply->error)) attempt->name_is_barred = true;
      if (reply && reply->error == Disk::parts_changed) ++attempt->unsound;
      if (member.defect == Defect::Kind::disk && ++attempt->defects == most_refusals)
        look_further(*attempt);
      if (member.disk_fails || (reply && reply->full)) ++attempt->lacks_room;
      if (reply && reply->full && !reply->taken) attempt->full_of_pieces.push_back(member.name);
      attempt->machines.erase(attempt->machines.find(member.machine));
      attempt->refusals.push_back(
          fmt::format("{}: {}", member.name, reply ? *reply->error : "it does not answer"));
    }
    advance(attempt);
  });
}

}  // namespace adhex::store
