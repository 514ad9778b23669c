// Chooses a job's nodes and deals its blocks to them, so that the slowest node is done soonest.
//
// A greedy deal that ignores geometry finds how much each node should take. Bisection then deals
// the same amounts again, in compact groups. That is quick, and knows nothing of phases or of
// measured paces: search.hpp improves on the plan that a job is about to get.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "placement/job_demand.hpp"
#include "placement/loads.hpp"

namespace adhex::placement {

struct Plan {
  Placement placement;
  std::vector<control::Weight> weights;  ///< For each of the placement's nodes.
  std::vector<Candidate> nodes;          ///< The same.
  double seconds = 0;                    ///< For one evaluation with ample memory: see Loads.
};

enum class Spread : std::uint8_t {
  useful,  ///< The fewest nodes that are about as quick as all, and as lightly loaded.
  all,     ///< Every node, where there are that many blocks.
};

/// Nothing if the blocks don't fit the candidates' memory. Of equal candidates it prefers the
/// earlier. Blocks stay where `previous` has them, unless their node is gone or would lag.
std::optional<Plan> make_plan(const control::Demand& demand, std::vector<Candidate> candidates,
                              const Placement& previous, Spread spread);

/// After a fault. Every block stays whose node is still a candidate, and the others go to as many
/// nodes as will have them done soonest. Nothing if they don't fit.
std::optional<Plan> mend_plan(const control::Demand& demand, std::vector<Candidate> candidates,
                              const Placement& previous);

std::vector<control::Weight> weights_of(const control::Demand& demand, const Placement& placement);

/// Nothing if one of its nodes is no candidate, or lacks the memory.
std::optional<Plan> plan_as(const control::Demand& demand, const std::vector<Candidate>& candidates,
                            const Placement& placement);
/// The time for one evaluation; infinite if there is no such plan.
double seconds_of(const control::Demand& demand, const std::vector<Candidate>& candidates,
                  const Placement& placement);

}  // namespace adhex::placement
