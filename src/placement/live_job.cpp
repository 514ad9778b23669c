#include "placement/live_job.hpp"

#include <algorithm>
#include <set>
#include <span>
#include <utility>

#include "base/planted.hpp"
#include "placement/planner.hpp"
#include "protocol/work_meter.hpp"
#include "saves/save_tracker.hpp"

namespace adhex::placement {

control::TurnRecord Turn::to_record(Duration now) const {
  return {now - began.value_or(now), waited, passed, is_later, was_given, given_to};
}

Turn Turn::from_record(const control::TurnRecord& record, Duration now) {
  return {.began = now - record.lasted,
          .passed = record.passed,
          .waited = record.waited,
          .is_later = record.is_later,
          .was_given = record.was_given,
          .given_to = record.given_to};
}

LiveJob::State LiveJob::state() const {
  if (!run.active) return run.epoch == 0 ? State::queued : State::between_epochs;
  if (outcome_) return State::finishing;
  return paused_ ? State::paused : State::running;
}

void LiveJob::check() const {
  ADHEX_CHECK(!paused_ || state() == State::paused);
  ADHEX_CHECK(!outcome_ || state() == State::finishing);
  ADHEX_CHECK(!run.active || (!waiting.reason && waiting.want == Waiting::Want::nothing));
  ADHEX_CHECK(!move.is_asked() || state() != State::queued);
  ADHEX_CHECK(move.is_asked() || !move.destination);
  ADHEX_CHECK(waiting.needs_avoided <= run.avoided.size());
}

void LiveJob::begin_epoch(Placement placement, std::vector<Share> shares, Duration now) {
  ADHEX_CHECK(state() == State::queued || state() == State::between_epochs);
  ADHEX_CHECK(!placement.nodes.empty() && shares.size() == placement.nodes.size());
  ADHEX_CHECK(placement.node_of_block.size() % demand.blocks.size() == 0);
  ADHEX_CHECK(!archiving.holds_job);
  run.epoch = run.last_used() + 1;
  run.active = true;
  run.placement = std::move(placement);
  run.shares = std::move(shares);
  standing.busy.clear();
  standing.cannot_save = standing.lacks_room = false;
  saved_at = now;
  contact = Contact(now);
  move = {};
  waiting = {.needs_avoided = waiting.needs_avoided, .cramped = waiting.cramped};
  check();
}

void LiveJob::pause(const Outcome& shown) {
  ADHEX_CHECK(state() == State::running || state() == State::paused);
  paused_ = shown;
}

void LiveJob::resume() { paused_.reset(); }

void LiveJob::conclude(Outcome outcome) {
  ADHEX_CHECK(state() == State::running || planted("missing-epoch-check"));
  outcome_ = std::move(outcome);
}

void LiveJob::end_epoch(Interruption interruption) {
  constexpr std::size_t most_interruptions = 100;
  ADHEX_CHECK(run.active || planted("missing-epoch-check"));
  run.active = false;
  paused_.reset();
  outcome_.reset();
  if (run.interruptions.size() == most_interruptions) run.interruptions.pop_back();
  interruption.epoch = run.epoch;
  run.interruptions.push_back(std::move(interruption));
  check();
}

/// A job that gets less than a thread is held up, unless it waits for its caller or for a piece.
/// Some of that time counts as its own all the same, or one that hangs would stay small for ever.
void LiveJob::age(Duration now) {
  constexpr double least_own = 0.1;
  const double passed = adhex::seconds(now - std::exchange(aged, now));
  double threads = paused_ || standing.lack != Lack::none ? 1 : 0;
  const std::size_t measured = run.active ? std::min(standing.busy.size(), run.shares.size()) : 0;
  for (std::size_t node = 0; node < measured; ++node)
    threads += 1.0 * standing.busy[node] * run.shares[node].threads;
  if (run.seconds) own_seconds += passed * std::clamp(threads, least_own, 1.0);
  if (run.seconds) *run.seconds += passed;
  if (run.waited_for_holders) *run.waited_for_holders += passed;
  for (Interruption& interruption : run.interruptions) interruption.seconds_ago += passed;
}

double LiveJob::seconds_left() const {
  const double done = standing.fraction_done;
  if (run.seconds && done > 0.01) return std::max(*run.seconds * (1 - done) / done, 0.0);
  double threads = 0;
  for (const Share& share : run.shares) threads += share.threads;
  const std::size_t blocks = std::max(demand.blocks.size(), run.placement.node_of_block.size());
  const double slower = demand.planner().slowdown(run.placement.node_of_block, run.shares);
  return slower * demand.core_seconds / std::clamp<double>(threads, 1, blocks);
}

/// Twice as long as the work took that it would throw away.
Duration LiveJob::patience(Duration now) const {
  return std::max<Duration>(10s, 2 * (now - saved_at));
}

bool LiveJob::avoids(const NodeName& node) const {
  return std::ranges::count(std::span(run.avoided).subspan(waiting.needs_avoided), node) > 0;
}

std::vector<ItemId> LiveJob::saved_items() const {
  std::vector<ItemId> items = progress ? saves::needs_of(*progress) : std::vector<ItemId>();
  if (held) std::ranges::move(saves::needs_of(*held), std::back_inserter(items));
  count_work(std::chrono::nanoseconds(100 * items.size()));
  if (!run.shown && archiving.items.empty()) return items;
  std::set<ItemId> named(items.begin(), items.end());
  const auto is_new = [&](const ItemId& item) { return named.insert(item).second; };
  if (run.shown) std::ranges::copy_if(run.shown->items, std::back_inserter(items), is_new);
  std::ranges::copy_if(archiving.items, std::back_inserter(items), is_new);
  return items;
}

const Progress* LiveJob::furthest_save() const {
  if (held) return &*held;
  return progress ? &*progress : nullptr;
}

const Progress* LiveJob::shown_save_beyond(const Position& position) const {
  const bool is_beyond = shown_save && saves::comes_before(position, shown_save->position);
  return is_beyond && run.shown && run.shown->items == saves::needs_of(*shown_save) ? &*shown_save
                                                                                    : nullptr;
}

std::optional<Position> LiveJob::saved_position() const {
  if (run.shown) return run.shown->position;
  const Progress* save = furthest_save();
  return save == nullptr ? std::nullopt : std::optional(save->position);
}

std::optional<Outcome> LiveJob::preview() const {
  if (!progress || progress->preview.empty() || progress->history.empty()) return std::nullopt;
  std::vector<std::string> items;
  for (const Output& output : progress->preview) items.push_back(output.item);
  return Outcome{.loss = progress->history.back().loss,
                 .misfit = progress->history.back().evaluated.misfit,
                 .manifest = progress->manifest.only(items),
                 .outputs = progress->preview,
                 .recoveries = progress->recoveries,
                 .history = progress->history};
}

Circumstances band_of(const LiveJob& live) {
  Circumstances past = saves::circumstances_of(live.progress, false);
  return {.runs_densely = past.runs_densely, .band = std::move(past.band)};
}

void count_walk(const LiveJobs& live_jobs, int times) {
  count_work(std::chrono::nanoseconds(100 * live_jobs.size() * times));
}

}  // namespace adhex::placement
