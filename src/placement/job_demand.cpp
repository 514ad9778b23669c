#include "placement/job_demand.hpp"

#include <algorithm>
#include <utility>

#include "fit/trust.hpp"
#include "model/equation.hpp"
#include "protocol/cost_model.hpp"
#include "protocol/work_meter.hpp"

namespace adhex::placement {

using control::Demand;
using control::Weight;

namespace {

/// A block that is its team's only one waits for other nodes just this often.
constexpr double stages_in_a_beat = 4;

/// Blocks at a wall have fewer ghosts, and some are a cell longer. Chasing such differences would
/// give ragged groups, whose surface costs more than the balance gains.
bool nearly_equal(const std::vector<model::BlockInfo>& blocks) {
  const auto [least, most] = std::ranges::minmax(blocks, {}, &model::BlockInfo::cells);
  return 4 * most.cells <= 5 * least.cells;
}

void price_exchanges(const Job& job, Demand& demand) {
  const model::Problem& problem = job.problem;
  const model::EquationInfo& equation = equation_of(problem).info();
  const double passes = job.kind == JobKind::forward ? 1 : cost::passes;
  const double in_a_beat = problem.blocks.size() > 1 ? passes * problem.rounds() : stages_in_a_beat;
  const double exchanges = in_a_beat * static_cast<double>(problem.beats.size());
  demand.exchange_seconds = cost::per_exchange * exchanges;
  demand.message_seconds = cost::per_message * exchanges;
  demand.ghost_seconds =
      cost::per_ghost_value * exchanges * static_cast<double>(equation.states.size());
  demand.ghost_depth = equation.radius * problem.round_steps;
}

/// A team runs every `teams`-th beat, and may sleep through the last turn.
Awake awake_in_teams(const Demand& demand, int teams) {
  const auto& [phases, shares] = demand.awake;
  Awake all{phases};
  if (shares.empty()) return all;
  const std::size_t beats = shares.size() / demand.blocks.size() / phases;
  const std::size_t turns = (beats + teams - 1) / std::max(teams, 1);
  for (int team = 0; team < teams; ++team) {
    for (std::size_t block = 0; block < demand.blocks.size(); ++block) {
      for (std::size_t beat = team; beat < turns * teams; beat += teams) {
        for (int phase = 0; phase < phases; ++phase) {
          all.shares.push_back(beat < beats ? shares[(block * beats + beat) * phases + phase] : 0);
        }
      }
    }
  }
  return all;
}

}  // namespace

double evaluations(const Job& job) {
  if (job.kind == JobKind::fit) {
    const double search = 1.2 * job.fit.iterations + 1;
    return search * (1 + job.fit.members) + fit::probes_after(job.fit.iterations);
  }
  return job.kind == JobKind::verify ? 4 : 1 + static_cast<double>(job.samples.list.size());
}

Demand demand_of(const Job& job, Awake guess, std::optional<Awake> measured) {
  const model::Problem& problem = job.problem;
  Demand demand{.block_shape = problem.partition().box(0).shape(),
                .awake = std::move(guess),
                .segments = preferred_segments(job),
                .terms = plan_terms(job)};
  if (measured) demand.replaced_guess = std::exchange(demand.awake, std::move(*measured));
  count_work(problem.blocks.size() * std::chrono::microseconds(5));
  for (const model::Beat& beat : problem.beats) {
    count_work(std::chrono::nanoseconds(1000 * beat.stimuli.size() + 50 * beat.receivers.size()));
  }
  demand.lasting = lasting_bytes(job);
  const std::vector<Footprint> prints = footprints(job);
  demand.blocks = block_weights(job, prints);
  const Weight total = demand.total();
  for (const model::BlockInfo& block : problem.blocks) {
    const std::size_t place = demand.corners.size();
    const double share = demand.awake.mean(place, problem.blocks.size());
    demand.core_seconds += demand.blocks[place].seconds * share * evaluations(job);
    demand.corners.push_back(problem.partition().box(block.id).lo);
  }
  if (job.resources.save_every != 0) {
    demand.disk_per_checkpoint =
        static_cast<std::uint64_t>(static_cast<double>(total.per_slot) * checkpoint_share(job));
    for (const Footprint& print : prints) demand.disk_of_saves += print.disk_of_saves;
  }
  if (nearly_equal(problem.blocks)) {
    const double mean = total.seconds / static_cast<double>(demand.blocks.size());
    for (Weight& block : demand.blocks) block.seconds = mean;
  }
  price_exchanges(job, demand);
  // Only the first team writes frames, and a fit does so only in its last evaluation.
  const bool films = job.kind != JobKind::fit && problem.frame_count() > 0;
  if (job.kind != JobKind::verify && !films) demand.beats = static_cast<int>(problem.beats.size());
  return demand;
}

/// The copies lie in a row along the longest axis, where bisection cuts first, and do not touch.
Demand with_teams(const Demand& demand, int teams) {
  Index extent{};
  for (const Index& corner : demand.corners) {
    for (int axis = 0; axis < 3; ++axis) {
      extent[axis] = std::max(extent[axis], corner[axis] + demand.block_shape[axis]);
    }
  }
  const auto axis = std::ranges::max_element(extent) - extent.begin();
  const double part = 1.0 * demand.turns(std::max(teams, 1)) / demand.beats;
  const std::size_t cost = 500 + 50 * demand.blocks.size() + 3 * demand.awake.shares.size();
  count_work(std::chrono::nanoseconds(std::max(teams, 1) * cost));
  Demand all = demand;
  all.blocks.clear();
  all.corners.clear();
  all.beats = 1;
  all.awake = awake_in_teams(demand, teams);
  all.exchange_seconds *= part;
  all.message_seconds *= part;
  all.ghost_seconds *= part;
  for (int team = 0; team < teams; ++team) {
    for (std::size_t block = 0; block < demand.blocks.size(); ++block) {
      all.blocks.emplace_back(demand.blocks[block]).seconds *= part;
      all.corners.emplace_back(demand.corners[block])[axis] += 2 * team * extent[axis];
    }
  }
  return all;
}

/// The cache first gets what coded checkpoints leave of their slots.
std::uint64_t room_for_ghosts(const Demand& demand, const Weight& blocks) {
  constexpr double bytes_per_ghost_and_round = 2.5;
  constexpr double left_of_slots = 0.6;
  if (demand.awake.shares.empty()) return 0;
  double padded = 1;
  for (const int side : demand.block_shape)
    padded *= side > 1 ? 1 + 2.0 * demand.ghost_depth / side : 1;
  const int rounds = demand.segments.rounds;
  const double wanted = bytes_per_ghost_and_round * (padded - 1) * blocks.cells * rounds;
  const double left = left_of_slots * blocks.per_slot * demand.segments.count(0, rounds);
  return static_cast<std::uint64_t>(std::max(wanted - left, 0.0));
}

}  // namespace adhex::placement
