#include "unit/node/fake_services.hpp"

#include <gtest/gtest.h>

#include <ranges>

#include "model/equation.hpp"

namespace adhex::node {
namespace {

constexpr Duration period = 50ms;
constexpr std::chrono::duration<double> rate_memory = 2s;  ///< As a real worker's.
/// A Position's step stands for this part of the job.
constexpr double fraction_per_step = 1e-6;

/// The threads that `job` gets if it wants `own`, when the pool evens out the jobs' times.
double share_of(double threads, Stage::RunId job, double own, const Stage::Wants& wants) {
  std::multiset<double> sorted{own};
  for (const auto& [run, want] : wants) {
    if (run != job) sorted.insert(want);
  }
  auto left = static_cast<double>(sorted.size());
  for (const double want : sorted) {
    const double share = std::min(want, threads / left--);
    if (want == own) return share;
    threads -= share;
  }
  return 0;
}

Manifest manifest_of(const Assignment& run, std::uint32_t save, const std::string& name) {
  return {{{run.id, run.epoch, save, name}}, {{run.epoch, run.placement}}};
}

}  // namespace

FakeServices::FakeServices(sim::World& world, Host& host, Stage& stage)
    : world_(world), host_(host), stage_(stage) {}

FakeServices::~FakeServices() {
  for (const auto& [job, run] : runs_) release_threads(run);
}

void FakeServices::describe(control::Offer& offer) const {
  offer.capacity.free_disk = free_disk;
  offer.capacity.checkpoints = checkpoints;
  offer.capacity.disk = disk;
  offer.capacity.room = room;
  offer.capacity.yieldable = yieldable;
  offer.capacity.removable = removable;
  offer.copies = copies;
  for (const model::Equation* equation : model::equations()) {
    offer.equations[equation->info().name] =
        stage_.other_models.contains(host_.name()) ? "other" : equation->info().version;
  }
  const auto is_draining = [this](const Member& member) {
    return member.state == Member::State::draining && member.name == host_.name();
  };
  offer.drained = view_ && stage_.wants[host_.name()].empty() &&
                  std::ranges::any_of(view_->members, is_draining);
}

void FakeServices::find_inputs(const std::string& /*owner*/, const std::vector<Hash>& contents,
                               std::function<void(std::vector<Hash>)> done) {
  std::vector<Hash> missing;
  std::ranges::set_intersection(contents, stage_.missing_inputs, std::back_inserter(missing));
  host_.after(world_.random.up_to(20ms), [=] { done(missing); });
}

void FakeServices::count_copies(std::vector<PieceId> pieces, bool /*thorough*/,
                                std::function<void(const store::Counted&)> done) {
  const auto is_single = [this](const PieceId& piece) {
    return stage_.items_on_one_machine.contains(piece.item);
  };
  const bool single = std::ranges::count(stage_.on_one_machine, pieces.front().item.job) > 0 ||
                      std::ranges::any_of(pieces, is_single);
  store::Counted counted{single ? stage_.their_copies : 2};
  counted.vouchers = {{single ? VoucherPair() : vouchers()},
                      std::vector<std::uint32_t>(pieces.size())};
  host_.after(1ms, [done, counted] { done(counted); });
}

VoucherPair FakeServices::vouchers() const {
  if (!view_) return {};
  std::vector<std::string_view> machines;
  std::vector<Voucher> all;
  for (const Member& member : std::views::reverse(view_->members)) {
    if (member.disk_fails || member.state > Member::State::draining) continue;
    if (std::ranges::count(machines, member.machine) > 0) continue;
    machines.emplace_back(member.machine);
    all.push_back({member.incarnation});
  }
  if (all.size() < 2) return {};
  return {all.front(), all[Zones(view_->members).second_of(machines)]};
}

void FakeServices::vouch(const Run& run, const Manifest& manifest) {
  const Assignment& given = run.assignment;
  const VoucherList list{{vouchers()}, std::vector<std::uint32_t>(given.job.problem.blocks.size())};
  leadership->vouch(given.id, given.epoch, {{manifest.items.front(), list}});
}

void FakeServices::start(const Assignment& assignment) {
  for (const Stage::Start& earlier : stage_.starts[assignment.id]) {
    EXPECT_NE(earlier.assignment.epoch, assignment.epoch) << "an epoch was started twice";
  }
  stage_.starts[assignment.id].push_back({world_.now(), assignment});
  end(assignment.id);
  Run& run = runs_[assignment.id] = {assignment, placement::demand_of(assignment.job)};
  run.weights = placement::weights_of(run.demand, assignment.placement);
  run.saved_at = run.moved_at = host_.now();
  run.ready_at = host_.now() + (assignment.epoch > 1 ? stage_.restart_takes : Duration{});
  run.standing.rates.assign(run.weights.size(), 0);
  if (assignment.progress) {
    run.standing.fraction_done = assignment.progress->position.step * fraction_per_step;
  }
  const Placement& placement = assignment.placement;
  for (std::size_t node = 0; node < placement.nodes.size(); ++node) {
    const double threads = std::min<double>(std::ranges::count(placement.node_of_block, node),
                                            assignment.shares[node].threads);
    run.most_threads.push_back(threads * (placement.nodes.size() > 1 ? stage_.duty : 1));
    stage_.wants[placement.nodes[node]][{assignment.id, this}] = run.most_threads.back();
  }
  host_.after(period, lifetime_.bind(std::bind_front(&FakeServices::tick, this, assignment.id,
                                                     assignment.epoch)));
}

void FakeServices::yield(JobId job, const std::string& cause, std::optional<Duration> within) {
  Run& run = runs_.at(job);
  if (within) run.deadline = std::min(run.deadline, host_.now() + *within);
  if (within || !stage_.unsaved.contains(job)) run.yield = cause;
}

void FakeServices::end(JobId job) {
  if (const auto run = runs_.extract(job)) release_threads(run.mapped());
}

void FakeServices::release_threads(const Run& run) {
  for (const NodeName& node : run.assignment.placement.nodes) {
    stage_.wants[node].erase({run.assignment.id, this});
  }
}

std::vector<RunningJob> FakeServices::running() const {
  std::vector<RunningJob> running;
  for (const auto& [job, run] : runs_) {
    Standing standing = run.standing;
    if (stage_.seem_done.contains(job)) standing.fraction_done = 1;
    running.push_back({job, run.assignment.epoch, standing});
  }
  return running;
}

/// Each node is taken to trade ghosts with the next in the placement.
std::vector<Trouble::Silence> FakeServices::silences(const Run& run) const {
  std::vector<Trouble::Silence> silences;
  const auto check = [&](const NodeName& witness, const NodeName& suspect) {
    const sim::SimHost& host = world_.host(suspect);
    if (!host.alive() || host.paused() || !world_.network.passes(suspect, witness)) {
      silences.push_back({witness, suspect});
    }
  };
  const std::vector<NodeName>& nodes = run.assignment.placement.nodes;
  for (std::size_t node = 1; node < nodes.size(); ++node) {
    check(nodes[node - 1], nodes[node]);
    check(nodes[node], nodes[node - 1]);
  }
  return silences;
}

void FakeServices::tick(JobId job, Epoch epoch) {
  if (!runs_.contains(job) || runs_.at(job).assignment.epoch != epoch) return;
  Run& run = runs_.at(job);
  if (run.over) return;
  host_.after(period, lifetime_.bind(std::bind_front(&FakeServices::tick, this, job, epoch)));
  if (const auto silent = silences(run); !silent.empty()) {
    if (host_.now() - run.moved_at > run.assignment.silence) conclude(run, {{"silence", silent}});
    return;
  }
  run.moved_at = host_.now();
  run.standing.cannot_save = stage_.unsaved.contains(job);
  if (host_.now() >= run.deadline && !run.recording) return conclude(run, Trouble{run.yield});
  if (run.standing.cannot_save && run.deadline == Duration::max()) run.yield.clear();
  if (host_.now() < run.ready_at) return;
  const std::vector<NodeName>& nodes = run.assignment.placement.nodes;
  run.standing.lack = stage_.stranded.contains(job) ? Lack::stranded : stage_.lack;
  const auto stuck = std::ranges::find_first_of(nodes, stage_.stuck);
  run.standing.stuck = stuck == nodes.end() ? std::nullopt : std::optional(*stuck);
  run.standing.lacks_room = stage_.crowded.contains(job);
  if (run.standing.lacks_room) return;
  if (run.standing.stuck || run.standing.lack != Lack::none) return;
  advance(run);
  const auto hanging = std::ranges::find_first_of(nodes, stage_.hanging);
  const auto short_one = std::ranges::find_first_of(nodes, stage_.short_of_memory);
  if (short_one != nodes.end()) {
    conclude(run, Trouble{.cause = "no memory", .unsound = true, .out_of_memory = *short_one});
  } else if (hanging != nodes.end()) {
    conclude(run,
             Trouble{.cause = "it hung", .unsound = true, .failed_on = *hanging, .hung = true});
  } else if (stage_.unsound.contains(job)) {
    conclude(run, Trouble{.cause = "the ledger is off", .unsound = true});
  } else if (!run.recording && (run.standing.fraction_done >= 1 || run.stop)) {
    conclude(run, std::nullopt);
  } else if (!run.recording && !run.standing.cannot_save &&
             host_.now() - run.saved_at >= stage_.save_every) {
    save(run);
  }
}

void FakeServices::advance(Run& run) {
  double slowest = 0;
  double work = 0;
  for (std::size_t node = 0; node < run.weights.size(); ++node) {
    const sim::SimHost& host = world_.host(run.assignment.placement.nodes[node]);
    const double threads = share_of(host.threads(), {run.assignment.id, this},
                                    run.most_threads[node], stage_.wants[host.name()]);
    slowest = std::max(slowest, run.weights[node].seconds * host.slowness / threads);
    work += run.weights[node].seconds;
    float& rate = run.standing.rates[node];
    rate += static_cast<float>((rate == 0 ? 1 : period / rate_memory) * (1 / host.slowness - rate));
  }
  use_threads(run, slowest);
  double& done = run.standing.fraction_done;
  const double more =
      std::min(seconds(period) / slowest * work / run.demand.core_seconds, 1 - done);
  done += more;
  stage_.core_seconds += more * run.demand.core_seconds;
  run.standing.position = {
      .evaluation = static_cast<int>(done * placement::evaluations(run.assignment.job)),
      .phase = Phase::forward,
      .step = static_cast<int>(done / fraction_per_step)};
  if (stage_.counts_beats)
    run.standing.position.beat = static_cast<int>(done * run.assignment.job.problem.beats.size());
}

/// What a job leaves of a node, because another holds it back, is there for the other jobs.
void FakeServices::use_threads(Run& run, double evaluation_seconds) {
  run.standing.busy.clear();
  for (std::size_t node = 0; node < run.weights.size(); ++node) {
    const sim::SimHost& host = world_.host(run.assignment.placement.nodes[node]);
    const double threads = run.weights[node].seconds * host.slowness / evaluation_seconds;
    stage_.wants[host.name()][{run.assignment.id, this}] = threads;
    run.standing.busy.push_back(static_cast<float>(threads / host.threads()));
  }
}

void FakeServices::save(Run& run) {
  const JobId job = run.assignment.id;
  const Epoch epoch = run.assignment.epoch;
  ++run.saves;
  run.recording = true;
  Progress progress{epoch, run.saves, run.standing.position,
                    manifest_of(run.assignment, run.saves, "state")};
  progress.state = stage_.state;
  if (stage_.inherits && run.assignment.progress) {
    const Manifest& earlier = run.assignment.progress->manifest;
    progress.manifest.items.push_back(earlier.items.back());
    progress.manifest.placements.insert(earlier.placements.begin(), earlier.placements.end());
  }
  vouch(run, progress.manifest);
  leadership->record(job, progress, [this, &run] {
    run.recording = false;
    run.saved_at = host_.now();
    if (!run.yield.empty() && !run.over) conclude(run, Trouble{run.yield});
  });
}

/// The loss tells which epoch found it.
void FakeServices::conclude(Run& run, const std::optional<Trouble>& trouble) {
  const JobId job = run.assignment.id;
  const Epoch epoch = run.assignment.epoch;
  run.over = true;
  release_threads(run);
  if (trouble) {
    leadership->report(job, epoch, *trouble);
  } else {
    leadership->note(job, epoch, stage_.awake);
    const Manifest manifest = manifest_of(run.assignment, run.saves + 1, "out");
    vouch(run, manifest);
    leadership->finish(
        job, epoch,
        {.loss = 1.0 * epoch, .manifest = manifest, .saved = !run.assignment.single_machine});
  }
}

}  // namespace adhex::node
