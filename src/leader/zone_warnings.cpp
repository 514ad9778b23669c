#include "leader/zone_warnings.hpp"

#include <algorithm>

namespace adhex::leader {

std::vector<std::string> zone_warnings(const membership::MemberTable& members,
                                       const std::vector<NodeName>& keepers) {
  struct Zone {
    std::string_view first_node;
    bool is_up = false;
    bool has_room = false;
    std::size_t keepers = 0;
  };
  std::map<std::string_view, Zone> zones;
  for (const auto& [name, node] : members.nodes()) {
    if (node.record.left) continue;
    Zone& zone = zones.try_emplace(node.record.offer.zone, Zone{name}).first->second;
    const bool is_up = node.state() == Member::State::up && !node.disk_fails();
    zone.is_up |= is_up;
    zone.has_room |= is_up && !node.has(Defect::Kind::disk);
    zone.keepers += std::ranges::count(keepers, name);
  }
  if (zones.size() < 2) return {};
  if (std::ranges::count_if(zones, [](const auto& zone) { return zone.second.is_up; }) == 1)
    return {"only one zone is up, so what is saved now would be lost with it"};
  if (std::ranges::count_if(zones, [](const auto& zone) { return zone.second.has_room; }) == 1)
    return {"only one zone has room on its disks, so nothing more is saved until another has"};

  std::vector<std::string> warnings;
  for (const auto& [name, zone] : zones) {
    if (name.empty() && zone.is_up) {
      warnings.push_back(fmt::format(
          "{} has no --zone, though other nodes have; all such nodes count as one more zone",
          zone.first_node));
    } else if (zone.keepers > 0 && 2 * zone.keepers >= keepers.size()) {
      warnings.push_back(fmt::format(
          "zone '{}' has {} of the {} keepers, so its loss would stop the cluster. They "
          "spread out by themselves while three zones are up",
          name, zone.keepers, keepers.size()));
    }
  }
  return warnings;
}

}  // namespace adhex::leader
