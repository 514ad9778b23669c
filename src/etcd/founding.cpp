#include "etcd/founding.hpp"

#include <fmt/ranges.h>

#include "base/planted.hpp"

namespace adhex::etcd {
namespace {

Roster latest(const Reports& reports, Roster Holding::*which) {
  Roster roster;
  for (const auto& [node, report] : reports) {
    if ((report.holding.*which).position > roster.position) roster = report.holding.*which;
  }
  return roster;
}

bool shows_history(const Reports::value_type& entry) {
  const Holding& holding = entry.second.holding;
  return holding.has_records || holding.damaged || holding.known.position.generation > 0;
}

std::vector<NodeName> absent(const std::set<NodeName>& needed, const Reports& reports) {
  std::vector<NodeName> nodes;
  for (const NodeName& node : needed) {
    const auto found = reports.find(node);
    if (found == reports.end() || found->second.state != Report::State::idle) nodes.push_back(node);
  }
  return nodes;
}

std::size_t count_heard(const Origin& origin, const Reports& reports) {
  return std::ranges::count_if(origin.nodes, [&](const NodeName& node) {
    return reports.contains(node) && reports.at(node).state != Report::State::opening;
  });
}

/// One less than the fewest disks that hold a write.
std::size_t bad_disks_survived(std::size_t voters) { return voters >= 5 ? 2 : voters >= 2 ? 1 : 0; }

std::vector<NodeName> bad_disks(const Roster& roster, const Reports& reports) {
  std::vector<NodeName> nodes;
  for (const Seat& seat : without_learner(roster.seats)) {
    const Holding& holding = reports.at(seat.node).holding;
    if (holding.damaged || holding.disk != seat.disk) nodes.push_back(seat.node);
  }
  return nodes;
}

Verdict conclude(Verdict verdict, Verdict::Kind kind, std::string reason) {
  verdict.kind = kind;
  verdict.reason = std::move(reason);
  return verdict;
}

/// Empty keepers look the same at the first start as after losing all their disks. Only the other
/// nodes can tell, so most of them must agree that they remember nothing.
Verdict judge_first_start(const Origin& origin, const Reports& reports, bool canvassed) {
  const Verdict verdict{.source = origin.keepers.front(),
                        .needed = {origin.keepers.begin(), origin.keepers.end()}};
  if (const auto missing = absent(verdict.needed, reports); !missing.empty()) {
    return conclude(verdict, Verdict::Kind::wait,
                    fmt::format("the first start waits for {}", fmt::join(missing, ", ")));
  }
  const std::size_t heard = count_heard(origin, reports);
  if (heard < origin.nodes.size() && (!canvassed || 2 * heard <= origin.nodes.size())) {
    return conclude(verdict, Verdict::Kind::canvass, "the first start waits for most of the nodes");
  }
  return conclude(verdict, Verdict::Kind::found, "the records are being made");
}

/// Why the best copy may lack an acknowledged write, although all of `roster` has been heard.
std::optional<std::string> doubt(const Roster& roster, const Reports& reports) {
  if (planted("trust-bad-disks")) return std::nullopt;
  const auto bad = bad_disks(roster, reports);
  if (bad.size() > bad_disks_survived(roster.voters())) {
    return fmt::format("the records of {} are gone or damaged", fmt::join(bad, ", "));
  }
  const Report* best = best_copy(reports);
  if (best == nullptr || best->holding.copy->position < roster.position) {
    return "every copy of the records is older than what was once served";
  }
  return std::nullopt;
}

Verdict judge_restart(const Origin& origin, const Reports& reports, bool canvassed) {
  const Report* best = best_copy(reports);
  Roster roster = latest(reports, &Holding::known);
  if (best != nullptr && best->holding.copy->position >= roster.position) {
    roster = *best->holding.copy;
  }
  Verdict verdict{.source = best != nullptr ? best->seat.node : origin.keepers.front()};
  for (const Seat& seat : without_learner(roster.seats)) verdict.needed.insert(seat.node);
  // A later generation may have been served by seats that no copy heard so far knows of.
  const Roster entered = latest(reports, &Holding::entered);
  if (entered.position.generation > roster.position.generation) {
    for (const Seat& seat : without_learner(entered.seats)) verdict.needed.insert(seat.node);
  }

  const auto missing = absent(verdict.needed, reports);
  if (planted("found-on-a-majority") && 2 * missing.size() < verdict.needed.size()) {
    for (const NodeName& node : missing) verdict.needed.erase(node);
    return conclude(verdict, Verdict::Kind::found, "");
  }
  if (!missing.empty()) {
    return conclude(verdict, Verdict::Kind::wait,
                    fmt::format("the records restart once all their keepers are back, and wait "
                                "for {}. {}",
                                fmt::join(missing, ", "), way_out(verdict.source)));
  }
  const auto reason = doubt(roster, reports);
  // A lone keeper's disk has no other keeper to contradict it, and any node may know of a better.
  const bool wants_witnesses = reason || roster.voters() < 2;
  if (wants_witnesses && !canvassed && count_heard(origin, reports) < origin.nodes.size()) {
    return conclude(verdict, Verdict::Kind::canvass, "the records are restarting");
  }
  if (reason) {
    return conclude(verdict, Verdict::Kind::lost,
                    fmt::format("too much is lost to be sure of the records, so none are served: "
                                "{}. {}",
                                *reason, way_out(verdict.source)));
  }
  verdict.needed.insert(verdict.source);
  const bool source_is_idle = absent(verdict.needed, reports).empty();
  return conclude(verdict, source_is_idle ? Verdict::Kind::found : Verdict::Kind::wait,
                  "the records are restarting");
}

}  // namespace

Verdict judge(const Origin& origin, const Reports& reports, bool canvassed) {
  if (anyone_is(Report::State::serving, reports)) return {.kind = Verdict::Kind::served};
  return std::ranges::any_of(reports, shows_history)
             ? judge_restart(origin, reports, canvassed)
             : judge_first_start(origin, reports, canvassed);
}

const Report* best_copy(const Reports& reports) {
  const Report* best = nullptr;
  for (const auto& [node, report] : reports) {
    const auto& copy = report.holding.copy;
    if (copy && (best == nullptr || copy->position > best->holding.copy->position)) best = &report;
  }
  return best;
}

std::int64_t next_generation(const Reports& reports) {
  const Report* best = best_copy(reports);
  return 1 + std::max({latest(reports, &Holding::entered).position.generation,
                       latest(reports, &Holding::known).position.generation,
                       best != nullptr ? best->holding.copy->position.generation : 0});
}

ClusterLife life_to_continue(const Reports& reports, std::uint64_t fresh) {
  const Report* best = best_copy(reports);
  if (best != nullptr && best->holding.copy->cluster_life.id != 0) {
    return best->holding.copy->cluster_life;
  }
  const ClusterLife known = latest(reports, &Holding::known).cluster_life;
  return known.id != 0 ? known : ClusterLife{fresh, std::ranges::any_of(reports, shows_history)};
}

void disregard_other_lives(Holding& holding, const ClusterLife& ours) {
  if (holding.copy && !holding.copy->belongs_to(ours)) {
    holding.copy.reset();
    holding.has_records = false;
  }
  for (Roster* roster : {&holding.entered, &holding.known}) {
    if (!roster->belongs_to(ours)) *roster = {};
  }
}

std::string way_out(const NodeName& node) {
  return fmt::format(
      "If what is missing is gone for good, run `adhex records accept-loss` or "
      "`adhex records restore` on {}",
      node);
}

}  // namespace adhex::etcd
