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

/// Those that answer from their own disks, and follow it.
std::size_t voters_at_hand(const Roster& line, const Reports& reports) {
  return std::ranges::count_if(line.seats, [&](const Seat& seat) {
    const auto found = reports.find(seat.node);
    return seat.votes() && found != reports.end() && found->second.holding.disk == seat.disk &&
           !are_rivals(found->second.holding.known, line);
  });
}

bool is_lone_voter(const Report& own) {
  const Roster& known = line_of(own.holding);
  return known.voters() == 1 && std::ranges::any_of(known.seats, [&](const Seat& seat) {
           return seat.votes() && seat.node == own.seat.node && seat.disk == own.seat.disk;
         });
}

bool has_mark(const Roster& line, std::uint64_t mark) {
  return std::ranges::count(line.marks, mark) > 0;
}

/// But for what an order has dropped. Rosters without marks are rivals only of other lives. What an
/// older release has saved is not in records that were taken over from an earlier generation.
bool has_all_saves_of(const Roster& line, const Roster& other) {
  if (planted("forget-what-was-saved")) return true;
  const std::int64_t theirs = other.past.last_unmarked;
  const bool is_behind = theirs > 0 && theirs < line.past.last_unmarked;
  return !line.marks.empty() && std::ranges::all_of(line.past.saved_in, [&](std::uint64_t mark) {
    return has_mark(other, mark) || (mark == other.cluster_life.id && !is_behind);
  });
}

/// Of two orders that had no witness in common, only the clocks tell.
bool is_ordered_before(const Roster& rival, const Roster& line) {
  return !has_mark(rival, line.past.order) && !rival.past.passed.contains(line.past.order) &&
         rival.past.ordered_at < line.past.ordered_at;
}

/// An older release, to which the operator has gone back, shows an order only by its leap.
bool has_leapt(const Roster& rival, const Roster& line) {
  return rival.past.last_unmarked - line.position.generation >= setback_leap &&
         may_be_one_life(rival.cluster_life, line.cluster_life);
}

/// One of its keepers has made that leap with the very disk of its seat, so the order came later.
bool was_rolled_back(const Roster& line, const Roster& rival, const Reports& reports) {
  return has_leapt(rival, line) && !serves(line, reports) &&
         std::ranges::any_of(line.seats, [&](const Seat& seat) {
           const auto found = reports.find(seat.node);
           if (found == reports.end()) return false;
           const Holding& holding = found->second.holding;
           return holding.disk == seat.disk && are_rivals(holding.known, line) &&
                  !are_rivals(holding.known, rival);
         });
}

bool overrules(const Roster& rival, const Roster& line) {
  const std::uint64_t order = rival.past.order;
  const bool is_ordered = order != 0 && !has_mark(line, order) && !line.outlived.contains(order) &&
                          !line.past.passed.contains(order) && !is_ordered_before(rival, line);
  return (is_ordered && may_be_one_life(rival.cluster_life, line.cluster_life)) ||
         (rival.voters() > 1 && has_leapt(rival, line));
}

bool has_outlived(const Roster& line, const Roster& rival) {
  return !rival.marks.empty() && line.outlived.contains(rival.marks.back());
}

/// Whether even a node that has the records of `line` may leave it, once it is dead or lone.
bool may_yield(const Roster& line, const Roster& rival, bool is_dead) {
  return !has_outlived(line, rival) &&
         (has_all_saves_of(line, rival) || (is_dead && overrules(rival, line)));
}

/// Whether a node may have records of `line`: a silent keeper, or one that answers and follows it.
bool is_held(const Roster& line, const Reports& reports) {
  const auto is_silent = [&](const Seat& seat) { return !reports.contains(seat.node); };
  return std::ranges::any_of(line.seats, is_silent) ||
         std::ranges::any_of(reports, [&](const auto& one) {
           const Holding& holding = one.second.holding;
           if (holding.known.seats.empty() || are_rivals(holding.known, line)) return false;
           return one.second.state != State::idle || holding.damaged ||
                  (holding.copy && !are_rivals(*holding.copy, line));
         });
}

