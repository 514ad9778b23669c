#include "recovery/failed_checks.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

namespace adhex::recovery {
namespace {

/// A job's bits are the same everywhere, so its own fault fails the same check at the same step.
constexpr int most_equal_failures = 3;
/// Faults of machines differ from each other, and a large job may meet several in one pass.
constexpr std::size_t most_failures = 10;
/// At most one machine in so many is barred, but always at least one.
constexpr std::size_t machines_per_bar = 3;

std::string_view machine_of(const NodeName& node, const membership::MemberTable& members) {
  const membership::MemberEntry* member = members.find(node);
  return member != nullptr ? member->record.offer.machine : std::string_view();
}

std::pair<int, int> beat_of(const Position& position) {
  return {position.evaluation, position.beat};
}

}  // namespace

bool note_failure(control::FailedChecks& failed, const Trouble& trouble) {
  ADHEX_CHECK(trouble.is_failed_check());
  failed.last_beat = std::ranges::max(failed.last_beat, trouble.last_beat, {}, beat_of);
  failed.causes.push_back(trouble.cause);
  if (trouble.failed_on && !trouble.may_be_inherited) failed.suspects.insert(*trouble.failed_on);
  return std::ranges::count(failed.causes, trouble.cause) >= most_equal_failures ||
         failed.causes.size() >= most_failures;
}

void forget_suspects_in(const Placement& placement, const membership::MemberTable& members,
                        control::FailedChecks& failed) {
  std::erase_if(failed.suspects, [&](const NodeName& suspect) {
    return std::ranges::any_of(placement.nodes, [&](const NodeName& node) {
      return machine_of(node, members) == machine_of(suspect, members);
    });
  });
}

bool has_passed(const control::FailedChecks& failed, const Position& saved) {
  return beat_of(saved) > beat_of(failed.last_beat);
}

std::vector<NodeName> nodes_to_bar(const NodeName& suspect,
                                   const membership::MemberTable& members) {
  std::set<std::string_view> machines;
  std::set<std::string_view> barred{machine_of(suspect, members)};
  std::vector<NodeName> nodes;
  for (const auto& [name, node] : members.nodes()) {
    if (node.record.left) continue;
    const std::string& machine = node.record.offer.machine;
    machines.insert(machine);
    if (node.record.barred) barred.insert(machine);
    if (!node.record.barred && machine == machine_of(suspect, members)) nodes.push_back(name);
  }
  if (machines.size() > 1 &&
      barred.size() <= std::max<std::size_t>(machines.size() / machines_per_bar, 1))
    return nodes;
  spdlog::warn("{} has failed a check that others passed, but too few machines are left to bar it",
               suspect);
  return {};
}

}  // namespace adhex::recovery
