// Real Guards on simulated hosts and the model of etcd, with a client that writes through them.
#pragma once

#include <fmt/format.h>

#include <cstdlib>
#include <deque>
#include <numeric>
#include <string>

#include "etcd/guard.hpp"
#include "model_replica.hpp"
#include "support/sweeps.hpp"

namespace adhex::etcd::test {

/// So many from `first`, unless ADHEX_GUARD_SEEDS or ADHEX_GUARD_FIRST_SEED says otherwise.
inline std::vector<std::uint64_t> seeds(std::uint64_t count, std::uint64_t first = 0) {
  const auto number = [](const char* name, std::uint64_t otherwise) -> std::uint64_t {
    const char* wanted = std::getenv(name);
    return wanted != nullptr ? std::stoull(wanted) : otherwise;
  };
  std::vector<std::uint64_t> all(number("ADHEX_GUARD_SEEDS", swept(count)));
  std::iota(all.begin(), all.end(), number("ADHEX_GUARD_FIRST_SEED", first));
  return all;
}

/// A story must hold on any seed.
inline std::uint64_t story_seed() { return seeds(1, 1).at(0); }

struct ModelNode {
  sim::SimHost& host;
  Member::State state = Member::State::up;
  ModelDisk disk;
  std::uint64_t incarnation = 0;
  std::unique_ptr<ModelReplica> replica;
  std::unique_ptr<Guard> guard;
  std::string machine;  ///< If it has none of its own.
  std::string zone;
  std::optional<Defect::Kind> defect;  ///< Beside that of an etcd that lags.
  bool has_notice = false;
  std::string address = fmt::format("{:@>4}", host.name());
  std::uint64_t hardware = checksum(host.name()).low | 1;
  std::uint64_t instance = hardware;  ///< A clone has another.
  bool is_named = false;
  bool has_had_name = false;

  bool serves() const { return guard && !host.paused() && guard->is_keeper(); }
};

class ModelCluster {
 public:
  /// With one keeper it is made as one machine.
  /// Only the first `listed` nodes, if that is given, are in the cluster's file and are started.
  ModelCluster(std::uint64_t seed, int size, int keepers, int listed = 0) : world(seed) {
    origin_.single_machine = keepers == 1;
    for (int index = 0; index < size; ++index) {
      origin_.nodes.push_back(fmt::format("n{}", index));
      nodes.push_back({world.add(origin_.nodes.back())});
    }
    origin_.keepers.assign(origin_.nodes.begin(), origin_.nodes.begin() + keepers);
    if (listed > 0) origin_.nodes.resize(listed);
    for (std::size_t index = 0; index < origin_.nodes.size(); ++index) start(nodes[index]);
    tick();
  }

  void start(ModelNode& node) {
    if (node.guard) return;
    node.host.start();
    ++node.incarnation;
    node.replica = std::make_unique<ModelReplica>(world, node.host, node.disk, etcd_);
    const auto catch_up = [&node](const Callback& synced) {
      if (node.serves() && node.replica->write(std::nullopt)) synced();
    };
    node.guard = std::make_unique<Guard>(node.host, *node.replica,
                                         GuardSettings{.origin = origin_,
                                                       .address = node.address,
                                                       .machine = node.hardware,
                                                       .instance = node.instance,
                                                       .is_named = node.is_named,
                                                       .has_had_name = node.has_had_name,
                                                       .catch_up = catch_up});
  }

  static void kill(ModelNode& node) {
    node.host.kill();
    node.guard.reset();
    node.replica.reset();
  }

  /// As when a firewall closes etcd's port.
  void cut_off_etcd_of(const NodeName& name) {
    world.network.mute = {name};
    world.network.tap = [this](const sim::Message& message) {
      world.deliver(message);
      return false;
    };
  }

  /// Whether a write is acknowledged within `limit`.
  bool takes_a_write(Duration limit = std::chrono::seconds(60)) {
    const int before = answers_;
    return world.run_until([&] { return answers_ > before; }, limit);
  }

  /// For a story that needs certain steps to work. It ends for a node that is killed.
  void set_lucky(bool is_lucky) {
    for (ModelNode& node : nodes) {
      if (node.replica) node.replica->is_lucky = is_lucky;
    }
  }

  /// The first founding works, so the seats are in the listed order and in generation 1.
  bool begin() {
    set_lucky(true);
    const bool serves = takes_a_write();
    set_lucky(false);
    pass_to_calm(std::chrono::seconds(10));
    return serves;
  }

  /// A keeper whose write has failed by chance counts as lost until its next. So none fails in the
  /// last 5 s of `span`.
  void pass_to_calm(Duration span) {
    world.run_for(span - std::chrono::seconds(5));
    set_lucky(true);
    world.run_for(std::chrono::seconds(5));
    set_lucky(false);
  }

  std::vector<NodeName> keepers() const {
    return nodes_of(without_learner(acknowledged_.roster.seats));
  }
  std::int64_t generation() const { return acknowledged_.roster.position.generation; }
  const Roster& roster() const { return acknowledged_.roster; }
  const Contents& contents() const { return acknowledged_; }

  const ModelEtcd& etcd() const { return etcd_; }

  /// As when `leader` has just admitted a node.
  void announce(const NodeName& leader) { send_view(leader); }

 private:
  ModelEtcd etcd_;

 public:
  sim::World world;
  std::deque<ModelNode> nodes;
  /// How often an answer lacked an acknowledged write, or had an older position than the last.
  int wrong_answers = 0;
  bool is_quiet = false;  ///< No job is changed, so the only writes are the leader's heartbeats.
  /// Sees each answer, whose last write is the one that it acknowledges, unless it is quiet.
  std::function<void(const ModelNode&, const Contents&)> on_answer;

 private:
  void tick() {
    ModelNode& node = nodes[world.random.below(nodes.size())];
    const auto value = is_quiet ? std::nullopt : std::optional(++last_value_);
    if (const auto held = node.serves() ? node.replica->write(value) : std::nullopt) {
      check(*held);
      if (on_answer) on_answer(node, *held);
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
    ++answers_;
  }

  Line line_of(const NodeName& leader) const {
    const auto name = [](const ModelNode& node) { return node.host.name(); };
    return std::ranges::find(nodes, leader, name)->guard->line();
  }

  void send_view(const NodeName& leader) {
    const auto follows = [line = line_of(leader)](const ModelNode& node) {
      return node.guard && node.guard->follows(line);
    };
    View view{.leader = leader};
    for (const ModelNode& node : nodes) {
      const NodeName& name = node.host.name();
      if (node.incarnation == 0) continue;
      const std::string machine = node.machine.empty() ? name : node.machine;
      view.members.push_back({name, "here", machine,
                              follows(node) ? node.state : Member::State::down, node.incarnation});
      view.members.back().zone = node.zone;
      view.members.back().has_notice = node.has_notice;
      view.members.back().defect = node.defect;
      if (!node.defect && node.guard && node.guard->health().lagging)
        view.members.back().defect = Defect::Kind::records;
    }
    for (ModelNode& node : nodes) {
      if (follows(node) && world.network.passes(leader, node.host.name()))
        node.guard->set_view(view);
    }
  }

  Origin origin_;
  Contents acknowledged_;
  int last_value_ = 0;
  int answers_ = 0;
};

}  // namespace adhex::etcd::test
