#include "recovery/standbys.hpp"

#include <algorithm>
#include <set>

#include "base/codec.hpp"
#include "placement/search.hpp"
#include "protocol/orders.hpp"
#include "protocol/work_meter.hpp"

namespace adhex::recovery {

using placement::LiveJob;
using placement::Plan;

namespace {

/// A stall of many nodes must not have the leader plan for each.
constexpr Duration between_preloads = 1s;
constexpr Duration between_reminders = 2s;
constexpr Duration least_pause = 1s;

/// The workers of a job that is finishing have freed theirs.
bool has_blocks(const LiveJob& live) { return live.run.active && !live.outcome(); }

bool places_on(const Placement& placement, const NodeName& node) {
  return std::ranges::count(placement.nodes, node) > 0;
}

/// Tapes are in Pages, checkpoints on the heap, and what is fixed is about half in each.
KeepWarm memory_for(const LiveJob& live, const control::Weight& weight) {
  return {live.id, weight.fixed / 2 + weight.per_taped_round * live.demand.segments.length,
          weight.fixed / 2 + weight.per_slot};
}

}  // namespace

Standbys::Standbys(Host& host, const membership::MemberTable& members, queues::JobTable& job_table,
                   const placement::Placer& placer)
    : host_(host), members_(members), job_table_(job_table), placer_(placer) {
  host.after(least_pause, lifetime_.bind([this] { tick(); }));
}

/// Planning takes time in step with the blocks, and must stay a small part of the leader's.
void Standbys::tick() {
  std::erase_if(preloaded_at_,
                [this](const auto& of) { return host_.now() - of.second >= between_preloads; });
  remind_heirs();
  const Duration pause = std::max<Duration>(least_pause, static_cast<int>(warm_spares()) * 2ms);
  host_.after(pause, lifetime_.bind([this] { tick(); }));
}

std::optional<Plan> Standbys::plan_without(const NodeName& node, const LiveJob& live,
                                           placement::Occupancy& occupancy) const {
  occupancy.subtract(live);
  std::optional<Plan> plan = placer_.without(node, live, occupancy);
  occupancy.add(live);
  return plan;
}

/// For the job that needs most memory on one node. Returns the blocks that it planned.
std::size_t Standbys::warm_spares() {
  const LiveJob* largest = nullptr;
  NodeName fullest;
  std::uint64_t most = 0;
  for (const LiveJob& live : job_table_.started()) {
    if (!has_blocks(live) || is_small(live)) continue;
    const std::vector<control::Weight> weights =
        placement::weights_of(live.demand, live.run.placement);
    for (std::size_t node = 0; node < weights.size(); ++node) {
      if (weights[node].ample <= most) continue;
      most = weights[node].ample;
      largest = &live;
      fullest = live.run.placement.nodes[node];
    }
  }
  if (largest == nullptr) return 0;
  placement::Occupancy occupancy(members_, job_table_.live(), host_.name());
  const auto is_spare = [&](const NodeName& node) { return occupancy.of(node).jobs.empty(); };
  if (occupancy.free_threads() == 0) return 0;
  const Plan plan = plan_without(fullest, *largest, occupancy).value_or(Plan());
  for (std::size_t node = 0; node < plan.weights.size(); ++node) {
    const NodeName& name = plan.placement.nodes[node];
    if (is_spare(name) && plan.weights[node].ample <= plan.nodes[node].memory)
      host_.send(name, Channel::work, encode_work(memory_for(*largest, plan.weights[node])));
  }
  return largest->demand.blocks.size();
}

void Standbys::expect_loss(const NodeName& node) {
  for (const LiveJob& live : job_table_.started()) {
    if (!has_blocks(live) || !places_on(live.run.placement, node)) continue;
    if (preloaded_at_.try_emplace(live.id, host_.now()).second) to_preload_[live.id] = node;
  }
  if (!resting_) preload_some();
}

void Standbys::preload_some() {
  resting_ = !to_preload_.empty();
  if (!resting_) return;
  const placement::LiveJobs& live_jobs = job_table_.live();
  placement::Occupancy occupancy(members_, live_jobs, host_.name());
  const Slice slice;
  while (!to_preload_.empty() && !slice.is_over()) {
    const auto next = to_preload_.extract(to_preload_.begin());
    const auto found = live_jobs.find(next.key());
    if (found == live_jobs.end() || !has_blocks(found->second)) continue;
    const LiveJob& live = found->second;
    if (auto plan = plan_without(next.mapped(), live, occupancy))
      preload(live, refined(live.demand, std::move(*plan), live.run.placement).placement);
  }
  host_.after(slice.rest(), lifetime_.bind([this] { preload_some(); }));
}

void Standbys::expect_move(const LiveJob& live, const Plan& plan) {
  const Placement& now = live.run.placement;
  const Placement& next = plan.placement;
  if (next.node_of_block.size() != now.node_of_block.size()) return;
  const Hash hint = checksum(encode(next).view());
  if (moves_hinted_.contains(live.id) && moves_hinted_.at(live.id).second == hint) return;
  moves_hinted_[live.id] = {host_.now(), hint};
  // Until the epoch ends, a node holds its new blocks beside all that it has.
  std::map<NodeName, std::uint64_t> memory;
  for (std::size_t node = 0; node < now.nodes.size(); ++node)
    memory[now.nodes[node]] = live.run.shares[node].memory;
  for (std::size_t block = 0; block < now.node_of_block.size(); ++block) {
    if (next.of(block) != now.of(block))
      memory[next.of(block)] += live.demand.blocks[block % live.demand.blocks.size()].least();
  }
  std::set<NodeName> full;
  for (const placement::Candidate& node : plan.nodes) {
    if (memory[node.name] > node.memory) full.insert(node.name);
  }
  preload(live, next, full);
}

/// A node drops what it has preloaded after a few seconds, and a save may take longer to come.
void Standbys::remind_heirs() {
  std::erase_if(moves_hinted_, [this](const auto& of) {
    return host_.now() - of.second.first >= between_reminders;
  });
  for (const LiveJob& live : job_table_.started()) {
    if (!has_blocks(live) || !live.move.destination || moves_hinted_.contains(live.id)) continue;
    placement::Occupancy others(members_, job_table_.live(), host_.name());
    others.subtract(live);
    if (const auto plan = placer_.at(*live.move.destination, live, others))
      expect_move(live, *plan);
  }
}

void Standbys::preload(const LiveJob& live, const Placement& next, const std::set<NodeName>& full) {
  const Placement& now = live.run.placement;
  if (next.node_of_block.size() != now.node_of_block.size()) return;
  std::set<std::uint32_t> heirs;
  for (std::size_t block = 0; block < now.node_of_block.size(); ++block) {
    if (next.of(block) != now.of(block) && !full.contains(next.of(block)))
      heirs.insert(next.node_of_block[block]);
  }
  const Manifest saved = live.progress ? live.progress->manifest : Manifest();
  const Slice slice;
  for (const std::uint32_t heir : heirs) {
    const NodeName& name = next.nodes[heir];
    Placement gain = next;
    gain.nodes.emplace_back();
    for (std::size_t block = 0; block < now.node_of_block.size(); ++block) {
      if (next.node_of_block[block] == heir && now.of(block) == name)
        gain.node_of_block[block] = static_cast<std::uint32_t>(next.nodes.size());
    }
    Bytes message = encode_work(Preload{live.id,
                                        live.run.epoch + 1,
                                        {job_as_run(live.job), std::move(gain), saved},
                                        load_op(live.job)});
    count_coding(message);
    host_.send(name, Channel::work, std::move(message));
    if (slice.is_over()) break;  // The other heirs load when the epoch begins.
  }
}

}  // namespace adhex::recovery
