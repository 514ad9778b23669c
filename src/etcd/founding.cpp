#include "etcd/founding.hpp"

#include <fmt/ranges.h>

#include "base/hash.hpp"
#include "base/planted.hpp"
#include "etcd/lines.hpp"

namespace adhex::etcd {
namespace {

Roster latest_known(const Reports& reports) {
  Roster roster;
  for (const auto& [node, report] : reports) {
    if (is_later(report.holding.known, roster)) roster = report.holding.known;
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

std::vector<NodeName> bad_disks(const Roster& roster, const Reports& reports) {
  std::vector<NodeName> nodes;
  for (const Seat& seat : holders(roster)) {
    const auto found = reports.find(seat.node);
    if (found == reports.end() || found->second.holding.damaged ||
        found->second.holding.disk != seat.disk) {
      nodes.push_back(seat.node);
    }
  }
  return nodes;
}

/// The founder, among those whose copies equal the best. A keeper whose etcd works is preferred.
NodeName source_among(const Reports& reports, const Report& best) {
  const Roster& roster = *best.holding.copy;
  const auto cost = [&](const Report& report) {
    const bool holds = std::ranges::count(holders(roster), report.seat.node, &Seat::node) > 0;
    return std::pair(!holds, report.failures);
  };
  const Report* source = &best;
  for (const auto& [node, report] : reports) {
    if (have_equal_copies(report, best) && cost(report) < cost(*source)) source = &report;
  }
  return source->seat.node;
}

/// A node that has named itself loses that name with its disk, so another may fill its seat.
NodeName node_for(const Seat& seat, const Roster& roster, const Reports& reports) {
  if (reports.contains(seat.node)) return seat.node;
  for (const auto& [node, report] : reports) {
    if (fills(report, seat) && !roster.has(node)) return node;
  }
  return seat.node;
}

/// Those of `needed` that are absent, or whose names are in use without their seats being filled.
std::vector<NodeName> awaited(const std::set<NodeName>& needed, const Roster& roster,
                              const Reports& reports) {
  std::vector<NodeName> nodes = absent(needed, reports);
  for (const Seat& seat : holders(roster)) {
    if (needed.contains(seat.node) && std::ranges::count(nodes, seat.node) == 0 &&
        !fills(reports.at(seat.node), seat))
      nodes.push_back(seat.node);
  }
  return nodes;
}

/// The roster's holders, and the seats of any later generation that was begun: it may have served.
std::set<NodeName> needed_by(const Roster& roster, const Reports& reports) {
  std::set<NodeName> needed;
  for (const Seat& seat : holders(roster)) needed.insert(node_for(seat, roster, reports));
  for (const auto& [node, report] : reports) {
    const Roster& entered = report.holding.entered;
    const Kin kin = kin_of(entered, roster);
    if (kin == Kin::later ||
        (kin != Kin::earlier && entered.position.generation > roster.position.generation)) {
      for (const Seat& seat : holders(entered)) needed.insert(node_for(seat, entered, reports));
    }
  }
  return needed;
}

/// Whether `entered` only began a restart of `roster` with four seats or more. That saves nothing
/// until three of them have its copy.
bool began_a_restart(const Roster& entered, const Roster& roster) {
  return entered.is_for_saving() && entered.voters() >= 4 && entered.position.revision == 0 &&
         entered.marks.size() == roster.marks.size() + 1 && entered.past.order == roster.past.order;
}

/// Whether a keeper has noted that `node` was founding a later line, as by an operator's order.
bool was_about_to_found(const NodeName& node, const Roster& roster, const Reports& reports) {
  return std::ranges::any_of(reports, [&](const auto& one) {
    const Roster& entered = one.second.holding.entered;
    return kin_of(entered, roster) == Kin::later && entered.has(node) &&
           !began_a_restart(entered, roster);
  });
}

/// The strays (see Standoff) that a restart goes on without. Each counts as an empty disk, and two
/// seats must be left. A doomed seat is one of those, since it votes again in the new generation.
std::vector<NodeName> dispensable(const std::set<NodeName>& strays, const Roster& roster) {
  std::vector<NodeName> nodes;
  std::size_t seats = holders(roster).size();
  for (const Seat& seat : holders(roster)) {
    if (!strays.contains(seat.node) || nodes.size() == bad_disks_survived(roster)) continue;
    if (--seats < 2) break;
    nodes.push_back(seat.node);
  }
  return nodes;
}

/// Three of five hold each write, so one may be absent and another have an old disk. A keeper that
/// is back with a hung disk is no more than the one bad disk that three bear.
bool can_do_without(const NodeName& node, const Roster& roster, const Reports& reports) {
  const bool is_back = reports.contains(node) && !is_impostor(reports.at(node), roster);
  return roster.has(node) && roster.voters() >= (is_back ? 3U : 5U);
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
  if (bad.size() > bad_disks_survived(roster)) {
    return fmt::format("the records of {} are gone or damaged", fmt::join(bad, ", "));
  }
  const Report* best = best_copy(reports);
  if (best == nullptr || is_later(roster, *best->holding.copy)) {
    return "every copy of the records is older than what was once served";
  }
  return std::nullopt;
}

Verdict judge_restart(const Origin& origin, const Reports& reports, bool canvassed,
                      const std::set<NodeName>& long_silent, const std::set<NodeName>& strays) {
  const Report* best = best_copy(reports);
  Roster roster = latest_known(reports);
  if (best != nullptr && !is_later(roster, *best->holding.copy)) roster = *best->holding.copy;
  Verdict verdict{.source = best != nullptr ? source_among(reports, *best) : origin.keepers.front(),
                  .needed = needed_by(roster, reports),
                  .roster = roster};

  for (const NodeName& node : dispensable(strays, roster)) verdict.needed.erase(node);

  const auto missing = awaited(verdict.needed, roster, reports);
  if (planted("found-on-a-majority") && 2 * missing.size() < verdict.needed.size()) {
    for (const NodeName& node : missing) verdict.needed.erase(node);
    return conclude(verdict, Verdict::Kind::found, "");
  }
  if (missing.size() == 1 && can_do_without(missing.front(), roster, reports) &&
      long_silent.contains(missing.front()) && !doubt(roster, reports) &&
      !was_about_to_found(missing.front(), roster, reports)) {
    verdict.passed_over = missing.front();
  } else if (!missing.empty()) {
    return conclude(verdict, Verdict::Kind::wait,
                    fmt::format("the records restart once all their keepers are back, and wait "
                                "for {}. Another machine takes a keeper's place only with its "
                                "--name. {}",
                                fmt::join(missing, ", "), way_out(verdict.source)));
  }
  const auto reason = doubt(roster, reports);
  // These keepers may have been replaced long ago, and any node may know of that.
  const bool is_listed = std::ranges::count(origin.nodes, verdict.passed_over) > 0;
  if (!canvassed && count_heard(origin, reports) + is_listed < origin.nodes.size()) {
    return conclude(verdict, Verdict::Kind::canvass, "the records are restarting");
  }
  if (reason) {
    return conclude(verdict, Verdict::Kind::lost,
                    fmt::format("too much is lost to be sure of the records, so none are served: "
                                "{}. {}",
                                *reason, way_out(verdict.source)));
  }
  verdict.needed.insert(verdict.source);
  const bool source_is_idle = absent({verdict.source}, reports).empty();
  return conclude(verdict, source_is_idle ? Verdict::Kind::found : Verdict::Kind::wait,
                  "the records are restarting");
}

}  // namespace

Verdict judge(const Origin& origin, const Reports& reports, bool canvassed,
              const std::set<NodeName>& long_silent, const std::set<NodeName>& strays) {
  if (anyone_is(Report::State::serving, reports)) return {.kind = Verdict::Kind::served};
  return std::ranges::any_of(reports, shows_history)
             ? judge_restart(origin, reports, canvassed, long_silent, strays)
             : judge_first_start(origin, reports, canvassed);
}

Launch launch_of(const Verdict& verdict, const Origin& origin, const Reports& reports,
                 std::int64_t next_generation) {
  const Life founder = reports.at(verdict.source).seat.life;
  const bool sets_back = !verdict.passed_over.empty();
  Roster roster{{next_generation + (sets_back ? setback_leap : 0)},
                {},
                life_to_continue(origin, reports, {founder}),
                verdict.roster.marks,
                verdict.roster.past};
  for (const NodeName& node : verdict.needed) {
    if (node != verdict.passed_over) roster.seats.push_back(reports.at(node).seat);
  }
  const bool grows = verdict.roster.voters() < 2 && roster.voters() >= 2;
  const bool is_unmarked = roster.marks.empty();
  if (is_unmarked) roster.marks = latest_known(reports).marks;
  // An order that was noted and never carried out must not take effect when its disk returns.
  const bool passes_an_order = std::ranges::any_of(reports, [&](const auto& one) {
    return kin_of(one.second.holding.entered, verdict.roster) == Kin::later;
  });
  if (is_unmarked || grows || sets_back || passes_an_order) roster.marks.push_back(founder);
  Past& past = roster.past;
  // Releases without marks saved with one voter too.
  if (is_unmarked && !verdict.roster.seats.empty()) past.saved_in = {roster.cluster_life.id};
  if (sets_back && past.saves.contains(past.founder)) past.saves[past.founder].voters = 0;
  past.hand_to(founder, verdict.roster.position);
  if (roster.voters() > 1) roster.count_saves();
  return {std::move(roster), founder, true};
}

bool fills(const Report& report, const Seat& seat) {
  const Seat& own = report.seat;
  if (own.node != seat.node) return seat.is_on_machine_of(own) && own.address == seat.address;
  return own.disk == seat.disk || seat.is_on_machine_of(own) || report.is_named;
}

bool is_impostor(const Report& report, const Roster& roster) {
  return std::ranges::any_of(roster.seats, [&](const Seat& seat) {
    return seat.node == report.seat.node && seat.votes() && !fills(report, seat);
  });
}

std::vector<Seat> holders(const Roster& roster) {
  std::vector<Seat> seats = roster.seats;
  const bool lone = roster.voters() == 1;
  std::erase_if(seats, [&](const Seat& seat) { return lone ? !seat.votes() : seat.learner; });
  return seats;
}

const Report* best_copy(const Reports& reports) {
  const Report* best = nullptr;
  for (const auto& [node, report] : reports) {
    const auto& copy = report.holding.copy;
    if (copy && (best == nullptr || is_later(*copy, *best->holding.copy))) best = &report;
  }
  return best;
}

bool have_equal_copies(const Report& one, const Report& other) {
  const auto& ours = one.holding.copy;
  const auto& theirs = other.holding.copy;
  return ours && theirs && ours->position.generation == theirs->position.generation &&
         ours->marks == theirs->marks && ours->seats == theirs->seats &&
         one.holding.content == other.holding.content;
}

std::int64_t next_generation(const Reports& reports) {
  std::int64_t highest = 0;
  for (const auto& [node, report] : reports) {
    const Holding& holding = report.holding;
    highest =
        std::max({highest, holding.entered.position.generation, holding.known.position.generation,
                  holding.copy ? holding.copy->position.generation : 0});
  }
  return highest + 1;
}

ClusterLife life_to_continue(const Origin& origin, const Reports& reports, ClusterLife fresh) {
  const Report* best = best_copy(reports);
  if (best != nullptr && best->holding.copy->cluster_life.id != 0) {
    return best->holding.copy->cluster_life;
  }
  const ClusterLife known = latest_known(reports).cluster_life;
  if (known.id != 0) return known;
  if (!fresh.inherited && std::ranges::none_of(reports, shows_history)) return fresh;
  return {checksum(origin.cluster).low | 1, true};
}

std::string way_out(const NodeName& node) {
  return fmt::format(
      "If what is missing is gone for good, run `adhex records accept-loss` or "
      "`adhex records restore` on {}",
      node);
}

}  // namespace adhex::etcd
