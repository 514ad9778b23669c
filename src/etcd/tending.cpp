#include "etcd/tending.hpp"

#include "etcd/founding.hpp"
#include "os/config.hpp"
#include "protocol/shrinking.hpp"
#include "protocol/zones.hpp"

namespace adhex::etcd {
namespace {

using Kind = Change::Kind;
using State = Report::State;

const Member* find_member(const View& view, const NodeName& node) {
  const auto found = std::ranges::find(view.members, node, &Member::name);
  return found == view.members.end() ? nullptr : &*found;
}

bool has_left(const View& view, const NodeName& node) {
  const Member* member = find_member(view, node);
  return member != nullptr && member->state == Member::State::left;
}

bool is_leaving(const View& view, const NodeName& node) {
  const Member* member = find_member(view, node);
  return member != nullptr &&
         (member->state == Member::State::draining || member->state == Member::State::left);
}

/// A node that the leader has not heard from yet counts as a machine of its own.
std::string machine_of(const View& view, const NodeName& node) {
  const Member* member = find_member(view, node);
  return member != nullptr && !member->machine.empty() ? member->machine : node;
}

std::vector<Seat> staying(const Roster& roster, const View& view) {
  std::vector<Seat> seats = roster.seats;
  std::erase_if(seats, [&](const Seat& seat) { return is_leaving(view, seat.node); });
  return seats;
}

/// The machines that have a seat or could get one now, by zone.
using Seatable = std::map<std::string_view, std::set<std::string_view>>;

Seatable seatable(const Roster& roster, const View& view) {
  Seatable machines;
  for (const Member& member : view.members) {
    const bool is_away = member.state == Member::State::down && !roster.has(member.name);
    if (member.state != Member::State::left && !is_away)
      machines[member.zone].insert(member.machine);
  }
  return machines;
}

/// Whether two of exactly three zones have one machine each. Then three seats outlast the loss of
/// any zone, and five don't. While some node has no zone, the zones are still being given out.
bool has_two_tiny_zones(const Roster& roster, const View& view) {
  if (!has_several_zones(view.members)) return false;
  const Seatable machines = seatable(roster, view);
  const auto is_tiny = [](const auto& zone) { return zone.second.size() == 1; };
  return machines.size() == 3 && !machines.contains("") &&
         std::ranges::count_if(machines, is_tiny) == 2;
}

/// Machines count until they are forgotten, so that neither an outage nor a notice to all shrinks
/// the roster.
std::size_t wanted(const Roster& roster, const View& view, const Origin& origin) {
  if (view.single_machine) return 1;  // Though its nodes may still have two names for it.
  const std::size_t least = fewest_machines(view, origin.single_machine);
  const auto is_out = least == 1 ? is_leaving : has_left;
  std::set<std::string> machines;
  for (const Seat& seat : staying(roster, view)) machines.insert(machine_of(view, seat.node));
  for (const Member& member : view.members) {
    if (!member.machine.empty() && !is_out(view, member.name)) machines.insert(member.machine);
  }
  for (const NodeName& node : origin.keepers) {
    if (!is_out(view, node)) machines.insert(machine_of(view, node));
  }
  if (view.members.size() >= origin.nodes.size() && has_two_tiny_zones(roster, view)) return 3;
  const std::size_t first = origin.keepers.size();
  return std::max({os::keepers_for(machines.size()), first <= machines.size() ? first : 0, least});
}

bool is_sound(const View& view, const NodeName& node) {
  const Member* member = find_member(view, node);
  return member == nullptr || (!member->defect && member->state != Member::State::down);
}

std::string_view zone_of(const View& view, const NodeName& node) {
  const Member* member = find_member(view, node);
  return member != nullptr ? member->zone : std::string_view();
}

/// Those that stay.
std::ptrdiff_t seats_in(std::string_view zone, const Roster& roster, const View& view) {
  return std::ranges::count_if(roster.seats, [&](const Seat& seat) {
    return zone_of(view, seat.node) == zone && !is_leaving(view, seat.node);
  });
}

/// The latest seat of the zone that has most.
const Seat& most_crowded(const Roster& roster, const View& view) {
  return *std::ranges::max_element(roster.seats | std::views::reverse, {}, [&](const Seat& seat) {
    return seats_in(zone_of(view, seat.node), roster, view);
  });
}

std::string_view main_zone(const Roster& roster, const View& view) {
  return zone_of(view, most_crowded(roster, view).node);
}

bool needs_witness(const Roster& roster, const View& view) {
  return has_several_zones(view.members) &&
         std::cmp_greater(2 * seats_in(main_zone(roster, view), roster, view), roster.voters());
}

/// Those of `nodes` whose zones have the fewest seats.
std::vector<NodeName> in_emptiest_zones(const std::vector<NodeName>& nodes, const Roster& roster,
                                        const View& view) {
  const std::set<std::string_view> given(nodes.begin(), nodes.end());
  std::multiset<std::string_view> seated;
  for (const Seat& seat : staying(roster, view)) seated.insert(zone_of(view, seat.node));
  std::map<std::size_t, std::vector<NodeName>> by_seats;
  for (const Member& member : view.members) {
    if (given.contains(member.name)) by_seats[seated.count(member.zone)].push_back(member.name);
  }
  return by_seats.empty() ? nodes : by_seats.begin()->second;
}

/// Nothing is saved without a keeper in a second zone. So if no node outside the main zone is
/// sound, these may have a seat in spite of their defects.
std::vector<NodeName> last_witnesses(const Roster& roster, const View& view) {
  const std::string_view main = main_zone(roster, view);
  std::vector<NodeName> nodes;
  std::vector<NodeName> lagging;
  for (const Member& member : view.members) {
    if (member.zone == main || !member.holds_copies()) continue;
    if (!member.defect) return {};
    (member.defect == Defect::Kind::records ? lagging : nodes).push_back(member.name);
  }
  return nodes.empty() ? lagging : nodes;
}

/// Whether the seats would be spread more evenly over the zones if `node` took one over.
bool would_spread(const NodeName& node, const Roster& roster, const View& view) {
  const auto is_known = [&](const Seat& seat) { return find_member(view, seat.node) != nullptr; };
  return is_sound(view, node) && std::ranges::all_of(roster.seats, is_known) &&
         seats_in(zone_of(view, node), roster, view) + 1 <
             seats_in(main_zone(roster, view), roster, view);
}

bool is_my_turn(const Situation& now, const View& view) {
  const Roster& roster = now.launch.roster;
  if (roster.voters() == 1)
    return std::ranges::find_if(roster.seats, &Seat::votes)->node == now.self;
  std::vector<Seat> seats = roster.seats;
  std::ranges::stable_partition(
      seats, [&](const Seat& seat) { return !better_linked(seat.node, now, view); });
  std::ranges::stable_partition(seats,
                                [&](const Seat& seat) { return !is_leaving(view, seat.node); });
  for (const Seat& seat : seats) {
    if (seat.node == now.self) return true;
    const bool asked_just_now = !now.reports.contains(seat.node) && !now.silent.contains(seat.node);
    if (asked_just_now || state_of(seat, now.reports) == State::serving) return false;
  }
  return true;
}

bool should_lose(const Seat& seat, const Situation& now, const View& view) {
  const Roster& roster = now.launch.roster;
  if (has_ended(seat, now.launch.founder, now.reports) || now.long_lost.contains(seat.node))
    return true;
  const bool lost = now.lost.contains(seat.node);
  const bool lags = state_of(seat, now.reports) == State::waiting && !is_sound(view, seat.node) &&
                    std::ranges::count(last_witnesses(roster, view), seat.node) == 0;
  if (!lost && !lags) return false;
  if (lost && (roster.seats.size() > 3 || is_leaving(view, seat.node))) return true;
  Roster rest = roster;  // A node that has lost its name may be back on the same machine.
  const Member* member = find_member(view, seat.node);
  if (member != nullptr && member->state == Member::State::down) std::erase(rest.seats, seat);
  const std::vector<NodeName> others = candidates(rest, view);
  const std::vector<NodeName> witnesses = last_witnesses(roster, view);
  return std::ranges::any_of(others, [&](const NodeName& node) {
    return is_sound(view, node) ||
           (is_only_witness(seat.node, roster, view) && std::ranges::count(witnesses, node) > 0);
  });
}

/// No voter goes meanwhile, since the learner may have its vote already.
std::optional<Change> tend_learner(const Seat& learner, const Situation& now, const View& view) {
  const auto state = state_of(learner, now.reports);
  const bool ready = state && !now.silent.contains(learner.node) &&
                     (state == State::serving || now.reports.at(learner.node).keeps_up);
  const bool unwanted = is_leaving(view, learner.node) || now.lost.contains(learner.node);
  if (ready && !unwanted) return Change{Kind::promote, learner};
  const auto must_go = [&](const Seat& seat) { return should_lose(seat, now, view); };
  if (!unwanted && std::ranges::none_of(now.launch.roster.seats, must_go)) return std::nullopt;
  return Change{Kind::remove, learner};
}

/// Finishes what a change left half done, and takes out members that are gone or do not serve.
std::optional<Change> repair(const Situation& now, const View& view) {
  const Roster& roster = now.launch.roster;
  for (const Life life : now.members) {
    if (!roster.has(life)) return Change{Kind::remove, {.life = life}};
  }
  for (const Seat& seat : roster.seats) {
    if (seat.doomed || std::ranges::count(now.members, seat.life) == 0) {
      return Change{Kind::remove, seat};
    }
  }
  const auto learner = std::ranges::find(roster.seats, true, &Seat::learner);
  if (learner != roster.seats.end()) return tend_learner(*learner, now, view);
  if (roster.voters() > 1 && !roster.is_for_saving())
    return Change{Kind::promote, roster.seats.back()};
  if (roster.seats.size() < 3) return std::nullopt;  // Both of two answered just now.
  for (const Seat& seat : roster.seats) {
    if (should_lose(seat, now, view)) return Change{Kind::remove, seat};
  }
  return std::nullopt;
}

std::optional<Change> recruit(const Situation& now, const View& view, const Origin& origin) {
  std::vector<NodeName> nodes = best_candidates(now.launch.roster, view, origin, now.lost);
  std::stable_partition(nodes.begin(), nodes.end(), [&](const NodeName& node) {
    return std::ranges::count(origin.keepers, node) > 0;
  });
  for (const NodeName& node : nodes) {
    const auto found = now.reports.find(node);
    if (found != now.reports.end() && found->second.state == State::idle) {
      Seat seat = found->second.seat;
      seat.learner = now.launch.roster.voters() % 2 == 1;
      return Change{Kind::add, seat};
    }
  }
  return std::nullopt;
}

std::optional<Change> dismiss(const Situation& now, const View& view, const Origin& origin) {
  const std::vector<Seat>& seats = now.launch.roster.seats;
  const std::size_t enough = wanted(now.launch.roster, view, origin);
  // While nodes can't hand their pieces over, the cluster will need their disks again.
  const std::size_t least = fewest_machines(view, origin.single_machine);
  const bool may_shrink = machines_staying(view, least) == least;
  // Where there should be several, a leaver stays until two others hold every write.
  if (seats.size() <= (may_shrink && enough == 1 ? 1 : 2)) return std::nullopt;
  for (const Seat& seat : seats) {
    if (seat.node == now.self || !is_leaving(view, seat.node)) continue;
    if (may_shrink || !find_member(view, seat.node)->has_notice) return Change{Kind::remove, seat};
  }
  const Seat& surplus = most_crowded(now.launch.roster, view);
  if (!may_shrink || seats.size() <= enough || surplus.node == now.self) return std::nullopt;
  return Change{Kind::remove, surplus};
}

}  // namespace

std::vector<Step> steps_of(const Change& change, const Roster& roster) {
  using enum Step::Kind;
  std::vector<Seat> seats = roster.seats;
  if (change.kind == Kind::add) {
    seats.push_back(change.seat);
    // The roster comes second, so that no other keeper can unseat the life in between.
    return {{add_member}, {set_seats, seats}};
  }
  if (change.kind == Kind::promote) {
    for (Seat& seat : seats) seat.learner = false;
    if (roster.voters() != 1) return {{promote_member}, {set_seats, seats}};
    return {{promote_member}, {set_seats, seats}, {set_seats, seats}};  // See Roster::reseated().
  }
  // Even if the life has no seat, the first step keeps whoever is adding it from giving it one.
  for (Seat& seat : seats) seat.doomed |= seat.life == change.seat.life;
  std::vector<Step> steps{{set_seats, seats}, {remove_member}};
  const auto is_removed = [&](const Seat& seat) { return seat.life == change.seat.life; };
  if (std::erase_if(seats, is_removed) > 0) steps.push_back({set_seats, seats});
  return steps;
}

std::vector<NodeName> candidates(const Roster& roster, const View& view) {
  std::set<std::string> taken;
  for (const Seat& seat : staying(roster, view)) taken.insert(machine_of(view, seat.node));
  std::vector<NodeName> nodes;
  for (const Member& member : view.members) {
    if (member.state == Member::State::up && !taken.contains(member.machine) &&
        !roster.has(member.name)) {
      nodes.push_back(member.name);
    }
  }
  const auto sound = [&](const NodeName& node) { return is_sound(view, node); };
  if (std::ranges::any_of(nodes, sound)) std::erase_if(nodes, std::not_fn(sound));
  return nodes;
}

std::vector<NodeName> best_candidates(const Roster& roster, const View& view, const Origin& origin,
                                      const std::set<NodeName>& lost) {
  const auto is_lost = [&](const NodeName& node) { return lost.contains(node); };
  std::vector<NodeName> nodes = candidates(roster, view);
  std::erase_if(nodes, is_lost);
  nodes = in_emptiest_zones(nodes, roster, view);
  const std::size_t seats = staying(roster, view).size();
  if (seats < wanted(roster, view, origin)) return nodes;
  std::erase_if(nodes, [&](const NodeName& node) { return !would_spread(node, roster, view); });
  if (nodes.empty() && std::cmp_equal(seats, seats_in(main_zone(roster, view), roster, view)))
    return last_witnesses(roster, view);
  return nodes;
}

bool has_vacancy(const Roster& roster, const View& view, const Origin& origin) {
  const auto seats = staying(roster, view).size() <=> wanted(roster, view, origin);
  if (std::is_neq(seats) || !has_several_zones(view.members)) return std::is_lt(seats);
  return !best_candidates(roster, view, origin).empty();
}

std::optional<Seat> better_linked(const NodeName& keeper, const Situation& now, const View& view) {
  if (!now.missed.contains(keeper) || !needs_witness(now.launch.roster, view)) return std::nullopt;
  std::optional<Seat> best;
  for (const Seat& seat : now.launch.roster.seats) {
    if (seat.votes() && state_of(seat, now.reports) == State::serving &&
        now.missed.contains(seat.node) &&
        now.missed.at(seat.node) < now.missed.at(best ? best->node : keeper))
      best = seat;
  }
  return best;
}

std::optional<Seat> leader_to_follow(const Situation& now, const View& view) {
  const Roster& roster = now.launch.roster;
  const auto seat = std::ranges::find(roster.seats, view.leader, &Seat::node);
  const auto missed = now.missed.find(view.leader);
  if (seat == roster.seats.end() || seat->node == now.self) return std::nullopt;
  if (missed == now.missed.end() || missed->second > now.missed.at(now.self)) return std::nullopt;
  if (roster.voters() < roster.seats.size() || !all_voters_serve(roster, now.reports))
    return std::nullopt;
  return *seat;
}

bool is_witness(const NodeName& keeper, const Roster& roster, const View& view) {
  return needs_witness(roster, view) && zone_of(view, keeper) != main_zone(roster, view);
}

bool is_only_witness(const NodeName& keeper, const Roster& roster, const View& view) {
  const std::string_view main = main_zone(roster, view);
  return zone_of(view, keeper) != main &&
         seats_in(main, roster, view) + 1 == std::ssize(roster.seats);
}

bool has_leaver(const Roster& roster, const View& view) {
  return staying(roster, view).size() < roster.seats.size();
}

bool all_voters_serve(const Roster& roster, const Reports& reports) {
  return std::ranges::all_of(roster.seats, [&](const Seat& seat) {
    return seat.learner || state_of(seat, reports) == State::serving;
  });
}

std::vector<NodeName> unaware_keepers(const Roster& roster, const Reports& reports,
                                      const View& view, const Origin& origin) {
  std::vector<NodeName> unaware;
  std::size_t aware = 0;
  for (const NodeName& node : roster.past.replaced) {
    const auto found = reports.find(node);
    const Member* member = find_member(view, node);
    const auto seat = roster.past.replaced_seats.find(node);
    if (found != reports.end() && found->second.line_on_disk == roster.marks &&
        (seat == roster.past.replaced_seats.end() || fills(found->second, seat->second))) {
      ++aware;
    } else if (member == nullptr || member->state != Member::State::left) {
      unaware.push_back(node);
    }
  }
  if (unaware.empty()) return {};
  // They must outnumber the bad disks that the old keepers bear, with this node if it was one.
  const std::size_t least = wanted(roster, view, origin) >= 5 ? 2 : 1;
  if (aware >= least && 2 * aware >= roster.past.replaced.size()) unaware.clear();
  return unaware;
}

std::optional<Change> next_change(const Situation& now, const View& view, const Origin& origin) {
  if (!is_my_turn(now, view)) return std::nullopt;
  if (auto change = repair(now, view)) return change;

  const Roster& roster = now.launch.roster;
  if (roster.voters() < roster.seats.size() || !all_voters_serve(roster, now.reports) ||
      view.members.empty() || !unaware_keepers(roster, now.reports, view, origin).empty()) {
    return std::nullopt;
  }
  // A successor comes first, so that the roster outlasts as many faults as before all along.
  const std::size_t seats = wanted(roster, view, origin);
  const bool has_no_successor = candidates(roster, view).empty() && !now.leaver_is_new;
  if (roster.seats.size() > seats || has_no_successor || now.leaver_is_overdue) {
    if (auto change = dismiss(now, view, origin)) return change;
  }
  return has_vacancy(roster, view, origin) ? recruit(now, view, origin) : std::nullopt;
}

}  // namespace adhex::etcd
