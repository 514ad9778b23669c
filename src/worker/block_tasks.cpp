#include "worker/block_tasks.hpp"

#include <algorithm>

#include "protocol/cost_model.hpp"
#include "protocol/footprint.hpp"

namespace adhex::worker {
namespace {

/// A block whose tasks are shorter is small enough that many stay in the caches of one core.
constexpr double short_task_seconds = 100e-6;

/// Morton's order.
std::uint64_t z_order(Index place) {
  std::uint64_t order = 0;
  for (int bit = 20; bit >= 0; --bit) {
    for (const int part : place) order = 2 * order + (part >> bit & 1);
  }
  return order;
}

std::vector<std::uint32_t> nodes_by_id(const Setup& setup) {
  const model::Problem& problem = setup.job.problem;
  const Placement& placement = setup.placement;
  std::vector<std::uint32_t> nodes(
      sweep::first_id(problem, placement.teams(problem.blocks.size())));
  for (std::size_t index = 0; index < placement.node_of_block.size(); ++index)
    nodes[sweep::id_of(problem, index)] = placement.node_of_block[index];
  return nodes;
}

}  // namespace

Fault fault_of(const std::exception& error, const NodeName& node) {
  if (dynamic_cast<const Failure*>(&error) != nullptr) return {Fault::Kind::refused, error.what()};
  if (dynamic_cast<const model::Outgrown*>(&error) != nullptr)
    return {Fault::Kind::outgrown, error.what()};
  if (dynamic_cast<const std::bad_alloc*>(&error) != nullptr)
    return {Fault::Kind::unsound, node + " ran out of memory", {}, node};
  if (const auto* piece = dynamic_cast<const sweep::Unreadable*>(&error))
    return {Fault::Kind::unreadable, error.what(), piece->item};
  const auto* corrupted = dynamic_cast<const halo::Corrupted*>(&error);
  return {.kind = Fault::Kind::unsound,
          .message = error.what(),
          .failed_on = node,
          .corrupted = corrupted != nullptr,
          .spares_saves = corrupted != nullptr && corrupted->spares_saves};
}

BlockTasks::BlockTasks(Host& host, JobId job, const Setup& setup, Listeners listeners)
    : host_(host),
      node_(host.name()),
      job_(job),
      listeners_(std::move(listeners)),
      outbox_(nodes_by_id(setup)),
      is_alone_(setup.placement.nodes.size() == 1) {
  const model::Problem& problem = setup.job.problem;
  const double tasks = cost::passes * problem.rounds() * static_cast<double>(problem.beats.size());
  for (std::size_t index = 0; index < setup.placement.node_of_block.size(); ++index) {
    if (setup.placement.of(index) != node_) continue;
    const model::BlockInfo& info = problem.blocks[sweep::original_of(problem, index)];
    Member& member = members_[index];
    member.index = index;
    member.cost = estimated_seconds(setup.job, info) / tasks;
    member.round_cell_steps = info.cells * problem.round_steps;
    member.tallies.slowest_tick = 0;
    by_id_.resize(sweep::id_of(problem, index) + 1);
    by_id_.back() = &member;
  }
  choose_threads(problem);
}

/// Blocks that are close go to one thread, so that most of their messages stay on its core.
void BlockTasks::choose_threads(const model::Problem& problem) {
  const auto threads = static_cast<std::size_t>(host_.threads());
  if (members_.size() < 2 * threads) return;
  const Box places = problem.partition().blocks();
  std::map<std::pair<int, std::uint64_t>, Member*> small;
  for (auto& [index, member] : members_) {
    if (member.cost > short_task_seconds) continue;
    const BlockId id = problem.blocks[sweep::original_of(problem, index)].id;
    small[{sweep::team_of(problem, index), z_order(places.cell(id))}] = &member;
  }
  std::size_t count = 0;
  for (auto& [order, member] : small)
    member->thread = static_cast<int>(count++ * threads / small.size());
}

bool BlockTasks::Member::wake() {
  if (!waiting) return false;
  if (seeks_flip) return std::exchange(waiting, false);
  const bool is_urgent = mailboxes[awaited.value()].complete();
  if (!is_urgent && !(idle_lane && mailboxes[*idle_lane].complete())) return false;
  fills_idle_time = !is_urgent;
  if (is_urgent) next = {*awaited, mailboxes[*awaited].place() + 1};
  waiting = false;
  return true;
}

/// A block that mostly sleeps spends its time on ghosts and bookkeeping, and tells nothing of the
/// machine. Nor do a coarse grid's steps, which only some nodes take.
void BlockTasks::Member::account(Duration took) {
  const sweep::Spent spent = std::exchange(block->context().spent, {});
  const double named = spent.computing + spent.recomputing + spent.packing + spent.saving;
  tallies.effort.add({.computing = spent.computing,
                      .recomputing = spent.recomputing,
                      .packing = spent.packing,
                      .saving = spent.saving,
                      .other = std::max(seconds(took) - named, 0.0),
                      .cell_steps = spent.cell_steps,
                      .dense_cell_steps = spent.dense_cell_steps});
  tallies.busy += took;
  tallies.slowest_tick = tallies.fastest_tick = block->context().tick;
  if (4 * spent.cell_steps < round_cell_steps || spent.dense_cell_steps == 0) return;
  tallies.timed_cell_steps += static_cast<double>(spent.cell_steps);
  tallies.timed_seconds += std::max(seconds(took) - spent.packing - spent.saving, 0.0);
}

/// Blocks with short tasks are never cut, and so many that the sum would hold them up.
void BlockTasks::note_load(Member& member, Duration took) {
  if (member.thread) return;
  const std::int64_t change = (took.count() - member.load) / 4;
  member.load += change;
  load_ += change;
}

/// The block that is furthest behind comes first, and tasks for idle time last, in their order.
std::int64_t BlockTasks::rank_of(Member& member) {
  constexpr std::int64_t per_tick = std::int64_t{1} << 32;
  constexpr std::int64_t after_all_ticks = std::int64_t{1} << 62;
  if (std::exchange(member.fills_idle_time, false)) return after_all_ticks + idle_time_tasks_++;
  return member.block->context().tick * per_tick + member.tasks++;
}

Task BlockTasks::task_of(Member& member) {
  if (const auto next = std::exchange(member.next, {})) outbox_.expect(member.sender, *next);
  return {.work = [this, &member] { work(member); },
          .group = job_,
          .rank = rank_of(member),
          .cost = member.cost,
          .overdue = [this, &member] { listeners_.overdue(member.index); },
          .then = [this, &member](Duration took) { return end_task(member, took); },
          .owner = shared_from_this(),
          .thread = member.thread,
          .share =
              member.load == 0 ? 0 : static_cast<double>(member.load) / static_cast<double>(load_)};
}

void BlockTasks::work(Member& member) const {
  try {
    {
      std::unique_lock lock(member.mutex);
      if (member.awaited && std::exchange(member.seeks_flip, false)) {
        lock.unlock();
        std::get<sweep::Await*>(*member.stop.request)->fresh.clear();  // They have been started.
        return member.block->throw_if_flipped();
      }
      member.block->context().save_plan = member.save_plan;
      if (auto lane = std::exchange(member.awaited, {})) {
        if (!member.mailboxes[*lane].complete()) lane = member.idle_lane.value();
        member.mailboxes[*lane].collect();
        std::get<sweep::Await*>(*member.stop.request)->lane = *lane;
      }
    }
    member.stop = {member.block->resume()};
  } catch (const std::exception& error) {
    member.stop = {.fault = fault_of(error, node_)};
  }
}

BlockTasks::Outgoing BlockTasks::hand_over(const sweep::Await& await, std::vector<Task>& woken) {
  Outgoing outgoing;
  for (sweep::Transfer* transfer : await.fresh) {
    const std::size_t lane = transfer->occasion.lane();
    if (tells_of_exchanges_) outgoing.begun.push_back(transfer->occasion);
    // Other cores have these, and each lock would wait for its own by itself.
    for (const halo::Message& message : transfer->out) {
      const Member* target = find(message.name.target);
      if (target == nullptr) continue;
      __builtin_prefetch(&target->mutex, 1);
      __builtin_prefetch(&target->mailboxes[lane], 1);
    }
    for (halo::Message& message : transfer->out) {
      Member* target = find(message.name.target);
      if (target == nullptr) {
        outgoing.messages.push_back(std::move(message));
        continue;
      }
      std::unique_lock lock(target->mutex);
      target->mailboxes[lane].accept(std::move(message));
      if (!target->wake()) continue;
      lock.unlock();
      woken.push_back(task_of(*target));
    }
    transfer->out.clear();
  }
  return outgoing;
}

Sequel BlockTasks::end_task(Member& member, Duration took) {
  Sequel sequel;
  const auto* await = std::get_if<sweep::Await*>(member.stop.request);
  Outgoing outgoing;
  if (await != nullptr) outgoing = hand_over(**await, sequel.tasks);
  if (!tells_of_exchanges_)  // The relay holds messages back by rules of its own.
    outgoing.messages = outbox_.pass(member.sender, std::move(outgoing.messages));

  std::unique_lock lock(member.mutex);
  member.account(took);
  note_load(member, took);
  if (await == nullptr || member.closed) {
    member.stop.after_close = member.closed;
    sequel.done = [self = shared_from_this(), &member, outgoing = std::move(outgoing)]() mutable {
      if (!outgoing.messages.empty()) self->listeners_.send(member.index, std::move(outgoing));
      self->listeners_.stopped(member.index, Stop(member.stop));
    };
    return sequel;
  }
  for (sweep::Transfer* transfer : (*await)->fresh) {
    member.mailboxes[transfer->occasion.lane()].open(*transfer);
  }
  member.awaited = (*await)->lane;
  member.idle_lane = (*await)->idle_lane;
  member.waiting = true;
  const bool goes_on = member.wake();
  if (!goes_on && !is_alone_) member.waiting_since = host_.now();
  lock.unlock();

  if (goes_on) sequel.tasks.push_back(task_of(member));
  if (outgoing.messages.empty() && outgoing.begun.empty()) return sequel;
  sequel.done = [self = shared_from_this(), &member, outgoing = std::move(outgoing)]() mutable {
    self->listeners_.send(member.index, std::move(outgoing));
  };
  return sequel;
}

void BlockTasks::start(std::size_t index, sweep::Block& block) {
  Member& member = members_.at(index);
  member.block = &block;
  resume(index);
}

void BlockTasks::resume(std::size_t index) { host_.compute(task_of(members_.at(index))); }

void BlockTasks::set_tick(int tick) {
  for (auto& [index, member] : members_) {
    const std::lock_guard lock(member.mutex);
    member.tallies.slowest_tick = member.tallies.fastest_tick = tick;
  }
}

void BlockTasks::seek_flip() {
  for (auto& [index, member] : members_) {
    std::unique_lock lock(member.mutex);
    member.seeks_flip = true;
    if (!member.wake()) continue;
    lock.unlock();
    host_.compute(task_of(member));
  }
}

std::vector<std::size_t> BlockTasks::close() {
  std::vector<std::size_t> waiting;
  for (auto& [index, member] : members_) {
    const std::lock_guard lock(member.mutex);
    member.closed = true;
    if (std::exchange(member.waiting, false)) waiting.push_back(index);
  }
  return waiting;
}

Duration BlockTasks::deliver(halo::Message message) {
  Member* target = find(message.name.target);
  if (target == nullptr) return {};
  std::unique_lock lock(target->mutex);
  Mailbox& mailbox = target->mailboxes[message.name.occasion.lane()];
  if (!mailbox.lacks(message.name)) return {};
  mailbox.accept(std::move(message));
  if (!target->wake()) return {};
  const Duration since = target->waiting_since;
  lock.unlock();
  host_.compute(task_of(*target));
  return host_.now() - since;
}

std::vector<std::pair<BlockId, Duration>> BlockTasks::take_waits() {
  std::vector<std::pair<BlockId, Duration>> waits;
  if (is_alone_) return waits;
  for (auto& [index, member] : members_) {
    const std::lock_guard lock(member.mutex);
    if (!member.waiting) continue;
    const std::vector<halo::Name> names = member.mailboxes[member.awaited.value()].missing();
    const auto remote = std::ranges::find_if(
        names, [this](const halo::Name& name) { return find(name.source) == nullptr; });
    if (remote == names.end()) continue;
    const Duration now = host_.now();
    waits.emplace_back(remote->source, now - std::exchange(member.waiting_since, now));
  }
  return waits;
}

bool BlockTasks::lacks(const halo::Name& name) const {
  const Member* target = find(name.target);
  if (target == nullptr) return false;
  const std::lock_guard lock(target->mutex);
  return target->mailboxes[name.occasion.lane()].lacks(name);
}

std::vector<halo::Name> BlockTasks::missing(std::size_t index, std::size_t lane) const {
  const Member& member = members_.at(index);
  const std::lock_guard lock(member.mutex);
  return member.mailboxes[lane].missing();
}

void BlockTasks::set_save_plan(const sweep::SavePlan& plan) {
  for (auto& [index, member] : members_) {
    const std::lock_guard lock(member.mutex);
    member.save_plan = plan;
  }
}

Tallies BlockTasks::tallies() const {
  Tallies all;
  for (const auto& [index, member] : members_) {
    const std::lock_guard lock(member.mutex);
    const Tallies& own = member.tallies;
    all.effort.add(own.effort);
    all.busy += own.busy;
    all.timed_cell_steps += own.timed_cell_steps;
    all.timed_seconds += own.timed_seconds;
    all.slowest_tick = std::min(all.slowest_tick, own.slowest_tick);
    all.fastest_tick = std::max(all.fastest_tick, own.fastest_tick);
  }
  return all;
}

}  // namespace adhex::worker
