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

/// Whether too many of its voters have lost their disks, or follow a rival, for it to restart.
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

bool has_mark(const Roster& line, std::uint64_t mark) {
  return std::ranges::count(line.marks, mark) > 0;
}

/// Whether the operator has gone back to an older release since `line`, and restored a backup
/// there. Such a release counts no saves, so its order shows only as a leap in the generations.
/// An earlier restore leaps too, so the rival must know of the upgrade, and of each generation that
/// has saved since.
bool has_leapt(const Roster& rival, const Roster& line) {
  const auto knows = [&](Life founder) {
    return has_mark(rival, founder) || std::ranges::count(rival.past.takeovers, founder) > 0;
  };
  const auto knows_of_save = [&](const auto& save) {
    return save.second.revision == 0 || knows(save.first) || line.past.founder == 0;
  };
  const std::int64_t old =
      rival.past.founder == 0 ? rival.position.generation : rival.past.taken_over;
  return old - line.position.generation > setback_leap &&
         may_be_one_life(rival.cluster_life, line.cluster_life) &&
         std::ranges::all_of(line.past.takeovers, knows) &&
         std::ranges::all_of(line.past.saves, knows_of_save);
}

/// Half of its voters have made that leap with the very disks of their seats, so it came later.
bool was_rolled_back(const Roster& line, const Roster& rival, const Reports& reports) {
  const std::size_t gone = std::ranges::count_if(reports, [&](const auto& one) {
    const Holding& holding = one.second.holding;
    return std::ranges::count(line.seats, holding.disk, &Seat::disk) > 0 &&
           are_rivals(holding.known, line) && !are_rivals(holding.known, rival);
  });
  return has_leapt(rival, line) && !serves(line, reports) && 2 * gone >= line.voters();
}

/// A disk may hold a last write with no receipt, which may never have been confirmed. That is no
/// save, if the records have since restarted from the best copy of those very voters.
bool has_saves_beyond(const Roster& copy, const Roster& line) {
  return std::ranges::any_of(copy.past.saves, [&](const auto& own) {
    const LastSave theirs = last_save(line.past.saves, own.first);
    const auto receipt = copy.past.receipts.find(own.first);
    if (receipt != copy.past.receipts.end() && theirs.revision < receipt->second) return true;
    return theirs.revision < own.second.revision && theirs.voters != own.second.voters;
  });
}

bool has_order_unknown_to(const Roster& other, const Roster& line) {
  return line.past.order != 0 && !has_mark(other, line.past.order);
}

/// An order lists such a write too. Only a generation that `rival` does not know of could have
/// confirmed it since.
bool lists_only_unconfirmed_writes(const Roster& line, const Roster& rival) {
  const auto has_gone_past = [&](const auto& own) {
    const auto theirs = rival.past.saves.find(own.first);
    return theirs != rival.past.saves.end() &&
           (theirs->second.revision >= own.second.revision ||
            (own.first != rival.past.founder && theirs->second.voters != 0));
  };
  return has_order_unknown_to(rival, line) && rival.is_for_saving() &&
         std::ranges::all_of(line.past.saves, has_gone_past) && !has_saves_beyond(line, rival);
}

/// Whether `line` loses nothing if `rival` replaces it. What older releases have saved is in a
/// rival that has the marks of those saves, unless it took over an earlier generation of theirs.
bool may_yield(const Roster& line, const Roster& rival) {
  if (planted("forget-what-was-saved")) return true;
  const bool is_behind = rival.past.taken_over > 0 && rival.past.taken_over < line.past.taken_over;
  const auto is_in_rival = [&](std::uint64_t mark) {
    return has_mark(rival, mark) || (mark == rival.cluster_life.id && !is_behind);
  };
  const bool has_all_saves =
      includes(rival.past.saves, line.past.saves) || lists_only_unconfirmed_writes(line, rival);
  return has_all_saves && !line.marks.empty() &&
         std::ranges::all_of(line.past.saved_in, is_in_rival);
}

/// Whether a node that answers may have records of `line` that `rival` lacks.
bool is_held(const Roster& line, const Roster& rival, const Reports& reports) {
  return std::ranges::any_of(reports, [&](const auto& one) {
    const Holding& holding = one.second.holding;
    if (holding.known.seats.empty() || are_rivals(holding.known, line)) return false;
    return one.second.state != State::idle || holding.damaged ||
           (holding.copy && !are_rivals(*holding.copy, line) && !may_yield(*holding.copy, rival));
  });
}

/// Whether the nodes that follow `line` only remember saves whose records are gone. That memory
/// stops a lone rival, which one empty or old disk may have begun. It stops no rival that has two
/// voters once all keepers of `line` have answered, nor an order that knew of all its generations.
bool is_given_up(const Roster& line, const Roster& rival, const Reports& reports) {
  if (may_yield(line, rival)) return false;
  const bool cannot_restart = is_dead(line, reports) && rival.voters() > 1;
  if (cannot_restart && has_leapt(rival, line)) return true;
  const auto answers = [&](const Seat& seat) { return reports.contains(seat.node); };
  const auto is_known = [&](const auto& saved) { return rival.past.saves.contains(saved.first); };
  const bool is_ordered = has_order_unknown_to(line, rival) &&
                          may_be_one_life(rival.cluster_life, line.cluster_life) &&
                          std::ranges::all_of(line.past.saves, is_known);
  return !is_held(line, rival, reports) &&
         (is_ordered || (cannot_restart && std::ranges::all_of(line.seats, answers)));
}

