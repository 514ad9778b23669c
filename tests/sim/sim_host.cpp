#include "sim/sim_host.hpp"

#include <algorithm>

#include "base/numerics.hpp"

namespace adhex::sim {
namespace {

constexpr double share_of_tasks_out_of_turn = 0.1;

void perform(const Task& task) {
  const FlushSubnormals flush;
  task.work();
}

}  // namespace

SimHost::SimHost(World& world, NodeName name, int threads)
    : world_(world),
      name_(std::move(name)),
      threads_(threads),
      process_(world, name_),
      disk_(world, world.random, process_) {
  start();
}

Duration SimHost::now() const { return origin_ + world_.now(); }

void SimHost::after(Duration delay, Callback callback) {
  process_.after(delay, std::move(callback));
}

std::uint64_t SimHost::random() { return world_.random.next(); }

void SimHost::send(const NodeName& to, Channel channel, Bytes message) {
  if (alive()) world_.transmit(*this, {name_, to, channel, std::move(message)});
}

void SimHost::listen(Channel channel, Listener listener) {
  listeners_[channel] = std::move(listener);
}

/// The kernel's keepalives are charged as one message.
void SimHost::keep_link(const NodeName& node, bool open) {
  if (world_.tunnels && open && node != name_)
    world_.tunnels->pass({name_, process_}, {node, world_.host(node).process_}, 0);
}

std::optional<Duration> SimHost::last_heard(const NodeName& node) const {
  const auto heard = heard_.find(node);
  return heard == heard_.end() ? std::nullopt : std::optional(heard->second);
}

Absence SimHost::absence(const NodeName& node) const {
  const auto host = world_.hosts_.find(node);
  const Network& network = world_.network;
  if (network.cuts_refuse && network.cuts.contains({name_, node})) return Absence::dead;
  if (host == world_.hosts_.end() || !host->second->powered_ || !network.passes(name_, node) ||
      !network.passes(node, name_)) {
    return Absence::cut_off;
  }
  if (world_.tunnels && !world_.tunnels->is_open(process_, host->second->process_))
    return Absence::cut_off;
  return host->second->alive() ? Absence::paused : Absence::dead;
}

void SimHost::serve(Service service, Handler handler) { handlers_[service] = std::move(handler); }

void SimHost::receive(const Message& message) {
  world_.actor = name_;
  heard_[message.from] = now();
  const auto listener = listeners_.find(message.channel);
  if (listener == listeners_.end() || !listener->second) return;
  try {
    listener->second(message.from, message.bytes);
  } catch (const Failure& failure) {
    world_.rejections.push_back(fmt::format("{} to {}: {}", message.from, name_, failure.what()));
  }
}

void SimHost::compute(Task task) {
  if (!alive()) return;
  waiting_.push_back(std::move(task));
  if (running_ < threads_) after({}, [this] { start_tasks(); });
}

Task SimHost::take_task() {
  const auto turn = [&](const Task& task) {
    return std::tuple(time_of_group_[task.group], task.group, task.rank);
  };
  const auto next = world_.random.chance(share_of_tasks_out_of_turn)
                        ? waiting_.begin() + std::ptrdiff_t(world_.random.below(waiting_.size()))
                        : std::ranges::min_element(waiting_, {}, turn);
  Task task = std::move(*next);
  waiting_.erase(next);
  return task;
}

void SimHost::hang(Task task) {
  --tasks_to_hang;
  ++running_;
  after(task.patience(), [this, overdue = std::move(task.overdue), owner = task.owner] {
    --running_;
    overdue();
    start_tasks();
  });
}

void SimHost::work_on(const Task& task) const {
  computing_ = this;
  perform(task);
  computing_ = nullptr;
}

void SimHost::conclude(const Task& task, Duration spent) {
  if (!task.then) return task.done ? task.done(spent) : void();
  Sequel sequel = task.then(spent);
  std::ranges::move(sequel.tasks, std::back_inserter(waiting_));
  if (sequel.done) after(world_.random.up_to(Duration(20)), std::move(sequel.done));
}

// A real task works all through its time. Here it works at the start or at the end, by chance, so
// that the event thread can't rely on either.
void SimHost::start_tasks() {
  while (running_ < threads_ && !waiting_.empty()) {
    Task task = take_task();
    if (tasks_to_hang > 0 && task.overdue) {
      hang(std::move(task));
      continue;
    }
    const double cost = task.cost * slowness * (0.5 + world_.random.fraction());
    const Duration spent = from_seconds(cost) + world_.random.up_to(Duration(20));
    const bool early = world_.random.chance(0.5);
    time_of_group_[task.group] += spent;
    ++running_;
    if (early) work_on(task);
    after(spent, [this, task = std::move(task), spent, early] {
      if (!early) work_on(task);
      --running_;
      conclude(task, spent);
      start_tasks();
    });
  }
}

void SimHost::kill() {
  process_.kill();
  disk_.lose_process();
  listeners_.clear();
  handlers_.clear();
  heard_.clear();
  waiting_.clear();
  time_of_group_.clear();
  running_ = 0;
}

void SimHost::lose_power() {
  powered_ = false;
  process_.kill();
  disk_.lose_power();
  kill();
}

void SimHost::start() {
  powered_ = true;
  origin_ = world_.random.up_to(std::chrono::hours(1)) - world_.now();
  process_.start();
}

}  // namespace adhex::sim