/// Once nobody has its records, only the memory of their loss is left. That stops a lone line,
/// which one empty or old disk may have begun, but none that saves already.
bool may_leave(const Roster& line, const Roster& rival, const Reports& reports) {
  const bool dead = is_dead(line, reports);
  return may_yield(line, rival, dead) || (dead && rival.voters() > 1 && !is_held(line, reports));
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

/// All seats of both lines have answered, or are silent.
Standoff::Kind face(const Roster& rival, const Report& own, const Origin& origin,
                    const Reports& reports) {
  using enum Standoff::Kind;
  const Roster& line = own.holding.known;
  if (planted("follow-whoever-serves") && serves(rival, reports)) return gives_way;
  if (was_rolled_back(line, rival, reports)) return gives_way;
  const bool is_free = is_dead(line, reports);
  // The node that took it for dead may have known only keepers that were replaced since.
  const bool lives_on = !is_free && voters_at_hand(line, reports) > 1;
  if (has_outlived(rival, line) && !has_outlived(line, rival) && !lives_on) return gives_way;
  const bool is_lone = is_lone_voter(own);
  const bool may_go = may_leave(line, rival, reports);
  const bool rival_may_go = may_leave(rival, line, reports);
  if (is_dead(rival, reports)) {
    if (rival_may_go) return none;
    return may_go && (is_free || is_lone) ? gives_way : apart;
  }
  // A rival can't restart without the nodes that have its seats.
  const bool joins = is_free && (serves(rival, reports) || rival.has(own.seat.node));
  const bool loses = is_lone && (!rival_may_go || beats_lone(rival, line, origin));
  return may_go && (joins || loses) ? gives_way : apart;
}

bool is_stray(const Report& report, const Roster& line, const Reports& reports) {
  const Roster& known = report.holding.known;
  if (!are_rivals(known, line) || (known.voters() > 1 && serves(known, reports))) return false;
  const bool is_about_to_yield =
      (is_lone_voter(report) || is_dead(known, reports)) && may_leave(known, line, reports);
  return !is_about_to_yield;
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
  if (kin_of(winner, loser) == Kin::later && winner.marks.size() == loser.marks.size() + 1 &&
      winner.marks.back() == winner.past.harmless)
    return false;
  return kin_of(winner, loser) != Kin::same ||
         (!are_marked(winner, loser) &&
          winner.position.generation - loser.position.generation >= setback_leap);
}

bool must_make_way(const Roster& copy, const Roster& entered) {
  const Kin kin = kin_of(copy, entered);
  return kin == Kin::rival || kin == Kin::later;
}

bool has_left_its_copy(const Holding& holding) {
  return holding.copy && are_rivals(*holding.copy, holding.known) &&
         std::ranges::count(holding.known.seats, holding.disk, &Seat::disk) == 0;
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
      holding.forget_copy();
      holding.damaged = true;
    }
  }
  return reports;
}

void note_passed(Roster& founded, const Reports& reports) {
  std::set<std::uint64_t>& passed = founded.past.passed;
  for (const auto& [node, report] : reports) {
    const Roster& entered = report.holding.entered;
    passed.insert(entered.marks.begin(), entered.marks.end());
    for (const Roster* roster : {&entered, &report.holding.known})
      passed.insert(roster->past.passed.begin(), roster->past.passed.end());
  }
  std::erase_if(passed, [&](std::uint64_t mark) { return has_mark(founded, mark); });
}

bool has_missed_a_note(const Roster& founded, const Holding& holding) {
  const Roster& entered = holding.entered;
  if (entered.is_for_saving() || kin_of(entered, line_of(holding)) != Kin::later) return false;
  const std::uint64_t order = entered.marks.back();
  return !has_mark(founded, order) && !founded.past.passed.contains(order);
}

std::vector<NodeName> followers_of(const Roster& line, const Reports& reports) {
  std::vector<NodeName> nodes;
  for (const auto& [node, report] : reports) {
    const Roster& known = report.holding.known;
    if (!known.seats.empty() && !are_rivals(known, line)) nodes.push_back(node);
  }
  return nodes;
}

/// A node with no records may leave a line that others must stay with, so its going proves nothing.
Roster after_giving_way(const Roster& line, Roster rival) {
  if (line.past.saved_in.empty() || !may_yield(line, rival, true)) return rival;
  for (const std::uint64_t mark : line.marks) {
    if (!has_mark(rival, mark)) rival.outlived.insert(mark);
  }
  return rival;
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
  const auto is_heard = [&](const NodeName& node) {
    return reports.contains(node) || silent.contains(node);
  };
  if (!std::ranges::all_of(standoff.asked, is_heard)) {
    standoff.kind = is_lone_voter(own) ? asking : none;
    return standoff;
  }
  for (const auto& [node, report] : reports) {
    if (is_stray(report, line, reports)) standoff.strays.insert(node);
  }
  for (const Roster& rival : rivals) {
    const Standoff::Kind kind = face(rival, own, origin, reports);
    if (kind == none) continue;
    standoff.kind = kind;
    standoff.rival = rival;
    if (kind == gives_way) break;
  }
  return standoff;
}

}  // namespace adhex::etcd