/// Breaks the tie between lines with equal saves. Only the first keeper can start one by itself.
bool outranks(const Roster& rival, const Roster& line, const Origin& origin) {
  const auto rank = [&](const Roster& one) {
    const bool is_lone = one.voters() < 2;
    return std::tuple(!is_lone, one.past.ordered_at, one.marks.size(),
                      is_lone && !one.has(origin.keepers.front()), one.marks, one.cluster_life.id);
  };
  return rank(rival) > rank(line);
}

/// The latest roster of each rival line.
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

/// What this node does about `rival`, once all seats of both lines have answered or are silent.
Standoff::Kind face(const Roster& rival, const Report& own, const Origin& origin,
                    const Reports& reports) {
  using enum Standoff::Kind;
  const Roster& line = own.holding.known;
  if (planted("follow-whoever-serves") && serves(rival, reports)) return gives_way;
  if (was_rolled_back(line, rival, reports)) return gives_way;
  if (is_given_up(rival, line, reports)) return none;
  if (is_given_up(line, rival, reports)) return gives_way;
  const bool rival_may_yield = may_yield(rival, line);
  if (rival_may_yield && is_dead(rival, reports)) return none;
  if (!may_yield(line, rival)) return apart;
  if (!rival_may_yield) return gives_way;
  // They have the same saves. A line that can go on is preferred, and then the one of higher rank.
  if (is_dead(line, reports))
    return serves(rival, reports) || rival.has(own.seat.node) ? gives_way : apart;
  return outranks(rival, line, origin) ? gives_way : apart;
}

/// Whether that node will stay with a rival that is not served, so that a restart need not wait.
bool is_stray(const Report& report, const Roster& line, const Reports& reports) {
  const Roster& known = report.holding.known;
  if (!are_rivals(known, line) || (known.voters() > 1 && serves(known, reports))) return false;
  return !may_yield(known, line) && !is_given_up(known, line, reports);
}

/// An order lists all that its disk had held. If it lacks the present generation of `line`, and
/// has no other save, it has cost `line` no copy.
bool replaced_nothing_of(const Roster& line, const Roster& copy) {
  return has_order_unknown_to(line, copy) && line.is_for_saving() &&
         !copy.past.saves.contains(line.past.founder) && may_yield(copy, line);
}

/// Whether the node has given up that copy, or may do so.
bool is_left(const Roster& copy, const Roster& known) {
  return are_rivals(copy, known) && !is_ahead(copy, known);
}

}  // namespace

Kin kin_of(const Roster& one, const Roster& other) {
  if (one.seats.empty() || other.seats.empty() || planted("compare-by-position")) return Kin::same;
  const Kin life = may_be_one_life(one.cluster_life, other.cluster_life) ? Kin::same : Kin::rival;
  const Kin kin = are_marked(one, other) ? kin_of(one.marks, other.marks) : life;
  if (kin == Kin::rival || planted("later-records-win")) return kin;
  const bool is_newer = kin == Kin::later || (kin == Kin::same && one.position > other.position);
  const auto& [newer, older] = is_newer ? std::tie(one, other) : std::tie(other, one);
  return includes(newer.past.saves, older.past.saves) ? kin : Kin::rival;
}

bool is_ahead(const Roster& copy, const Roster& line) {
  if (!are_rivals(copy, line) || has_leapt(line, copy) || planted("forget-what-was-saved"))
    return false;
  return has_saves_beyond(copy, line);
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

bool has_left_its_copy(const Holding& holding) {
  return holding.copy && is_left(*holding.copy, holding.known) &&
         std::ranges::count(holding.known.seats, holding.disk, &Seat::disk) == 0;
}

bool is_better_copy(const Roster& one, const Roster& other, const Roster& known) {
  if (is_left(one, known) != is_left(other, known)) return is_left(other, known);
  if (is_ahead(one, known) != is_ahead(other, known)) return is_ahead(one, known);
  return is_later(one, other);
}

const Roster& line_of(const Holding& holding) {
  const auto& copy = holding.copy;
  const bool grew = copy && copy->voters() > 1 && kin_of(*copy, holding.known) == Kin::later;
  return grew || (copy && is_ahead(*copy, holding.known)) ? *copy : holding.known;
}

bool follows(const Roster& known, const Line& line) {
  if (known.seats.empty()) return true;
  if (known.marks.empty()) return may_be_one_life(known.cluster_life, line.life);
  return (line.leads_to(known.marks) || kin_of(line.marks, known.marks) == Kin::later) &&
         line.shares_saves_with(known.past.founder, known.past.saves);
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
      holding.damaged |= !replaced_nothing_of(line, *holding.copy);
      holding.forget_copy();
    }
  }
  return reports;
}

std::vector<NodeName> followers_of(const Roster& line, const Reports& reports) {
  std::vector<NodeName> nodes;
  for (const auto& [node, report] : reports) {
    const Roster& known = report.holding.known;
    if (!known.seats.empty() && !are_rivals(known, line)) nodes.push_back(node);
  }
  return nodes;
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
