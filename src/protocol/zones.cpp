#include "protocol/zones.hpp"

#include <set>

#include "base/planted.hpp"

namespace adhex {

bool has_several_zones(const std::vector<Member>& members) {
  return !planted("zones-are-ignored") &&
         std::ranges::adjacent_find(members, std::not_equal_to(), &Member::zone) != members.end();
}

Zones::Zones(const std::vector<Member>& members) {
  if (!has_several_zones(members)) return;
  std::set<std::string_view> up;
  for (const Member& member : members) {
    if (member.holds_copies() && by_machine_.emplace(member.machine, member.zone).second)
      up.insert(member.zone);
  }
  for (const Member& member : members) by_machine_.emplace(member.machine, member.zone);
  up_ = up.size();
}

std::string_view Zones::of(std::string_view machine) const {
  const auto found = by_machine_.find(machine);
  return found == by_machine_.end() ? std::string_view() : found->second;
}

}  // namespace adhex
