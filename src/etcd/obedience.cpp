#include "etcd/obedience.hpp"

#include <fmt/ranges.h>

#include "base/planted.hpp"
#include "etcd/lines.hpp"

namespace adhex::etcd {
namespace {

using State = Report::State;

/// For the other nodes to end their members and read them. Large records take a while.
constexpr Duration ending_limit = std::chrono::seconds(60);

/// Whether all who answer have heard of this node's line, so that they obey no earlier one.
bool is_announced(const Scene& scene) {
  return std::ranges::all_of(scene.reports, [&](const auto& one) {
    const Report& report = one.second;
    return report.state == State::apart || report.state == State::opening ||
           kin_of(report.holding.known.marks, scene.own().holding.known.marks) != Kin::earlier;
  });
}

/// Whether the keepers have noted this order, or have had their time. The note makes a restart wait
/// for this node. Without it they may restart, which undoes the order or forks the records.
bool is_awaited(const Scene& scene, Duration waited) {
  const std::vector<NodeName> keepers = scene.keepers();
  const bool is_one = std::ranges::count(keepers, scene.self) > 0;
  return waited >= (is_one ? 2 * Obedience::patience : ending_limit) ||
         std::ranges::none_of(keepers, [&](const NodeName& node) {
           const auto found = scene.reports.find(node);
           return node != scene.self && found != scene.reports.end() &&
                  found->second.state != State::apart &&
                  !found->second.holding.entered.notes_order_of(scene.own().seat.life);
         });
}

/// Refuses the order if too few keepers answer for its note to outlast the bad disks that they
/// bear.
void check_witnesses(const Scene& scene) {
  std::vector<NodeName> silent = scene.keepers();
  std::erase(silent, scene.self);
  const std::size_t witnesses = std::erase_if(silent, [&](const NodeName& node) {
    const Report* report = scene.report_of(node);
    return report != nullptr && report->state != State::apart;
  });
  if (witnesses >= bad_disks_survived(scene.own().holding.known)) return;
  fail(
      "nothing was replaced, since there is no answer from {} any more. The records restart once "
      "their keepers are back",
      fmt::join(silent, ", "));
}

}  // namespace

Obedience::Step Obedience::advance(const Scene& scene, const std::set<NodeName>& silent,
                                   Duration period) {
  waited_ += period;
  if (phase_ == Phase::closing) return Step::wait;
  if (phase_ == Phase::founding) return confirm(scene);
  const bool all_heard = has_heard_all(scene, silent) || planted("order-asks-nobody");
  if (!is_alone(scene) || !all_heard) return Step::wait;
  return phase_ == Phase::asking ? ask(scene) : end(scene);
}

void Obedience::closed(bool worked) {
  is_closed_ = worked;
  begin(Phase::ending);
}

void Obedience::begin(Phase phase) {
  phase_ = phase;
  waited_ = {};
}

/// A node that was silent before the order is given its time too.
bool Obedience::has_heard_all(const Scene& scene, const std::set<NodeName>& silent) {
  asked_.insert(scene.origin.nodes.begin(), scene.origin.nodes.end());
  for (const Seat& seat : scene.own().holding.known.seats) asked_.insert(seat.node);
  for (const Seat& seat : order_.backup.seats) asked_.insert(seat.node);
  for (const auto& [node, report] : scene.reports) {
    for (const auto& [giver, id] : report.orders) asked_.insert(giver);
    const Roster& entered = report.holding.entered;
    if (!is_later(entered, scene.own().holding.known)) continue;
    for (const Seat& seat : entered.seats) asked_.insert(seat.node);
  }
  const bool may_pass_over = phase_ != Phase::asking || waited_ >= patience;
  return std::ranges::all_of(asked_, [&](const NodeName& node) {
    return scene.reports.contains(node) || (may_pass_over && silent.contains(node));
  });
}

/// An order that another node only passes on may have ended a moment ago, so it is waited out. One
/// that has closed the records outwaits those that have not, which may yet be refused.
bool Obedience::is_alone(const Scene& scene) const {
  bool alone = true;
  for (const auto& [node, report] : scene.reports) {
    for (const auto& [giver, id] : report.orders) {
      if (giver == scene.self) continue;
      alone = false;
      const bool yields = giver == node && id < order_.id;
      const bool is_over = has_closed() ? waited_ > (yields ? 3 * patience : ending_limit)
                                        : yields || waited_ > 2 * patience;
      if (is_over) fail("another order is under way on {}", giver);
    }
  }
  return alone;
}

Obedience::Step Obedience::ask(const Scene& scene) {
  check(order_, scene);
  check_silence(order_, scene, scene.own().state == State::serving);
  if (!order_.is_wanted()) fail("the order's command has ended");
  replaced_ = scene.own().holding.known;
  begin(Phase::closing);
  return Step::close;
}

Obedience::Step Obedience::end(const Scene& scene) {
  const Roster& known = scene.own().holding.known;
  // A second vote adds a mark, and may have been under way.
  if (!known.marks.empty() && known.marks.back() == replaced_.growth() &&
      known.past.founder == replaced_.past.founder)
    replaced_ = known;
  if (known.marks != replaced_.marks || known.position.generation != replaced_.position.generation)
    fail("the records have been restarted meanwhile");
  for (const auto& [node, report] : scene.reports) {
    if (report.state == State::idle || report.state == State::apart) continue;
    // Nobody needs the others' copies, and their members can acknowledge nothing.
    const bool is_slow = waited_ > patience;
    const bool is_harmless =
        order_.seed == Seed::backup && node != scene.self &&
        (report.state == State::opening ? is_closed_ || is_slow : is_closed_ && is_slow);
    if (is_harmless) continue;
    if (node != scene.self && waited_ > ending_limit)
      fail("{} has not read its copy of the records yet: try again, or stop that node", node);
    return Step::end_members;
  }
  // To refuse now would leave the closed records waiting for any keeper that is off.
  if (!is_closed_) {
    check(order_, scene);
    check_silence(order_, scene, false);
  }
  if (!is_awaited(scene, waited_)) return Step::be_awaited;
  if (is_closed_) check_witnesses(scene);
  begin(Phase::founding);
  return Step::found;
}

/// Keepers whose disks lack the new line would restart the old records if this disk were lost. One
/// that is still reading its copy writes only after that.
Obedience::Step Obedience::confirm(const Scene& scene) const {
  if (!scene.is_keeper || (!is_announced(scene) && waited_ <= ending_limit)) return Step::wait;
  if (scene.unaware.empty()) return Step::conclude;
  const auto is_reading = [&](const NodeName& node) {
    return scene.reports.contains(node) && scene.reports.at(node).state == State::opening;
  };
  if (waited_ <= (std::ranges::any_of(scene.unaware, is_reading) ? ending_limit : 3 * patience))
    return Step::wait;
  fail(
      "the records are replaced only on {}, since there is no answer from {} any more, or none "
      "from their disks. That is undone if its disk is lost before they are back, and `adhex "
      "status` warns until then",
      scene.self, fmt::join(scene.unaware, ", "));
}

}  // namespace adhex::etcd
