#include "protocol/recomputation.hpp"

#include <algorithm>
#include <map>

#include "protocol/cost_model.hpp"

namespace adhex {
namespace {

/// The share of some blocks' cells that is awake, in the beat that has most.
struct AwakeShare {
  double peak = 0;
  double mean = 0;
};

/// The blocks are one team's, and each comes with its share of the node's cells.
AwakeShare awake_share(const Awake& awake, std::size_t beats,
                       const std::map<std::size_t, double>& blocks) {
  AwakeShare most;
  for (std::size_t beat = 0; beat < beats; ++beat) {
    double sum = 0;
    for (int phase = 0; phase < awake.phases; ++phase) {
      double now = 0;
      for (const auto& [block, weight] : blocks)
        now += weight * awake.shares[(block * beats + beat) * awake.phases + phase] / 255;
      most.peak = std::max(most.peak, now);
      sum += now;
    }
    most.mean = std::max(most.mean, sum / awake.phases);
  }
  return most;
}

/// How often a round is advanced in reverse without being taped. Nothing, if no schedule fits.
std::optional<double> repeats(const schedule::Segments& preferred, int save_every,
                              std::vector<schedule::Budget> budgets) {
  const auto shape =
      schedule::choose_shape({preferred, save_every, preferred.rounds, std::move(budgets)});
  if (!shape) return std::nullopt;
  const int count = shape->segments.count(0, preferred.rounds);
  const std::uint64_t again = schedule::advanced_segments(count, shape->slots) - (count - 1);
  return static_cast<double>(again) / count;
}

}  // namespace

/// `memory_per_node` also covers the process itself, with its buffers, and the copy that each
/// thread makes while it encodes a save. They get at most a half and a third of what is spare,
/// so that a small limit still leaves room for checkpoints.
schedule::Budget budget_of(const Job& job, const Footprint& needs, std::uint64_t memory,
                           std::uint64_t at_once) {
  if (const auto& limit = job.resources.memory_per_node; limit && *limit >= needs.least()) {
    const std::uint64_t copies = needs.save * at_once;
    const std::uint64_t spare = *limit - needs.least();
    memory =
        std::min(memory, *limit - std::min(process_bytes, spare / 2) - std::min(copies, spare / 3));
  }
  return {memory - std::min(memory, needs.fixed), needs.per_slot, needs.per_taped_round};
}

/// A verification also runs densely. Teams drift apart, so their peaks may fall together.
schedule::Savings savings_of(const Job& job, const Awake& awake, std::span<const Footprint> prints,
                             std::span<const std::size_t> blocks) {
  constexpr double margin = 0.05;
  constexpr double coded_share = 0.45;
  if (!job.problem.sleeps || job.kind == JobKind::verify) return {};
  schedule::Savings savings{.checkpoint = checkpoint_share(job)};
  if (awake.shares.empty()) return savings;
  Footprint all;
  for (const std::size_t block : blocks) all += prints[block % prints.size()];
  if (all.per_taped_round == 0) return {};
  std::map<std::size_t, std::map<std::size_t, double>> teams;
  for (const std::size_t block : blocks) {
    teams[block / prints.size()][block % prints.size()] =
        static_cast<double>(prints[block % prints.size()].per_taped_round) /
        static_cast<double>(all.per_taped_round);
  }
  AwakeShare share{margin, margin};
  for (const auto& [team, of_team] : teams) {
    const AwakeShare more = awake_share(awake, job.problem.beats.size(), of_team);
    share = {share.peak + more.peak, share.mean + more.mean};
  }
  savings.tape = std::min(share.peak, 1.0);
  savings.checkpoint = std::min(savings.checkpoint, coded_share * share.mean);
  if (save_every_rounds(job) % schedule::fold_rounds == 0) savings.lent = all.between_folds;
  return savings;
}

double slowdown(const schedule::Segments& preferred, int save_every,
                std::vector<schedule::Budget> budgets) {
  double again = repeats(preferred, save_every, budgets).value_or(0);
  if (again > 0 &&
      std::ranges::any_of(budgets, &schedule::Savings::any, &schedule::Budget::savings)) {
    for (schedule::Budget& budget : budgets) budget = budget.with_savings();
    const double hopeful = repeats(preferred, save_every, std::move(budgets)).value_or(again);
    if (hopeful <= 1 - least_slots_for_a_segment) again = std::min(again, hopeful);
  }
  return 1 + again / cost::gradient_in_forward_passes;
}

}  // namespace adhex
