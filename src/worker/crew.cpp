#include "worker/crew.hpp"

#include <algorithm>
#include <limits>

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
      setup_(setup),
      changed_(changed),
      post_(host, job, epoch, setup, [this](std::size_t index) { resume(index); }),
      archive_(host, pieces, job, epoch, setup, count_here(setup, host.name()), std::move(changed)),
      last_tick_(host.now()) {
  const auto problem = std::make_shared<const model::Problem>(setup.job.problem);
  const auto here = std::make_shared<std::set<BlockId>>();
  fault_ = guarded([&] {
    for (std::size_t index = 0; index < problem->blocks.size(); ++index) {
      if (setup.placement.of(index) != host.name()) continue;
      here->insert(problem->blocks[index].id);
      const auto kept = earlier.find(index);
      auto block =
          kept == earlier.end() ? std::make_shared<sweep::Block>(problem, index) : kept->second;
      block->reset();
      block->desk().clock = [&host] { return seconds(host.now()); };
      block->desk().is_remote = [here](BlockId id) { return !here->contains(id); };
      members_[index].block = std::move(block);
    }
  });
}

void Crew::begin(Stage stage) {
  if (unfinished_ > 0 || fault_) return;
  stage_ = stage.number;
  totals_ = {};
  unfinished_ = members_.size();
  const auto ops = std::make_shared<const std::vector<sweep::Op>>(std::move(stage.ops));
  for (auto& [index, member] : members_) {
    member.tick = member.block->desk().tick = stage.first_tick;
    member.block->start(ops);
    resume(index);
  }
}

void Crew::resume(std::size_t index) {
  Member& member = members_.at(index);
  member.running = true;
  member.block->desk().save_plan = save_plan_;
  const auto turn = std::make_shared<Turn>();
  const auto work = [turn, block = member.block] {
    turn->fault = guarded([&] { turn->request = block->resume(); });
  };
  const auto done = lifetime_.bind([this, turn, index, &member](Duration took) {
    member.running = false;
    member.tick = member.block->desk().tick;
    account(std::exchange(member.block->desk().spent, {}), took);
    if (turn->request != nullptr) return serve(index, *turn->request);
    if (turn->fault) {
      fault_ = turn->fault;
      return changed_();
    }
    totals_.add(member.block->totals());
    if (--unfinished_ == 0) changed_();
  });
  const model::Problem& problem = setup_.job.problem;
  const double cost = estimated_seconds(setup_.job, problem.blocks[index]) /
                      (3.0 * problem.rounds() * static_cast<double>(problem.beats.size()));
  host_.compute(
      {work, done, job_, member.turns++, cost, lifetime_.bind([this] { give_up_turn(); })});
}

void Crew::give_up_turn() {
  fault_ = {Fault::Kind::unsound, fmt::format("a computation on {} never ended", host_.name())};
  changed_();
}

void Crew::serve(std::size_t index, const sweep::Request& request) {
  const auto go_on = [this, index] { resume(index); };
  std::visit(Overloaded{[&](sweep::Swap* swap) { post_.swap(index, *swap); },
                        [&](sweep::Fetch* fetch) { archive_.fetch(index, *fetch, go_on); },
                        [&](sweep::Flush*) { archive_.flush(index, go_on); },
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

Blocks Crew::idle_blocks() const {
  Blocks blocks;
  for (const auto& [index, member] : members_) {
    if (!member.running && !fault_) blocks[index] = member.block;
  }
  return blocks;
}

}  // namespace adhex::worker
