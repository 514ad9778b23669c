// The unfinished jobs of an earlier leader, which may be of an earlier release. See
// protocol/upgrade.hpp.
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/sizes.hpp"
#include "protocol/upgrade.hpp"
#include "queues/job_table.hpp"
#include "saves/before_trust.hpp"
#include "saves/save_tracker.hpp"

namespace adhex::queues {

namespace keys = control::keys;

namespace {

const char* const cause = "adhex was upgraded";

}  // namespace

void JobTable::adopt(JobId id, bool may_recall) {
  placement::LiveJob& live = live_.at(id);
  const bool outdated = is_outdated(live.job);
  if (outdated && live.progress) drop_evaluation(live);
  bool awaits_iteration = false;
  try {
    validate_numbers(live.job);
    awaits_iteration = may_recall && live.run.is_set_back() && !live.progress &&
                       !kept_.at(id).archive && !kept_.at(id).archive_news.has.empty();
    if (outdated) upgrade(live);
  } catch (const Failure& failure) {
    if (!awaits_iteration) drop(id, JobState::refused, failure.what());
  }
}

void JobTable::note_setback(JobId id) {
  if (!setback_) return;
  placement::LiveJob& live = live_.at(id);
  live.run.skipped = std::max(live.run.skipped, forgotten_.skipped(live.id));
  if (live.run.active) {
    end_epoch(live, {"the records were set back", live.standing});
  } else {
    recorder_.change({{run_record(live)}});
  }
}

/// This is recorded before the new job is, so no leader finds that beside the old arithmetic.
void JobTable::drop_evaluation(placement::LiveJob& live) {
  check_items(live.id);
  live.progress = saves::before_trust(saves::before_evaluation(*live.progress));
  if (live.job.kind == JobKind::verify)  // It would compare runs of two releases.
    live.progress = Progress{live.progress->epoch, live.progress->save};
  if (live.run.shown) live.run.shown.emplace();
  control::Change change{{run_record(live)}};
  release_held(live, change);
  release_shown(live, change);
  seal(live);
  live.saves.record(control::to_record(keys::of(keys::progress, live.id), *live.progress), change);
  recorder_.change(std::move(change));
}

void JobTable::upgrade(placement::LiveJob& live) {
  control::SpecRecord spec{upgraded(live.job)};
  spec.demand = placement::demand_of(spec.job);
  const std::uint64_t largest =
      std::ranges::max(spec.demand.blocks, {}, &control::Weight::least).least();
  if (largest > spec.job.resources.memory_per_node.value_or(largest)) {
    refuse("in this release a block needs {}; raise memory_per_node, and submit the job again",
           format_bytes(largest));
  }
  spdlog::info("job {} goes on with numerics {}", live.id, spec.job.numerics);
  if (live.run.active) end_epoch(live, {.cause = cause, .standing = live.standing});
  live.run.upgraded_after = live.run.epoch;
  recorder_.change({{control::to_record(keys::of(keys::spec, live.id), spec), run_record(live)}});
  specify(live, std::move(spec));
}

}  // namespace adhex::queues
