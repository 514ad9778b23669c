#include "worker/crew.hpp"

#include <algorithm>
#include <limits>

#include "base/relay.hpp"
#include "protocol/footprint.hpp"

namespace adhex::worker {
namespace {

/// How much of the pace is left after each tick.
constexpr double pace_memory = 0.9;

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

void release(Seat& seat, bool broken) {
  seat.broken = seat.broken || broken;
  if (seat.freed) std::exchange(seat.freed, {})();
}

}  // namespace

/// What one run of a block on the pool came to.
struct Crew::Turn {
  const sweep::Request* request = nullptr;
  std::optional<Fault> fault;
};

Crew::Crew(Host& host, store::Pieces& pieces, JobId job, Epoch epoch, const Setup& setup,
           const Blocks& earlier, Callback changed)
    : host_(host),
      job_(job),
      epoch_(epoch),
      setup_(setup),
      changed_(changed),
      problem_(std::make_shared<const model::Problem>(setup.job.problem)),
      post_(host, job, epoch, setup, [this](std::size_t index) { resume(index); }),
      archive_(host, pieces, job, epoch, setup, count_here(setup, host.name()), std::move(changed)),
      last_tick_(host.now()) {
  for (std::size_t index = 0; index < setup.placement.node_of_block.size(); ++index) {
    if (setup.placement.of(index) != host.name()) continue;
    here_->insert(sweep::id_of(*problem_, index));
    const auto kept = earlier.find(index);
    members_[index].seat = kept == earlier.end() ? std::make_shared<Seat>() : kept->second;
  }
}

void Crew::begin(Stage stage) {
  if (unfinished_ > 0 || fault_) return;
  stage_ = stage.number;
  totals_ = {};
  unfinished_ = members_.size();
  ops_ = std::make_shared<const std::vector<sweep::Ops>>(std::move(stage.ops));
  for (auto& [index, member] : members_) {
    member.tick = stage.first_tick;
    stage_ == 1 ? take_seat(index) : start(index);
  }
}

void Crew::take_seat(std::size_t index) {
  std::shared_ptr<Seat>& seat = members_.at(index).seat;
  if (seat->broken) seat = std::make_shared<Seat>();
  if (seat->running) {
    seat->freed = lifetime_.bind([this, index] { take_seat(index); });
    return;
  }
  const auto fault = guarded([&] {
    if (!seat->block) seat->block = std::make_shared<sweep::Block>(problem_, index);
    seat->block->reset();
    seat->block->desk().team.count = setup_.placement.teams(problem_->blocks.size());
    seat->block->desk().clock = [&host = host_] {
      return seconds(host.now() + std::chrono::duration_cast<Duration>(Relay::borrowed()));
    };
    seat->block->desk().is_remote = [here = here_](BlockId id) { return !here->contains(id); };
  });
  if (fault) {
    fault_ = fault;
  } else {
    start(index);
  }
}

void Crew::start(std::size_t index) {
  const Member& member = members_.at(index);
  member.seat->block->desk().tick = member.tick;
  member.seat->block->start({ops_, &ops_->at(sweep::team_of(*problem_, index))});
  resume(index);
}

void Crew::resume(std::size_t index) {
  Member& member = members_.at(index);
  const std::shared_ptr<Seat> seat = member.seat;
  seat->running = true;
  seat->block->desk().save_plan = save_plan_;
  const auto turn = std::make_shared<Turn>();
  const auto work = [turn, block = seat->block] {
    turn->fault = guarded([&] { turn->request = block->resume(); });
  };
  auto ended = lifetime_.bind([=, this](Duration took) { end_turn(index, *turn, took); });
  const auto done = [=](Duration took) mutable {
    seat->running = false;
    release(*seat, turn->fault.has_value());
    ended(took);
  };
  const auto overdue = [seat, give_up = lifetime_.bind([this] { give_up_turn(); })]() mutable {
    release(*seat, true);
    give_up();
  };
  const double cost =
      estimated_seconds(setup_.job, problem_->blocks[sweep::original_of(*problem_, index)]) /
      (3.0 * problem_->rounds() * static_cast<double>(problem_->beats.size()));
  host_.compute({work, done, job_, member.turns++, cost, overdue});
}

void Crew::end_turn(std::size_t index, const Turn& turn, Duration took) {
  Member& member = members_.at(index);
  sweep::Desk& desk = member.seat->block->desk();
  member.tick = desk.tick;
  account(std::exchange(desk.spent, {}), took);
  if (turn.request != nullptr) return serve(index, *turn.request);
  if (!turn.fault) return finish(index);
  fault_ = turn.fault;
  changed_();
}

void Crew::finish(std::size_t index) {
  totals_.add(members_.at(index).seat->block->totals());
  if (--unfinished_ == 0) changed_();
}

void Crew::give_up_turn() {
  fault_ = {Fault::Kind::unsound, fmt::format("a computation on {} never ended", host_.name())};
  changed_();
}

void Crew::serve(std::size_t index, const sweep::Request& request) {
  const auto go_on = [this, index] { resume(index); };
  std::visit(Overloaded{[&](sweep::Swap* swap) { post_.swap(index, *swap); },
                        [&](sweep::Fetch* fetch) { archive_.fetch(index, *fetch, go_on); },
                        [&](sweep::Flush* flush) { archive_.flush(index, *flush, go_on); },
                        [&](sweep::Save* save) {
                          archive_.save(index, std::move(*save));
                          go_on();
                        }},
             sweep::Request(request));
}

void Crew::account(sweep::Spent spent, Duration took) {
  const double named = spent.computing + spent.recomputing + spent.packing + spent.saving;
  effort_.add({.computing = spent.computing,
               .recomputing = spent.recomputing,
               .packing = spent.packing,
               .saving = spent.saving,
               .other = std::max(seconds(took) - named, 0.0),
               .cell_steps = spent.cell_steps});
  busy_ += took;
  recent_.cell_steps += static_cast<double>(spent.cell_steps);
  recent_.busy += seconds(took);
}

void Crew::tick() {
  const double offered =
      seconds(host_.now() - std::exchange(last_tick_, host_.now())) * host_.threads();
  effort_.waiting += offered - seconds(std::exchange(busy_, {}));
  recent_ = {recent_.cell_steps * pace_memory, recent_.busy * pace_memory,
             (recent_.elapsed + offered) * pace_memory};
}

Report Crew::report() const {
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
    report.paces.push_back({setup_.placement.node_of_block[members_.begin()->first],
                            static_cast<float>(recent_.cell_steps / recent_.busy),
                            static_cast<float>(recent_.busy / recent_.elapsed)});
  }
  post_.add_to(report);
  archive_.add_to(report);
  return report;
}

EpochWork Crew::work() const {
  EpochWork work{epoch_, effort_.cell_steps};
  for (const auto& [index, member] : members_) {
    work.cells += problem_->blocks[sweep::original_of(*problem_, index)].cells;
  }
  return work;
}

Blocks Crew::blocks() const {
  Blocks blocks;
  for (const auto& [index, member] : members_) {
    if (!fault_) blocks[index] = member.seat;
  }
  return blocks;
}

}  // namespace adhex::worker
