#include "placement/live_job.hpp"

#include <algorithm>
#include <set>
#include <span>
#include <utility>

#include "placement/planner.hpp"
#include "protocol/work_meter.hpp"

namespace adhex::placement {

void LiveJob::age(Duration now) {
  const double passed = adhex::seconds(now - std::exchange(aged, now));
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
  const double slower = slowdown(demand, weights_of(demand, run.placement), run.shares);
  return slower * demand.core_seconds / std::clamp<double>(threads, 1, blocks);
}

bool LiveJob::avoids(const NodeName& node) const {
  return std::ranges::count(std::span(run.avoided).subspan(needs_avoided), node) > 0;
}

std::vector<ItemId> LiveJob::saved_items() const {
  std::vector<ItemId> items = progress ? progress->manifest.items : std::vector<ItemId>();
  if (held) items.insert(items.end(), held->manifest.items.begin(), held->manifest.items.end());
  for (const std::optional<Progress>* save : {&progress, &held}) {
    if (!save->has_value()) continue;
    for (const SavedBeats& beats : (*save)->left_over)
      items.insert(items.end(), beats.manifest.items.begin(), beats.manifest.items.end());
  }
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

void count_walk(const LiveJobs& live_jobs, int times) {
  count_work(std::chrono::nanoseconds(100 * live_jobs.size() * times));
}

}  // namespace adhex::placement
