#include "leader/zone_warnings.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "protocol/zones.hpp"

namespace adhex::leader {
namespace {

struct Zone {
  std::string_view first_node;
  bool is_up = false;
  bool has_full_disk = false;
  std::set<std::string_view> machines_with_room;
  std::size_t votes = 0;  ///< Of its keepers that work.

  bool has_room() const { return !machines_with_room.empty(); }
};
using ZonesByName = std::map<std::string_view, Zone>;

std::ptrdiff_t count_zones(const ZonesByName& zones,
                           const std::function<bool(const Zone&)>& counts) {
  return std::ranges::count_if(zones, counts, &ZonesByName::value_type::second);
}

/// That takes room in two zones, or on two machines of the only zone that is up.
bool could_save_without(std::string_view lost, ZonesByName zones) {
  zones.erase(lost);
  if (count_zones(zones, &Zone::is_up) > 1) return count_zones(zones, &Zone::has_room) > 1;
  return count_zones(zones, [](const Zone& zone) { return zone.machines_with_room.size() > 1; }) >
         0;
}

std::vector<std::string> warnings_of(const ZonesByName& zones, std::size_t seats) {
  if (count_zones(zones, &Zone::is_up) == 1)
    return {"only one zone is up, so what is saved now would be lost with it"};
  const auto with_room = count_zones(zones, &Zone::has_room);
  std::size_t votes = 0;
  for (const auto& [name, zone] : zones) votes += zone.votes;
  std::vector<std::string> warnings;
  const auto has_all_votes = [&](const Zone& zone) { return zone.votes == votes; };
  if (votes > 1 && count_zones(zones, has_all_votes) > 0 && count_zones(zones, &Zone::is_up) > 1) {
    warnings.emplace_back(
        "only one zone has a working keeper, so jobs and requests about them wait until another "
        "has. If that lasts, mend or drain the other zones' nodes");
  }
  if (with_room == 1) {
    warnings.emplace_back(
        "only one zone has room on its disks, so nothing more is saved until another has");
    return warnings;
  }
  const bool some_are_full = count_zones(zones, &Zone::has_full_disk) > 0;
  for (const auto& [name, zone] : zones) {
    if (name.empty() && zone.is_up) {
      warnings.push_back(fmt::format(
          "{} has no --zone, though other nodes have; all such nodes count as one more zone",
          zone.first_node));
    } else if (zone.votes > 0 && 2 * (votes - zone.votes) <= seats) {
      warnings.push_back(fmt::format(
          "zone '{}' has {} of the {} working keepers, so its loss would stop the cluster. They "
          "spread out by themselves while three zones are up",
          name, zone.votes, votes));
    }
    if (zones.size() > 2 && with_room < 3 && zone.is_up && !could_save_without(name, zones)) {
      warnings.push_back(fmt::format(
          "too few machines outside zone '{}' {}, so nothing could be saved after its loss", name,
          some_are_full ? "have room" : "are up"));
    }
  }
  return warnings;
}

}  // namespace

std::vector<std::string> zone_warnings(std::vector<Member> members, const RecordsHealth& records) {
  std::erase_if(members, [](const Member& member) { return member.state == Member::State::left; });
  if (!has_several_zones(members)) return {};
  const Zones of_machines(members);
  ZonesByName zones;
  for (const Member& member : members) {
    Zone& zone = zones.try_emplace(of_machines.of(member.machine), Zone{member.name}).first->second;
    zone.is_up |= member.holds_copies();
    zone.has_full_disk |= member.holds_copies() && member.defect == Defect::Kind::disk;
    if (member.holds_copies() && member.defect != Defect::Kind::disk)
      zone.machines_with_room.insert(member.machine);
    if (member.state != Member::State::down && !records.failing.contains(member.name))
      zone.votes += std::ranges::count(records.keepers, member.name);
  }
  return warnings_of(zones, records.keepers.size());
}

}  // namespace adhex::leader
