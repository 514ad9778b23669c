// Real Guards on simulated hosts and the model of etcd, with a client that writes through them.
#pragma once

#include <fmt/format.h>

#include <deque>
#include <string>

#include "etcd/guard.hpp"
#include "model_replica.hpp"

namespace adhex::etcd::test {

struct ModelNode {
  sim::SimHost& host;
  Member::State state = Member::State::up;
  ModelDisk disk;
  std::uint64_t incarnation = 0;
  std::unique_ptr<ModelReplica> replica;
  std::unique_ptr<Guard> guard;
  std::string machine;  ///< If it has none of its own.

  bool serves() const { return guard && !host.paused() && guard->is_keeper(); }
};

class ModelCluster {
 public:
  /// With one keeper it is made as one machine.
  ModelCluster(std::uint64_t seed, int size, int keepers) : world(seed) {
    origin_.single_machine = keepers == 1;
    for (int index = 0; index < size; ++index) {
      origin_.nodes.push_back(fmt::format("n{}", index));
      nodes.push_back({world.add(origin_.nodes.back())});
    }
    origin_.keepers.assign(origin_.nodes.begin(), origin_.nodes.begin() + keepers);
    for (ModelNode& node : nodes) start(node);
    tick();
  }

  void start(ModelNode& node) {
    if (node.guard) return;
    node.host.start();
    ++node.incarnation;
    node.replica = std::make_unique<ModelReplica>(world, node.host, node.disk, etcd_);
    node.guard = std::make_unique<Guard>(node.host, *node.replica, GuardSettings{origin_, "here"});
  }

  static void kill(ModelNode& node) {
    node.host.kill();
    node.guard.reset();
    node.replica.reset();
  }

  /// Whether a write is acknowledged within `limit`.
  bool takes_a_write(Duration limit = std::chrono::seconds(60)) {
    const std::size_t before = acknowledged_.writes.size();
    return world.run_until([&] { return acknowledged_.writes.size() > before; }, limit);
  }

  std::vector<NodeName> keepers() const {
    return nodes_of(without_learner(acknowledged_.roster.seats));
  }
  std::int64_t generation() const { return acknowledged_.roster.position.generation; }
  const Roster& roster() const { return acknowledged_.roster; }

  /// As when `leader` has just admitted a node.
  void announce(const NodeName& leader) { send_view(leader); }

 private:
  ModelEtcd etcd_;

 public:
  sim::World world;
  std::deque<ModelNode> nodes;
  /// How often an answer lacked an acknowledged write, or had an older position than the last.
  int wrong_answers = 0;

 private:
  void tick() {
    ModelNode& node = nodes[world.random.below(nodes.size())];
    if (const auto held = node.serves() ? node.replica->write(++last_value_) : std::nullopt) {
      check(*held);
      send_view(node.host.name());
    }
    world.after(std::chrono::milliseconds(100), [this] { tick(); });
  }

  void check(const Contents& held) {
    if (!std::ranges::includes(held.writes, acknowledged_.writes) ||
        held.roster.position <= acknowledged_.roster.position) {
      ++wrong_answers;
    }
    acknowledged_ = held;
  }

  void send_view(const NodeName& leader) {
    View view{.leader = leader};
    for (const ModelNode& node : nodes) {
      const NodeName& name = node.host.name();
      const std::string machine = node.machine.empty() ? name : node.machine;
      view.members.push_back(
          {name, "here", machine, node.guard ? node.state : Member::State::down, node.incarnation});
      if (node.guard && node.guard->health().lagging)
        view.members.back().defect = Defect::Kind::records;
    }
    for (ModelNode& node : nodes) {
      if (node.guard && world.network.passes(leader, node.host.name())) node.guard->set_view(view);
    }
  }

  Origin origin_;
  Contents acknowledged_;
  int last_value_ = 0;
};

}  // namespace adhex::etcd::test
