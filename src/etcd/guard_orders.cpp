// The guard's part in an operator's order. obedience.hpp decides the steps.
#include "etcd/guard.hpp"

namespace adhex::etcd {

std::optional<Failure> Guard::obey(Override order, Obeyed obeyed) {
  if (obedience_) return Failure(FailureKind::other, "this node is still obeying an earlier order");
  try {
    check(order, {host_.name(), settings_.origin, survey_.reports(), is_keeper()});
  } catch (const Failure& refusal) {
    return refusal;
  }
  survey_.introduce(order.backup);
  obedience_.emplace(std::move(order));
  obedience_->ask_too(survey_.askers());
  obeyed_ = std::move(obeyed);
  survey_.forget();
  tick_after({}, {});
  check_invariants();
  return std::nullopt;
}

void Guard::advance_order(Duration period) {
  const Reports reports = survey_.reports();
  const Scene scene{host_.name(), settings_.origin, reports, is_keeper(),
                    unaware_keepers(life_.launch.roster, reports, view_, settings_.origin)};
  try {
    switch (obedience_->advance(scene, survey_.silent_for(Obedience::patience), period)) {
      case Obedience::Step::wait:
        return;
      case Obedience::Step::close:
        return close_generation();
      case Obedience::Step::end_members:
        return end_members(reports);
      case Obedience::Step::be_awaited:
        return be_awaited(scene);
      case Obedience::Step::found:
        return enter(
            launch_of(obedience_->order(), scene, next_generation(survey_.reports_of_all_lines())),
            obedience_->order().seed);
      case Obedience::Step::conclude:
        return conclude_order({});
    }
  } catch (const Failure& refusal) {
    conclude_order(refusal);
  }
}

void Guard::close_generation() {
  if (life_.state != State::serving) return obedience_->closed(false);
  replica_.close_generation(lifetime_.bind([this](bool worked) { obedience_->closed(worked); }));
}

void Guard::end_members(const Reports& reports) {
  for (const auto& [node, report] : reports) {
    if (!report.runs_a_member()) continue;
    node == host_.name() ? end_life("the operator has ordered a new generation")
                         : survey_.tell_to_end(report.seat);
  }
}

void Guard::be_awaited(const Scene& scene) {
  Roster roster = holding_.known;
  roster.position = {next_generation(scene.reports)};
  roster.seats = {scene.own().seat};
  roster.marks.push_back(roster.past.founder = life_.id);
  roster.past.saves = scene.saves(obedience_->order());
  for (const NodeName& node : scene.keepers()) {
    if (node != host_.name()) survey_.tell_to_await(node, roster);
  }
}

/// A restart waits for the seats of a later `entered`, so this may only add to those.
void Guard::await_order(Roster roster) {
  const Roster& entered = holding_.entered;
  if (life_.state != State::idle || life_.busy || roster.seats.empty() ||
      !is_later(roster, holding_.known))
    return;
  if (entered.notes_order_of(roster.seats.front().life) && !are_rivals(entered, holding_.known))
    return;
  if (is_later(entered, holding_.known) && !are_rivals(entered, holding_.known)) {
    roster.seats.insert(roster.seats.end(), entered.seats.begin(), entered.seats.end());
    roster.position = std::max(roster.position, entered.position);
  }
  life_.id = mix(life_.id) | 1;  // A restart that seated the old life would overwrite the note.
  survey_.introduce(roster);
  replica_.await(roster, in_this_life([this, roster](bool worked) {
                   if (worked) holding_.entered = roster;
                 }));
}

/// The last question shows no order, so the others need not wait for it to lapse.
void Guard::conclude_order(std::optional<Failure> failure) {
  survey_.ask(std::exchange(obedience_, std::nullopt)->asked(), {});
  if (const Obeyed obeyed = std::exchange(obeyed_, {})) obeyed(std::move(failure));
}

}  // namespace adhex::etcd
