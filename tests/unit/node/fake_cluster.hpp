// Real agents on simulated hosts, with fake services. The nodes are n0, n1, ...
#pragma once

#include <spdlog/spdlog.h>

#include "node/agent.hpp"
#include "unit/node/fake_services.hpp"
#include "unit/node/flaky_records.hpp"
#include "unit/placement/jobs.hpp"

namespace adhex::node {

using placement::as_fit;
using placement::job_of;
using placement::job_taking;

inline const User alice{"alice"};
inline const User bob{"bob"};
inline const User admin{"admin", true};

struct Layout {
  int nodes = 4;
  int threads = 1;
  int keepers = 3;
  std::uint64_t memory = std::uint64_t{64} << 30;
  std::uint64_t seed = 1;
  bool lasts = true;   ///< If not, one more node leads and computes nothing, as under `adhex run`.
  int late_nodes = 0;  ///< That the cluster's file lists too, and the test may add.
  bool tries_speeds = false;
};

class FakeCluster {
 public:
  /// Returns once every node is up.
  explicit FakeCluster(const Layout& layout = {}) : world(layout.seed), layout_(layout) {
    spdlog::set_level(spdlog::level::off);
    for (int node = 0; node < layout.keepers; ++node) records.keepers.push_back(name(node));
    if (!layout.lasts) {
      records.keepers = {"leader"};
      add("leader");
    }
    for (int node = 0; node < layout.nodes; ++node) add(name(node));
    ask(admin, jobs::GetView{static_cast<std::uint32_t>(layout.nodes), 10s});
  }

  static NodeName name(int node) { return "n" + std::to_string(node); }

  void add(const NodeName& name) {
    world.add(name, layout_.threads);
    run_on(name);
  }
  void kill(const NodeName& name) {
    world.host(name).kill();
    nodes_.erase(name);
  }
  void restart(const NodeName& name) {
    if (nodes_.contains(name)) kill(name);
    world.host(name).start();
    run_on(name);
  }

  void give_notice(const NodeName& name, Duration length) {
    nodes_.at(name)->agent.take_notice(length);
  }

  FakeServices& services(const NodeName& name) { return nodes_.at(name)->services; }
  const View& view(const NodeName& name) const { return nodes_.at(name)->agent.view(); }
  NodeName leader() { return ask(admin, jobs::GetView{}).leader; }

  /// One try, at one node. Nothing if it is unavailable.
  template <class Call>
  std::optional<typename Call::Reply> ask_once(const NodeName& node, const User& user,
                                               const Call& call) {
    const sim::Answer answer = world.call_and_wait(
        node, Service::jobs, user, jobs::encode_request(call), patience_of(call) + 6s);
    if (answer.failure) throw Failure(*answer.failure);
    return answer.reply ? jobs::read_reply<Call>(*answer.reply) : std::nullopt;
  }

  template <class Call>
  typename Call::Reply ask(const User& user, const Call& call) {
    for (int attempt = 0; attempt < 20; ++attempt) {
      if (auto reply = ask_once(any_node(), user, call)) return std::move(*reply);
    }
    fail("the cluster stayed unavailable");
  }

  JobId submit(const User& user, const Job& job, const std::string& queue = {}) {
    return ask(user, jobs::Submit{std::to_string(world.random.next()), queue, job}).id;
  }
  JobStatus status(JobId id) { return ask(admin, jobs::Status{id}); }

  JobStatus wait(JobId id, Duration limit = 10min) {
    const Duration deadline = world.now() + limit;
    while (true) {
      const JobStatus status = ask(admin, jobs::Status{id, 10s});
      if (status.released || world.now() > deadline) return status;
    }
  }

  /// Runs until the job's driver has been started `count` times.
  Stage::Start start_of(JobId id, std::size_t count = 1, Duration limit = 60s) {
    if (!world.run_until([&] { return stage.starts[id].size() >= count; }, limit)) {
      fail("job {} was not started {} times", id, count);
    }
    return stage.starts[id][count - 1];
  }

  NodeName any_node() {
    const NodeName& node = std::next(nodes_.begin(), world.random.below(nodes_.size()))->first;
    return world.host(node).paused() ? any_node() : node;
  }

  /// A running node that is a keeper, if a few draws find one.
  NodeName any_keeper() {
    NodeName node = any_node();
    for (int draw = 0; draw < 30 && std::ranges::count(records.keepers, node) == 0; ++draw) {
      node = any_node();
    }
    return node;
  }

  sim::World world;
  SharedTable records;
  Stage stage;
  std::map<NodeName, std::string> machines;    ///< From a node's next start. By default, its name.
  std::map<NodeName, std::uint64_t> memories;  ///< The same. By default, the layout's.
  std::map<NodeName, std::uint64_t> volumes;   ///< The same. By default, none.
  std::map<NodeName, std::string> zones;       ///< The same.
  std::map<NodeName, JobId> crashes;           ///< The note that a node finds at its next start.
  int speed_trials = 0;                        ///< Counts each thread's.

 private:
  struct Running {
    Running(FakeCluster& cluster, Host& host, control::NodeSettings settings)
        : records(cluster.world, host, cluster.records),
          services(cluster.world, host, cluster.stage),
          agent(host, records, std::move(settings), services) {
      services.leadership = &agent.leadership();
    }
    FlakyRecords records;
    FakeServices services;
    Agent agent;
  };

  void run_on(const NodeName& name) {
    control::NodeSettings settings{
        .address = name + ":1",
        .machine = machines.contains(name) ? machines.at(name) : name,
        .single_machine = layout_.nodes == 1,
        .expected_nodes = static_cast<std::uint32_t>(layout_.nodes + layout_.late_nodes),
        .memory = layout_.memory};
    if (memories.contains(name)) settings.memory = memories.at(name);
    if (const auto crash = crashes.extract(name))
      settings.crash = {crash.mapped(), world.random.next()};
    if (layout_.tries_speeds) settings.speed_trial = [this] { return ++speed_trials > 0; };
    settings.volume = volumes[name];
    settings.zone = zones[name];
    settings.computes = name != "leader";
    settings.has_memory = [this, name] { return !stage.without_memory.contains(name); };
    for (const NodeName& keeper : records.keepers) settings.seeds[keeper] = keeper + ":1";
    nodes_[name] = std::make_unique<Running>(*this, world.host(name), settings);
  }

  Layout layout_;
  std::map<NodeName, std::unique_ptr<Running>> nodes_;
};

}  // namespace adhex::node
