#include "placement/live_job.hpp"

#include <algorithm>
#include <utility>

#include "placement/planner.hpp"

namespace adhex::placement {

void LiveJob::age(Duration now) {
  const double passed = adhex::seconds(now - std::exchange(aged, now));
  if (run.seconds) *run.seconds += passed;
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

}  // namespace adhex::placement
