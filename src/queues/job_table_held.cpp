// A job that goes back behind its last save. After a missing piece it frees nothing of the save
// that it leaves. After a failed check it must never return there.
#include "queues/job_table.hpp"
#include "saves/checkpoint_plan.hpp"
#include "saves/save_tracker.hpp"
#include "sweep/item.hpp"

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

/// A save that is shown in place of the last keeps a fit's state safe, so it loses only its passes.
void JobTable::give_up_pass(LiveJob& live, control::Change& change) {
  if (!live.progress) return;
  std::optional<control::ShownSave>& shown = live.run.shown;
  if (live.held) shown.emplace();
  release_held(live, change);
  release_shown(live, change);
  if (shown && shown->position) {
    shown->position = {shown->position->evaluation, shown->position->beat};
    std::erase_if(shown->items,
                  [](const ItemId& item) { return sweep::Item::named(item.name).is_of_sweep(); });
  }
  live.progress = saves::before_beat(std::move(*live.progress));
  live.saves.record(
      control::to_record(control::keys::of(control::keys::progress, live.id), *live.progress),
      change);
}

void JobTable::release_held(LiveJob& live, control::Change& change) {
  if (live.held) change.erases.push_back(control::keys::of(control::keys::reserve, live.id));
  live.held.reset();
}

void JobTable::release_shown(LiveJob& live, control::Change& change) {
  if (std::exchange(live.is_shown_save_recorded, false))
    change.erases.push_back(control::keys::of(control::keys::shown, live.id));
  live.shown_save.reset();
}

void JobTable::record_shown_save(LiveJob& live) {
  if (!live.shown_save || std::exchange(live.is_shown_save_recorded, true)) return;
  recorder_.change(
      {{control::to_record(control::keys::of(control::keys::shown, live.id), *live.shown_save)}});
}

void JobTable::return_to(LiveJob& live, Progress save) {
  ADHEX_CHECK(!live.run.active);
  check_items(live.id);
  save.recoveries = std::move(live.progress.value().recoveries);
  live.run.waited_for_holders.reset();
  control::Change change{{run_record(live)}};
  if (!saves::comes_before(save.position, live.held.value().position)) release_held(live, change);
  live.saves.record(control::to_record(control::keys::of(control::keys::progress, live.id), save),
                    change);
  live.standing.position = save.position;
  live.progress = std::move(save);
  seal(live);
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
