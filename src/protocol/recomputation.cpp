#include "protocol/recomputation.hpp"

#include <algorithm>

#include "protocol/cost_model.hpp"

namespace adhex {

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

double slowdown(const schedule::Segments& preferred, int save_every,
                std::vector<schedule::Budget> budgets) {
  const auto shape =
      schedule::choose_shape({preferred, save_every, preferred.rounds, std::move(budgets)});
  if (!shape) return 1;
  const int count = shape->segments.count(0, preferred.rounds);
  const std::uint64_t again = schedule::advanced_segments(count, shape->slots) - (count - 1);
  return 1 + static_cast<double>(again) / count / cost::gradient_in_forward_passes;
}

}  // namespace adhex
