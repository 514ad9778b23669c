#include "protocol/shrinking.hpp"

#include <functional>
#include <set>

namespace adhex {
namespace {

std::size_t count_machines(const View& view, std::size_t most,
                           const std::function<bool(const Member&)>& counts) {
  std::set<std::string_view> machines;
  for (const Member& member : view.members) {
    if (counts(member)) machines.insert(member.machine);
    if (machines.size() == most) break;
  }
  return machines.size();
}

}  // namespace

std::size_t fewest_machines(const View& view, bool made_with_one_machine) {
  if (view.single_machine) return 1;
  const auto is_kept = [](const Member& member) {
    return member.state == Member::State::draining ? member.has_notice
                                                   : member.state != Member::State::left;
  };
  return made_with_one_machine && count_machines(view, 2, is_kept) < 2 ? 1 : 2;
}

std::size_t machines_staying(const View& view, std::size_t most) {
  return count_machines(view, most, &Member::holds_copies);
}

}  // namespace adhex
