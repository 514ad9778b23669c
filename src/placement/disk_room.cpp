#include "placement/disk_room.hpp"

#include <algorithm>

#include "base/sizes.hpp"
#include "protocol/work_meter.hpp"

namespace adhex::placement {
namespace {

/// A node's share of a disk that `part` nodes use.
std::uint64_t share_of(const Capacity& capacity, std::uint64_t part, When when) {
  if (when == When::now) return capacity.room / part;
  if (when == When::now_for_saves) return capacity.free_disk / part;
  if (when == When::empty || !capacity.removable) return capacity.disk / part;
  return capacity.room / part + *capacity.removable;
}

std::uint64_t yieldable_of(const Capacity& capacity, When when) {
  if (when == When::now_for_saves) return capacity.yieldable_to_saves;
  return when == When::now ? capacity.yieldable : 0;
}

bool takes_pieces(const Occupancy::Use& use) {
  return use.node->state() == Member::State::up && !use.node->disk_fails();
}

}  // namespace

std::optional<std::uint64_t> room_on_disks(const Occupancy& occupancy, When when,
                                           const std::set<JobId>& without_saves_of) {
  count_work(occupancy.uses().size() * std::chrono::nanoseconds(300));
  std::vector<const control::Offer*> offers;
  std::map<std::uint64_t, std::uint64_t> sharers;
  std::set<std::string_view> zones_in_use;
  for (const auto& [name, use] : occupancy.uses()) {
    if (when <= When::now_for_saves ? !takes_pieces(use) : use.node->record.left) continue;
    if (use.capacity().disk == 0) return std::nullopt;
    if (!use.node->record.draining) zones_in_use.insert(use.node->record.offer.zone);
    offers.push_back(&use.node->record.offer);
    ++sharers[use.capacity().volume];
  }
  sharers[0] = 1;
  std::map<std::string_view, std::uint64_t> machines;
  std::map<std::string_view, std::uint64_t> zones;
  std::map<std::string_view, std::string_view> zone_of_machine;  // Its first node's.
  std::map<std::string_view, std::uint64_t> thirds;  // By zone, of the pieces with three copies.
  std::uint64_t all = 0;
  std::uint64_t yieldable = 0;
  for (const control::Offer* offer : offers) {
    const Capacity& capacity = offer->capacity;
    std::uint64_t bytes = share_of(capacity, sharers.at(capacity.volume), when);
    for (const auto& [id, taken] : capacity.checkpoints)
      bytes += without_saves_of.contains(id) * taken;
    const std::string_view zone =
        zone_of_machine.try_emplace(offer->machine, offer->zone).first->second;
    all += bytes;
    machines[offer->machine] += bytes;
    zones[zone] += bytes;
    thirds[zone] += yieldable_of(capacity, when);
    yieldable += yieldable_of(capacity, when);
  }
  if (machines.size() < (when == When::now_for_saves ? 2 : 1)) return std::nullopt;
  // The largest one's share of the third copies can be given up by the others in its place.
  all += yieldable;
  if (machines.size() == 1) return all;
  const bool by_zone = zones.size() > 1 && zones_in_use.size() > 1;
  std::uint64_t most = all / 2;
  for (const auto& [name, bytes] : by_zone ? zones : machines) most = std::min(most, all - bytes);
  if (!by_zone || zones.size() != 2) return most;
  // Each of two zones keeps one copy of those pieces, and can give up only the rest.
  for (const auto& [zone, bytes] : zones)
    most = std::min(most, bytes + std::max(3 * thirds.at(zone), yieldable) - yieldable);
  return most;
}

std::map<NodeName, double> unmatched_disks(const Occupancy& occupancy) {
  count_work(occupancy.uses().size() * std::chrono::nanoseconds(300));
  std::map<std::string_view, std::uint64_t> machines;
  std::map<std::string_view, std::uint64_t> zones;
  std::uint64_t all = 0;
  for (const auto& [name, use] : occupancy.uses()) {
    if (!takes_pieces(use)) continue;
    const std::uint64_t bytes = use.capacity().all_room_for_saves();
    machines[use.node->record.offer.machine] += bytes;
    zones[use.node->record.offer.zone] += bytes;
    all += bytes;
  }
  std::map<NodeName, double> parts;
  for (const auto& [name, use] : occupancy.uses()) {
    if (machines.size() < 2 || !takes_pieces(use)) continue;
    const control::Offer& offer = use.node->record.offer;
    const std::uint64_t own = zones.size() > 1 ? zones.at(offer.zone) : machines.at(offer.machine);
    if (own > all - own) parts[name] = static_cast<double>(all - own) / static_cast<double>(own);
  }
  return parts;
}

std::optional<std::string> outgrows_disks(const control::Demand& demand,
                                          const Occupancy& occupancy) {
  const std::uint64_t needed = demand.lasting.inputs + demand.lasting.outputs;
  const std::uint64_t most = room_on_disks(occupancy, When::empty).value_or(needed);
  if (needed <= most) return std::nullopt;
  return fmt::format(
      "it does not fit on the disks: its inputs and its result take {}, and even empty they hold "
      "{} beside the second copies, which need another machine or zone. Use more machines or "
      "larger disks, or split the job",
      format_bytes(needed), format_bytes(most));
}

}  // namespace adhex::placement
