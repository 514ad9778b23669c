#include "worker/local_blocks.hpp"

#include <algorithm>

#include "base/fingerprint.hpp"
#include "base/pipeline.hpp"
#include "halo/unsound.hpp"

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

void release(KeptBlock& slot, bool broken) {
  slot.broken = slot.broken || broken;
  if (slot.freed) std::exchange(slot.freed, {})();
}

}  // namespace

LocalBlocks::LocalBlocks(Host& host, ReadAhead& pieces, JobId job, Epoch epoch, const Setup& setup,
                         const timeline::JobClock& clock, const Blocks& earlier, Callback changed)
    : host_(host),
      job_(job),
      epoch_(epoch),
      setup_(setup),
      changed_(changed),
      problem_(std::make_shared<const model::Problem>(setup.job.problem)),
      tasks_(std::make_shared<BlockTasks>(host, job, setup, listeners())),
      router_(host, job, epoch, setup, clock, *tasks_),
      save_io_(host, pieces, job, epoch, setup, count_here(setup, host.name()), std::move(changed)),
      began_(host.now()),
      last_tick_(began_) {
  job_fingerprint_ = fingerprint(setup.job, setup.job.problem);
  here_->resize(sweep::first_id(*problem_, setup.placement.teams(problem_->blocks.size())));
  for (std::size_t index = 0; index < setup.placement.node_of_block.size(); ++index) {
    if (setup.placement.of(index) != host.name()) continue;
    here_->at(sweep::id_of(*problem_, index)) = true;
    const auto kept = earlier.find(index);
    (*slots_)[index] = kept == earlier.end() ? std::make_shared<KeptBlock>() : kept->second;
    if (const auto& block = slots_->at(index)->block) tape_pool_ = block->context().tape_pool;
  }
  router_.greet_neighbours();
}

LocalBlocks::~LocalBlocks() {
  for (const std::size_t index : tasks_->close()) slots_->at(index)->running = false;
  std::erase_if(*slots_, [](const auto& entry) { return !entry.second->running; });
}

/// A block's last task may end after its epoch, and then frees it for the next. Until then the
/// listeners keep it, and no other, alive.
BlockTasks::Listeners LocalBlocks::listeners() {
  auto stopped_here = lifetime_.bind(std::bind_front(&LocalBlocks::stopped, this));
  auto give_up = lifetime_.bind([this] { give_up_task(); });
  const auto stopped = [slots = slots_, stopped_here](std::size_t index,
                                                      const BlockTasks::Stop& stop) mutable {
    const std::shared_ptr<KeptBlock> slot = slots->at(index);
    if (stop.after_close) slots->erase(index);
    slot->running = false;
    release(*slot, stop.fault.has_value());
    stopped_here(index, stop);
  };
  const auto overdue = [slots = slots_, give_up](std::size_t index) mutable {
    if (slots->contains(index)) release(*slots->at(index), true);
    give_up();
  };
  const auto send = lifetime_.bind([this](std::size_t index, BlockTasks::Outgoing outgoing) {
    router_.send(index, std::move(outgoing));
  });
  return {send, stopped, overdue};
}

void LocalBlocks::set_save_plan(const sweep::SavePlan& plan) {
  if (unfinished_ == 0) advanced_ = host_.now();
  if (std::exchange(save_plan_, plan) != plan) tasks_->set_save_plan(plan);
}

void LocalBlocks::halt_at(std::uint32_t save) {
  if (std::exchange(halt_, save) == save) return;
  for (const Callback& go_on : std::exchange(halted_, {})) go_on();
}

void LocalBlocks::begin(Stage stage) {
  if (unfinished_ > 0 || fault_) return;
  stage_ = stage.number;
  totals_ = std::make_unique<StageTotals>(host_, job_, changed_);
  unfinished_ = slots_->size();
  in_stage_.change(host_.now(), 1);
  first_tick_ = stage.first_tick;
  position_ = stage.position;
  tasks_->set_tick(first_tick_);
  ops_ = std::make_shared<const std::vector<sweep::Ops>>(std::move(stage.ops));
  ops_fingerprint_ = fingerprint(*ops_);
  for (const auto& [index, slot] : *slots_) {
    if (!stage.budgets.empty())
      slot->block->context().budget = stage.budgets.at(setup_.placement.node_of_block[index]);
    stage_ == 1 ? take_over(index) : start(index);
  }
}

void LocalBlocks::take_over(std::size_t index) {
  std::shared_ptr<KeptBlock>& slot = slots_->at(index);
  if (slot->broken) slot = std::make_shared<KeptBlock>();
  if (slot->running) {
    slot->freed = lifetime_.bind([this, index] { take_over(index); });
    return;
  }
  try {
    if (!slot->block || slot->block->is_corrupted())
      slot->block =
          std::make_shared<sweep::Block>(problem_, index, setup_.job.kind == JobKind::fit);
    slot->block->reset();
    slot->block->context().job = job_;
    slot->block->context().epoch = epoch_;
    slot->block->context().tape_pool = tape_pool_;
    if (!setup_.budgets.empty())
      slot->block->context().budget = setup_.budgets.at(setup_.placement.node_of_block[index]);
    slot->block->context().team.count = setup_.placement.teams(problem_->blocks.size());
    slot->block->context().is_spread =
        std::ssize(setup_.placement.nodes) > slot->block->context().team.count;
    slot->block->context().clock = [&host = host_] {
      return seconds(host.now() + std::chrono::duration_cast<Duration>(Pipeline::borrowed()));
    };
    const bool codes = slot->block->context().budget.codes_ghosts;
    slot->block->context().is_remote = [here = here_, codes](BlockId id) {
      return codes && !here->at(id);
    };
  } catch (const std::exception& error) {
    fault_ = fault_of(error, host_.name());
    return;
  }
  start(index);
}

