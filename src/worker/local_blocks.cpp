#include "worker/local_blocks.hpp"

#include <algorithm>
#include <limits>

#include "base/pipeline.hpp"
#include "protocol/footprint.hpp"

namespace adhex::worker {
namespace {

/// How much of the pace is left after each tick.
constexpr double pace_memory = 0.9;
/// A rate rests on at least this much recent time in the kernel.
constexpr double least_measured_seconds = 0.02;

std::size_t count_here(const Setup& setup, const NodeName& node) {
  const auto place = std::ranges::find(setup.placement.nodes, node) - setup.placement.nodes.begin();
  return std::ranges::count(setup.placement.node_of_block, place);
}

template <class Work>
std::optional<Fault> guarded(Work&& work) {
  try {
    work();
    return std::nullopt;
  } catch (const Failure& failure) {
    return Fault{Fault::Kind::refused, failure.what()};
  } catch (const std::bad_alloc&) {
    return Fault{Fault::Kind::unsound, "a node ran out of memory"};
  } catch (const std::exception& error) {
    return Fault{Fault::Kind::unsound, error.what()};
  }
}

void release(KeptBlock& slot, bool broken) {
  slot.broken = slot.broken || broken;
  if (slot.freed) std::exchange(slot.freed, {})();
}

}  // namespace

/// What one run of a block on the pool came to.
struct LocalBlocks::TaskResult {
  const sweep::Request* request = nullptr;
  std::optional<Fault> fault;
};

LocalBlocks::LocalBlocks(Host& host, store::Pieces& pieces, JobId job, Epoch epoch,
                         const Setup& setup, const Blocks& earlier, Callback changed)
    : host_(host),
      job_(job),
      epoch_(epoch),
      setup_(setup),
      changed_(changed),
      problem_(std::make_shared<const model::Problem>(setup.job.problem)),
      router_(host, job, epoch, setup, [this](std::size_t index) { resume(index); }),
      save_io_(host, pieces, job, epoch, setup, count_here(setup, host.name()), std::move(changed)),
      last_tick_(host.now()) {
  for (std::size_t index = 0; index < setup.placement.node_of_block.size(); ++index) {
    if (setup.placement.of(index) != host.name()) continue;
    here_->insert(sweep::id_of(*problem_, index));
    const auto kept = earlier.find(index);
    members_[index].slot = kept == earlier.end() ? std::make_shared<KeptBlock>() : kept->second;
  }
}

void LocalBlocks::begin(Stage stage) {
  if (unfinished_ > 0 || fault_) return;
  stage_ = stage.number;
  totals_ = {};
  unfinished_ = members_.size();
  ops_ = std::make_shared<const std::vector<sweep::Ops>>(std::move(stage.ops));
  for (auto& [index, member] : members_) {
    member.tick = stage.first_tick;
    stage_ == 1 ? take_over(index) : start(index);
  }
}

void LocalBlocks::take_over(std::size_t index) {
  std::shared_ptr<KeptBlock>& slot = members_.at(index).slot;
  if (slot->broken) slot = std::make_shared<KeptBlock>();
  if (slot->running) {
    slot->freed = lifetime_.bind([this, index] { take_over(index); });
    return;
  }
  const auto fault = guarded([&] {
    if (!slot->block) slot->block = std::make_shared<sweep::Block>(problem_, index);
    slot->block->reset();
    slot->block->context().job = job_;
    slot->block->context().epoch = epoch_;
    slot->block->context().team.count = setup_.placement.teams(problem_->blocks.size());
    slot->block->context().clock = [&host = host_] {
      return seconds(host.now() + std::chrono::duration_cast<Duration>(Pipeline::borrowed()));
    };
    slot->block->context().is_remote = [here = here_](BlockId id) { return !here->contains(id); };
  });
  if (fault) {
    fault_ = fault;
  } else {
    start(index);
  }
}

void LocalBlocks::start(std::size_t index) {
  const Member& member = members_.at(index);
  member.slot->block->context().tick = member.tick;
  member.slot->block->start({ops_, &ops_->at(sweep::team_of(*problem_, index))});
  resume(index);
}

void LocalBlocks::resume(std::size_t index) {
  Member& member = members_.at(index);
  const std::shared_ptr<KeptBlock> slot = member.slot;
  slot->running = true;
  slot->block->context().save_plan = save_plan_;
  const auto task = std::make_shared<TaskResult>();
  const auto work = [task, block = slot->block] {
    task->fault = guarded([&] { task->request = block->resume(); });
  };
  auto ended = lifetime_.bind([=, this](Duration took) { end_task(index, *task, took); });
  const auto done = [=](Duration took) mutable {
    slot->running = false;
    release(*slot, task->fault.has_value());
    ended(took);
  };
  const auto overdue = [slot, give_up = lifetime_.bind([this] { give_up_task(); })]() mutable {
    release(*slot, true);
    give_up();
  };
  const double cost =
      estimated_seconds(setup_.job, problem_->blocks[sweep::original_of(*problem_, index)]) /
      (3.0 * problem_->rounds() * static_cast<double>(problem_->beats.size()));
  host_.compute({work, done, job_, member.tasks++, cost, overdue});
}

void LocalBlocks::end_task(std::size_t index, const TaskResult& task, Duration took) {
  Member& member = members_.at(index);
  sweep::Context& context = member.slot->block->context();
  member.tick = context.tick;
  measure(index, context.spent, took);
  account(std::exchange(context.spent, {}), took);
  if (task.request != nullptr) return serve(index, *task.request);
  if (!task.fault) return finish(index);
  fault_ = task.fault;
  changed_();
}

void LocalBlocks::finish(std::size_t index) {
  totals_.add(members_.at(index).slot->block->totals());
  if (--unfinished_ == 0) changed_();
}

void LocalBlocks::give_up_task() {
  fault_ = {Fault::Kind::unsound, fmt::format("a computation on {} never ended", host_.name())};
  changed_();
}

void LocalBlocks::serve(std::size_t index, const sweep::Request& request) {
  const auto go_on = [this, index] { resume(index); };
  std::visit(Overloaded{[&](sweep::Await* await) { router_.await(index, *await); },
                        [&](sweep::Fetch* fetch) { save_io_.fetch(index, *fetch, go_on); },
                        [&](sweep::Flush* flush) { save_io_.flush(index, *flush, go_on); },
                        [&](sweep::Save* save) {
                          save_io_.save(index, std::move(*save));
                          go_on();
                        }},
             sweep::Request(request));
}

/// A block that mostly sleeps spends its time on ghosts and bookkeeping, and tells nothing of the
/// machine.
void LocalBlocks::measure(std::size_t index, const sweep::Spent& spent, Duration took) {
  const std::uint64_t cells = problem_->blocks[sweep::original_of(*problem_, index)].cells;
  if (4 * spent.cell_steps < cells * problem_->round_steps) return;
  recent_.cell_steps += static_cast<double>(spent.cell_steps);
  recent_.kernel += std::max(seconds(took) - spent.packing - spent.saving, 0.0);
}

void LocalBlocks::account(sweep::Spent spent, Duration took) {
  const double named = spent.computing + spent.recomputing + spent.packing + spent.saving;
  effort_.add({.computing = spent.computing,
               .recomputing = spent.recomputing,
               .packing = spent.packing,
               .saving = spent.saving,
               .other = std::max(seconds(took) - named, 0.0),
               .cell_steps = spent.cell_steps,
               .dense_cell_steps = spent.dense_cell_steps});
  busy_ += took;
  recent_.busy += seconds(took);
}

void LocalBlocks::tick() {
  const double offered =
      seconds(host_.now() - std::exchange(last_tick_, host_.now())) * host_.threads();
  effort_.waiting += offered - seconds(std::exchange(busy_, {}));
  recent_ = {recent_.cell_steps * pace_memory, recent_.kernel * pace_memory,
             recent_.busy * pace_memory, (recent_.elapsed + offered) * pace_memory};
}

Report LocalBlocks::report() const {
  Report report{.stage = stage_,
                .done = stage_ > 0 && unfinished_ == 0 && !fault_,
                .slowest_tick = std::numeric_limits<int>::max(),
                .effort = effort_,
                .fault = fault_};
  report.effort.waiting += seconds(host_.now() - last_tick_) * host_.threads() - seconds(busy_);
  if (report.done) report.totals = totals_;
  for (const auto& [index, member] : members_) {
    report.slowest_tick = std::min(report.slowest_tick, member.tick);
    report.fastest_tick = std::max(report.fastest_tick, member.tick);
  }
  if (recent_.busy > 0 && recent_.elapsed > 0) {
    const bool measured = recent_.kernel >= least_measured_seconds;
    report.paces.push_back({setup_.placement.node_of_block[members_.begin()->first],
                            static_cast<float>(measured ? recent_.cell_steps / recent_.kernel : 0),
                            static_cast<float>(recent_.busy / recent_.elapsed)});
  }
  router_.add_to(report);
  save_io_.add_to(report);
  return report;
}

EpochWork LocalBlocks::work() const {
  EpochWork work{epoch_, effort_.dense_cell_steps};
  for (const auto& [index, member] : members_) {
    work.cells += problem_->blocks[sweep::original_of(*problem_, index)].cells;
  }
  return work;
}

Blocks LocalBlocks::blocks() const {
  Blocks blocks;
  for (const auto& [index, member] : members_) {
    if (!fault_) blocks[index] = member.slot;
  }
  return blocks;
}

}  // namespace adhex::worker
