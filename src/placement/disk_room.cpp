#include "placement/disk_room.hpp"

#include <algorithm>

#include "base/sizes.hpp"
#include "protocol/work_meter.hpp"

namespace adhex::placement {
namespace {

/// Nobody knows how much of its result a running job has written. So that a small job does not wait
/// for what is counted twice, it leaves each no more than so many times its own.
constexpr std::uint64_t most_left_to_others = 8;

/// What the members' `bytes` hold with a copy on each of two machines, or on the only one. Nothing
/// if a member has not said.
std::optional<std::uint64_t> holds(const Occupancy& occupancy, std::uint64_t Capacity::*bytes) {
  count_work(occupancy.uses().size() * std::chrono::nanoseconds(200));
  std::map<std::string_view, std::uint64_t> machines;
  std::uint64_t all = 0;
  std::uint64_t largest = 0;
  for (const auto& [name, use] : occupancy.uses()) {
    if (use.node->record.left) continue;
    if (use.capacity().disk == 0) return std::nullopt;
    all += use.capacity().*bytes;
    largest = std::max(largest, machines[use.node->record.offer.machine] += use.capacity().*bytes);
  }
  if (machines.empty()) return std::nullopt;
  return machines.size() == 1 ? all : std::min(all / 2, all - largest);
}

}  // namespace

std::optional<std::string> outgrows_disks(const control::Demand& demand,
                                          const Occupancy& occupancy) {
  const std::uint64_t needed = demand.lasting.inputs + demand.lasting.outputs;
  const std::uint64_t most = holds(occupancy, &Capacity::disk).value_or(needed);
  if (needed <= most) return std::nullopt;
  return fmt::format(
      "it does not fit on the disks: its inputs and its result take {}, and even empty they hold "
      "{} "
      "beside the second copies. Use more machines or larger disks, or split the job",
      format_bytes(needed), format_bytes(most));
}

std::optional<std::string> lacks_disks(const LiveJob& live, const Occupancy& occupancy) {
  const std::optional<std::uint64_t> room = holds(occupancy, &Capacity::room);
  const std::uint64_t own = live.demand.lasting.outputs;
  if (!room) return std::nullopt;
  std::uint64_t left = 0;
  for (const auto& [id, other] : occupancy.jobs()) {
    left += std::min(other->demand.lasting.outputs, most_left_to_others * own);
  }
  const std::uint64_t most = *room + *room / (Capacity::precision - 1);
  if (own + left <= most) return std::nullopt;
  return fmt::format(
      "room on the disks, which are too full for its result of {}{}; remove some results",
      format_bytes(own), own <= most ? " beside those of the running jobs" : "");
}

}  // namespace adhex::placement