void LocalBlocks::start(std::size_t index) {
  KeptBlock& slot = *slots_->at(index);
  slot.block->context().tick = first_tick_;
  slot.block->start({ops_, &ops_->at(sweep::team_of(*problem_, index))});
  slot.running = true;
  tasks_->start(index, *slot.block);
}

void LocalBlocks::resume(std::size_t index) {
  slots_->at(index)->running = true;
  tasks_->resume(index);
}

void LocalBlocks::stopped(std::size_t index, const BlockTasks::Stop& stop) {
  if (stop.request != nullptr) return serve(index, *stop.request);
  if (!stop.fault) return finish(index);
  note_fault(*stop.fault);
  changed_();
}

/// A change in the node's own memory comes first, and most of all one that spares no save.
void LocalBlocks::note_fault(const Fault& fault) {
  if (!fault_ || !fault_->corrupted || (fault_->spares_saves && fault.corrupted)) fault_ = fault;
}

void LocalBlocks::finish(std::size_t index) {
  totals_->add(slots_->at(index)->block->take_totals());
  if (--unfinished_ > 0) return;
  in_stage_.change(host_.now(), -1);
  check_ops();
  changed_();
}

bool LocalBlocks::check_job() {
  return note_check(fingerprint(setup_.job, *problem_) == job_fingerprint_) && check_ops();
}

bool LocalBlocks::check_totals() {
  return note_check(totals_->is_sound(), "the memory of its totals has changed by itself");
}

bool LocalBlocks::check_ops() {
  return note_check(!ops_ || fingerprint(*ops_) == ops_fingerprint_);
}

bool LocalBlocks::note_check(bool passed, const char* failure) {
  if (!passed) note_fault(fault_of(halo::Corrupted(failure, true), host_.name()));
  return passed;
}

void LocalBlocks::give_up_task() {
  fault_ = Fault::hang_on(host_.name());
  changed_();
}

void LocalBlocks::serve(std::size_t index, const sweep::Request& request) {
  on_disk_.change(host_.now(), 1);
  const Callback go_on = [this, index] {
    on_disk_.change(host_.now(), -1);
    resume(index);
  };
  std::visit(Overloaded{[](sweep::Await*) { ADHEX_CHECK(false); },
                        [&](sweep::Fetch* fetch) { save_io_.fetch(index, *fetch, go_on); },
                        [&](sweep::Flush* flush) { save_io_.flush(index, *flush, go_on); },
                        [&](sweep::Deliver* pieces) { save_io_.deliver(index, *pieces, go_on); },
                        [&](sweep::Save* save) {
                          const bool halts = halt_ != 0 && save->number == halt_;
                          save_io_.save(index, std::move(*save));
                          halts ? halted_.push_back(go_on) : go_on();
                        }},
             sweep::Request(request));
}

void LocalBlocks::tick() {
  const double offered =
      seconds(host_.now() - std::exchange(last_tick_, host_.now())) * host_.threads();
  const Tallies now = tasks_->tallies();
  const Tallies last = std::exchange(at_last_tick_, now);
  if (now.effort.dense_cell_steps > last.effort.dense_cell_steps) advanced_ = host_.now();
  recent_ = {(recent_.cell_steps + now.timed_cell_steps - last.timed_cell_steps) * pace_memory,
             (recent_.kernel + (now.timed_seconds - last.timed_seconds)) * pace_memory,
             (recent_.busy + seconds(now.busy - last.busy)) * pace_memory,
             (recent_.elapsed + offered) * pace_memory};
}

Report LocalBlocks::report() const {
  const Tallies tallies = tasks_->tallies();
  Report report{.stage = stage_,
                .done = stage_ > 0 && unfinished_ == 0 && !fault_,
                .slowest_tick = tallies.slowest_tick,
                .effort = tallies.effort,
                .fault = fault_};
  report.fastest_tick = tallies.fastest_tick;
  report.effort.waiting = seconds(host_.now() - began_) * host_.threads() - seconds(tallies.busy);
  if (recent_.busy > 0 && recent_.elapsed > 0) {
    const bool measured = recent_.kernel >= least_measured_seconds;
    report.paces.push_back({setup_.placement.node_of_block[slots_->begin()->first],
                            static_cast<float>(measured ? recent_.cell_steps / recent_.kernel : 0),
                            static_cast<float>(recent_.busy / recent_.elapsed)});
  }
  router_.add_to(report);
  save_io_.add_to(report);
  return report;
}

timeline::Reading LocalBlocks::reading() {
  // The pool's tasks are read first, so that none of this job's passes for another job's.
  timeline::Reading reading{.usage = host_.usage(), .effort = tasks_->tallies().effort};
  const Duration now = host_.now();
  reading.between_stages = seconds(now - began_) - in_stage_.above_zero(now);
  reading.for_disk = on_disk_.summed(now);
  router_.add_to(reading);
  save_io_.add_to(reading);
  return reading;
}

EpochWork LocalBlocks::work() const {
  const Tallies tallies = tasks_->tallies();
  EpochWork work{
      epoch_, tallies.effort.dense_cell_steps, 0, stage_, position_, tallies.slowest_tick};
  work.stood_since = advanced_;
  for (const auto& [index, slot] : *slots_) {
    work.cells += problem_->blocks[sweep::original_of(*problem_, index)].cells;
  }
  return work;
}

Blocks LocalBlocks::blocks() const {
  return fault_ || save_io_.found_damage() ? Blocks() : *slots_;
}

}  // namespace adhex::worker
