// A job that goes back for a missing piece frees nothing of the save that it leaves.
#include "queues/job_table.hpp"
#include "saves/checkpoint_plan.hpp"

namespace adhex::queues {

using placement::LiveJob;

/// A save that is held already is further on than the one that `next` leaves. Holding is a change
/// of its own, ahead of `change`, since two saves may not fit one transaction.
void JobTable::hold_or_release(LiveJob& live, const Progress& next, control::Change& change) {
  if (live.held) {
    if (saves::comes_before(live.held->position, next.position)) release_held(live, change);
  } else if (next.holds_last && live.progress) {
    live.held = live.progress;
    recorder_.change(
        {{control::to_record(control::keys::of(control::keys::reserve, live.id), *live.held)}});
  }
}

void JobTable::release_held(LiveJob& live, control::Change& change) {
  if (live.held) change.erases.push_back(control::keys::of(control::keys::reserve, live.id));
  live.held.reset();
}

void JobTable::return_to_held(LiveJob& live) {
  ADHEX_CHECK(!live.run.active);
  Progress save = live.held.value();
  save.recoveries = std::move(live.progress.value().recoveries);
  live.run.waited_for_holders.reset();
  control::Change change{{run_record(live)}};
  release_held(live, change);
  live.saves.record(control::to_record(control::keys::of(control::keys::progress, live.id), save),
                    change);
  live.standing.position = save.position;
  live.progress = std::move(save);
  recorder_.change(std::move(change));
  publisher_.tell(notice(live.id));
}

void JobTable::wait_for_holders(LiveJob& live) {
  if (live.run.waited_for_holders) return;
  live.age(host_.now());
  live.run.waited_for_holders = 0;
  recorder_.change({{run_record(live)}});
}

}  // namespace adhex::queues
