#include "etcd/override.hpp"

#include <fmt/ranges.h>

#include "base/planted.hpp"
#include "etcd/founding.hpp"
#include "etcd/lines.hpp"

namespace adhex::etcd {
namespace {

using State = Report::State;

bool share_a_disk(const Roster& one, const Roster& other) {
  return std::ranges::any_of(one.seats, [&](const Seat& seat) {
    return std::ranges::count(other.seats, seat.disk, &Seat::disk) > 0;
  });
}

void check_origin(const Override& order, const Origin& origin, const Roster& known) {
  if (!order.cluster.empty() && order.cluster != origin.cluster) {
    bad_input("the backup is of cluster {}, and this is cluster {}", order.cluster, origin.cluster);
  }
  const bool goes_back = order.holds_life && order.assume_ours;
  if (!order.backup.belongs_to(known.cluster_life) && !goes_back) {
    bad_input("the backup is of another cluster, or of this one before it was made afresh{}",
              order.holds_life ? ". This node still has files from then: to go back to those, "
                                 "and set the present records aside, give --assume-ours"
                               : "");
  }
  const bool unnamed = order.backup.cluster_life.id == 0;
  if (unnamed && !order.assume_ours && !known.seats.empty() && !share_a_disk(order.backup, known)) {
    bad_input(
        "the backup is of an older release and names no cluster, and none of its keepers' "
        "disks is in use here; if it is this cluster's, give --assume-ours");
  }
}

/// A member that runs may hold more than its node's copy.
void check_loss(const Scene& scene) {
  if (anyone_is(State::serving, scene.reports)) {
    fail("the records are being served, so there is no loss to accept");
  }
  const Report* best = best_copy(scene.reports);
  const auto& copy = scene.own().holding.copy;
  if (scene.own().state == State::idle && best != nullptr &&
      !have_equal_copies(scene.own(), *best) && (!copy || is_later(*best->holding.copy, *copy))) {
    fail("{} has a newer copy of the records: run this there", best->seat.node);
  }
}

std::vector<const Roster*> rosters_heard(const Override& order, const Reports& reports) {
  std::vector<const Roster*> heard{&order.backup};
  for (const auto& [node, report] : reports) {
    heard.push_back(&report.holding.known);
    if (report.holding.copy) heard.push_back(&*report.holding.copy);
  }
  return heard;
}

}  // namespace

std::vector<NodeName> Scene::keepers() const {
  const Roster& known = own().holding.known;
  return known.seats.empty() ? origin.keepers : nodes_of(holders(known));
}

const Report* Scene::report_of(const NodeName& keeper) const {
  const auto found = reports.find(keeper);
  const bool answers = found != reports.end() && !is_impostor(found->second, own().holding.known);
  return answers ? &found->second : nullptr;
}

Saves Scene::saves(const Override& order) const {
  const std::vector<const Roster*> heard = rosters_heard(order, reports);
  Saves all;
  for (const Roster* roster : heard) {
    for (const auto& [founder, last] : roster->past.saves) {
      if (last.revision >= all[founder].revision) all[founder] = last;
    }
  }
  if (order.seed == Seed::backup) return all;
  // Unlike a restore, this order need not hear most voters, so the others may have saved more.
  for (const Roster* roster : heard) {
    if (all.contains(roster->past.founder)) all[roster->past.founder].voters = 0;
  }
  return all;
}

void check(const Override& order, const Scene& scene) {
  if (order.seed != Seed::backup) return check_loss(scene);
  const Roster& known = scene.own().holding.known;
  check_origin(order, scene.origin, known);
  if (!scene.is_keeper && anyone_is(State::serving, scene.reports)) {
    fail("run this on one of the keepers: {}", fmt::join(nodes_of(known.seats), ", "));
  }
}

void check_silence(const Override& order, const Scene& scene, bool closes) {
  if (planted("order-asks-nobody")) return;
  const std::vector<NodeName> keepers = scene.keepers();
  std::vector<NodeName> silent = keepers;
  std::erase_if(silent, [&](const NodeName& node) { return scene.report_of(node) != nullptr; });
  const bool restores = order.seed == Seed::backup;
  if (silent.empty() || (restores && (closes || 2 * silent.size() < keepers.size()))) return;
  if (scene.own().state == State::idle && !scene.own().holding.copy) {
    fail(
        "this node has no copy of the records, and there is no answer from {}. If a keeper is "
        "left, run `adhex records accept-loss` there. In place of those that are gone for good, "
        "you may also start nodes of their names with empty folders",
        fmt::join(silent, ", "));
  }
  if (restores) {
    fail(
        "there is no answer from {}, where the records may still be served. If those are gone for "
        "good, run `adhex records accept-loss`, and then restore",
        fmt::join(silent, ", "));
  }
}

Launch launch_of(const Override& order, const Scene& scene, std::int64_t next_generation) {
  const Seat& self = scene.own().seat;
  Roster roster{{std::max(order.backup.position.generation, next_generation) + setback_leap},
                {self},
                order.backup.cluster_life,
                scene.own().holding.known.marks};
  if (roster.cluster_life.id == 0) {
    roster.cluster_life =
        life_to_continue(scene.origin, scene.reports, {self.life, order.seed == Seed::backup});
    roster.cluster_life.inherited |= order.seed == Seed::backup;
  }
  const auto extend = [&](const Roster& other) {
    if (kin_of(other.marks, roster.marks) == Kin::later) roster.marks = other.marks;
  };
  for (const auto& [node, report] : scene.reports) {
    extend(report.holding.copy.value_or(Roster{}));
    extend(report.holding.entered);
  }
  // If the backup is ahead of all that was heard, its line may be served where nobody was asked.
  if (scene.own().holding.known.seats.empty()) extend(order.backup);
  // The keepers may have noted it already.
  if (std::ranges::count(roster.marks, self.life) == 0) roster.marks.push_back(self.life);
  const Holding& own = scene.own().holding;
  Past& past = roster.past = own.known.past;  // With `replaced`, if an order is given again.
  past.hand_to(self.life, own.known.position);
  past.order = self.life;
  past.ordered_at = order.given_at;
  past.saves = scene.saves(order);
  for (const Roster* heard : rosters_heard(order, scene.reports)) {
    for (const auto& [founder, revision] : heard->past.receipts)
      past.receipts[founder] = std::max(past.receipts[founder], revision);
  }
  past.has_unsaved |= order.backup.past.has_unsaved || (own.copy && own.copy->past.has_unsaved);
  for (const Roster* source : {&order.backup, &own.known}) {
    if (!source->seats.empty() && source->marks.empty())
      past.saved_in.insert(roster.cluster_life.id);
  }
  past.saved_in.insert(order.backup.past.saved_in.begin(), order.backup.past.saved_in.end());
  for (const NodeName& node : scene.keepers()) {
    const Report* report = scene.report_of(node);
    const bool is_in_force = report == nullptr
                                 ? order.seed == Seed::backup && !planted("order-asks-nobody")
                                 : report->state != State::apart;
    if (is_in_force) past.replaced.insert(node);
  }
  past.replaced.erase(scene.self);  // An earlier order may have put it there too.
  for (const Seat& seat : own.known.seats) {
    if (past.replaced.contains(seat.node)) past.replaced_seats[seat.node] = seat;
  }
  return {std::move(roster), self.life, true};
}

}  // namespace adhex::etcd
