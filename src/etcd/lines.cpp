#include "etcd/lines.hpp"

#include "base/planted.hpp"

namespace adhex::etcd {
namespace {

using State = Report::State;

bool are_marked(const Roster& one, const Roster& other) {
  return !one.marks.empty() && !other.marks.empty();
}

/// Data that names no life may belong to one that was inherited.
bool may_be_one_life(const ClusterLife& one, const ClusterLife& other) {
  return one.id == other.id || (one.id == 0 && other.inherited) || (other.id == 0 && one.inherited);
}

bool serves(const Roster& line, const Reports& reports) {
  return std::ranges::any_of(reports, [&](const auto& one) {
    const Roster& known = one.second.holding.known;
    return one.second.state == State::serving && !known.seats.empty() && !are_rivals(known, line);
  });
}

bool is_dead(const Roster& line, const Reports& reports) {
  const std::size_t gone = std::ranges::count_if(line.seats, [&](const Seat& seat) {
    const auto found = reports.find(seat.node);
    if (!seat.votes() || found == reports.end()) return false;
    const Holding& holding = found->second.holding;
    return (holding.disk != 0 && holding.disk != seat.disk) || are_rivals(holding.known, line);
  });
  return gone > bad_disks_survived(line) && !serves(line, reports);
}

bool is_lone_voter(const Report& own) {
  const Roster& known = line_of(own.holding);
  return known.voters() == 1 && std::ranges::any_of(known.seats, [&](const Seat& seat) {
           return seat.votes() && seat.node == own.seat.node && seat.disk == own.seat.disk;
         });
}

/// Whether the node has a keeper's copy of `line`, and stays with it even if that is dead. It does
/// if `rival` may be the work of one empty disk, with neither an order nor a witness.
bool holds_out(const Report& report, const Roster& line, const Roster& rival,
               const Origin& origin) {
  const auto& copy = report.holding.copy;
  return origin.keepers.size() == 1 && rival.position.generation < setback_leap &&
         line.voters() > 1 && line.has(report.seat.node) && copy && !are_rivals(*copy, line);
}

/// Of two lone lines, one must stay. Only the first keeper can have started one by itself.
bool beats_lone(const Roster& rival, const Roster& lone, const Origin& origin) {
  const auto rank = [&](const Roster& one) {
    return std::tuple(one.marks.size(), !one.has(origin.keepers.front()), one.marks,
                      one.cluster_life.id);
  };
  return rival.voters() > 1 || rank(rival) > rank(lone);
}

/// The latest roster of each.
std::vector<Roster> rivals_of(const Roster& line, const Reports& reports) {
  std::vector<Roster> rivals;
  for (const auto& [node, report] : reports) {
    const Roster& known = report.holding.known;
    if (!are_rivals(known, line)) continue;
    const auto is_kin = [&](const Roster& other) { return !are_rivals(other, known); };
    const auto kin = std::ranges::find_if(rivals, is_kin);
    if (kin == rivals.end()) {
      rivals.push_back(known);
    } else if (is_later(known, *kin)) {
      *kin = known;
    }
  }
  return rivals;
}

}  // namespace

Kin kin_of(const Roster& one, const Roster& other) {
  if (one.seats.empty() || other.seats.empty() || planted("compare-by-position")) return Kin::same;
  if (are_marked(one, other)) return kin_of(one.marks, other.marks);
  return may_be_one_life(one.cluster_life, other.cluster_life) ? Kin::same : Kin::rival;
}

bool is_later(const Roster& one, const Roster& other) {
  const Kin kin = kin_of(one, other);
  return kin == Kin::later || (kin != Kin::earlier && one.position > other.position);
}

bool is_set_back(const Roster& winner, const Roster& loser) {
  return kin_of(winner, loser) != Kin::same ||
         (!are_marked(winner, loser) &&
          winner.position.generation - loser.position.generation >= setback_leap);
}

bool must_make_way(const Roster& copy, const Roster& entered) {
  const Kin kin = kin_of(copy, entered);
  return kin == Kin::rival || kin == Kin::later;
}

bool is_better_copy(const Roster& one, const Roster& other, const Roster& known) {
  if (are_rivals(one, known) != are_rivals(other, known)) return are_rivals(other, known);
  return is_later(one, other);
}

const Roster& line_of(const Holding& holding) {
  const auto& copy = holding.copy;
  const bool grew = copy && copy->voters() > 1 && kin_of(*copy, holding.known) == Kin::later;
  return grew ? *copy : holding.known;
}

bool follows(const Roster& known, const Line& line) {
  if (known.seats.empty()) return true;
  if (known.marks.empty()) return may_be_one_life(known.cluster_life, line.life);
  return line.leads_to(known.marks) || kin_of(line.marks, known.marks) == Kin::later;
}

std::size_t bad_disks_survived(const Roster& roster) {
  return roster.voters() >= 5 ? 2 : roster.voters() >= 2 ? 1 : 0;
}

Reports seen_from(const Roster& line, Reports reports) {
  for (auto& [node, report] : reports) {
    Holding& holding = report.holding;
    if (are_rivals(holding.known, line)) {
      report = {.seat = report.seat, .state = State::apart};
      continue;
    }
    if (are_rivals(holding.entered, line)) holding.entered = {};
    if (holding.copy && are_rivals(*holding.copy, line)) {
      holding.copy.reset();
      holding.has_records = false;
      holding.damaged = true;
    }
  }
  return reports;
}

Standoff settle(const NodeName& self, const Origin& origin, const Reports& reports,
                const std::set<NodeName>& strangers, const std::set<NodeName>& silent) {
  using enum Standoff::Kind;
  const Report& own = reports.at(self);
  const Roster& line = own.holding.known;
  const std::vector<Roster> rivals = rivals_of(line, reports);
  if (strangers.empty() && rivals.empty()) return {};

  Standoff standoff{.asked = strangers};
  for (const Seat& seat : line.seats) standoff.asked.insert(seat.node);
  for (const Roster& rival : rivals) {
    for (const Seat& seat : rival.seats) standoff.asked.insert(seat.node);
  }
  const bool is_lone = is_lone_voter(own);
  const auto is_heard = [&](const NodeName& node) {
    return reports.contains(node) || silent.contains(node);
  };
  if (!std::ranges::all_of(standoff.asked, is_heard)) {
    standoff.kind = is_lone ? asking : none;
    return standoff;
  }
  const bool is_free = is_dead(line, reports);
  for (const Roster& rival : rivals) {
    if (is_dead(rival, reports)) {
      const auto stays = [&](const auto& one) {
        return holds_out(one.second, rival, line, origin) &&
               are_rivals(one.second.holding.known, line);
      };
      if (std::ranges::any_of(reports, stays)) standoff = {apart, rival, standoff.asked};
      continue;
    }
    // A rival can't restart without the nodes that have its seats.
    const bool joins = is_free && !holds_out(own, line, rival, origin) &&
                       (serves(rival, reports) || rival.has(self));
    standoff.kind = joins || (planted("follow-whoever-serves") && serves(rival, reports)) ||
                            (is_lone && beats_lone(rival, line, origin))
                        ? gives_way
                        : apart;
    standoff.rival = rival;
    if (standoff.kind == gives_way) break;
  }
  return standoff;
}

}  // namespace adhex::etcd
