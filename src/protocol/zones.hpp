// A *zone* is a group of machines that may be lost together, such as a rack. While two zones are
// up, a piece counts as saved only if it is in two. Nodes that name no zone share one with no name.
#pragma once

#include <algorithm>
#include <map>
#include <string_view>

#include "protocol/view.hpp"

namespace adhex {

bool has_several_zones(const std::vector<Member>& members);

class Zones {
 public:
  /// `members` must outlive it.
  explicit Zones(const std::vector<Member>& members);

  /// How many zones have a member that takes copies. With one zone in all, it is always 1.
  std::size_t up() const { return up_; }
  /// If a machine's nodes name different zones, that of the first one that is up counts.
  std::string_view of(std::string_view machine) const;

  /// How many copies these distinct machines count for: only one, if they share a zone while
  /// another is up.
  template <class Machines>
  std::size_t count_copies(const Machines& machines) const {
    const auto is_with_first = [&](const auto& machine) {
      return of(machine) == of(*machines.begin());
    };
    const bool are_together = up_ > 1 && std::ranges::all_of(machines, is_with_first);
    return are_together ? std::min<std::size_t>(machines.size(), 1) : machines.size();
  }

  /// Of distinct machines that count for two copies or more: the place of one that makes two with
  /// the first.
  template <class Machines>
  std::size_t second_of(const Machines& machines) const {
    const auto is_apart = [&](const auto& machine) { return of(machine) != of(*machines.begin()); };
    const auto apart = std::ranges::find_if(machines, is_apart);
    return apart == machines.end() ? 1 : std::distance(machines.begin(), apart);
  }

 private:
  std::map<std::string_view, std::string_view> by_machine_;  ///< Empty if there is only one zone.
  std::size_t up_ = 1;
};

}  // namespace adhex
