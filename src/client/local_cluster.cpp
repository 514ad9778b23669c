#include "client/local_cluster.hpp"

#include <csignal>
#include <future>
#include <mutex>

#include "base/fork.hpp"
#include "client/absences.hpp"
#include "client/slurm_step.hpp"
#include "os/real_host.hpp"
#include "os/socket.hpp"

namespace adhex::client {
namespace {

const NodeName leader_name = "leader";

/// The leader comes first.
os::ClusterConfig temporary_cluster(const os::Address& leader, std::vector<os::ListedNode> nodes) {
  nodes.insert(nodes.begin(), {leader_name, leader.text()});
  os::ClusterConfig cluster = os::make_cluster(std::move(nodes), true);
  cluster.keepers = {leader_name};
  cluster.temporary = true;
  cluster.single_machine = cluster.nodes.size() == 2;
  return cluster;
}

/// Removes `folder` once `lifeline` closes. Local nodes do that themselves.
os::Command remover_of(const std::filesystem::path& folder, const Descriptor& lifeline) {
  return {
      .program = "/bin/sh",
      .arguments = {"-c", R"(trap '' INT TERM HUP USR1 USR2; read -r _; command -p rm -rf "$0")",
                    folder},
      .input = lifeline.get()};
}

}  // namespace

/// Destroyed from the bottom up: first the processes, and the folder once nothing writes to it.
struct LocalCluster::Parts {
  ClusterFolder folder{os::TemporaryFolder::new_path()};
  os::ClusterConfig config;
  /// The nodes hold the reading end. Only this process holds the other, so they see it close.
  os::Pipe lifeline;
  /// From before the folder exists, until a local node has started.
  std::optional<os::Process> remover{remover_of(folder.root, lifeline.reading)};
  os::TemporaryFolder scratch{folder.root};
  std::optional<os::RealHost> host;
  /// A forked child's copies would keep the nodes alive, and hide from clients that we have gone.
  ParentOnly our_lifeline{lifeline.writing.get()};
  std::optional<ParentOnly> our_listener;
  std::vector<os::Process> nodes;
  std::mutex mutex;  ///< For `nodes`.
  // On Slurm, in place of `nodes`:
  std::unique_ptr<slurm::Step> step;
  std::unique_ptr<Absences> absences;
  std::shared_future<void> leading;

  void start_here(const LocalNodes& sized, const os::Address& leader) {
    std::vector<Descriptor> listeners;
    std::vector<os::ListedNode> listed;
    for (int i = 0; i < sized.count; ++i) {
      listeners.push_back(os::listen_on({loopback, 0}));
      listed.push_back(
          {local_node_name(i), os::Address{loopback, os::port_of(listeners[i])}.text()});
    }
    config = temporary_cluster(leader, listed);
    os::write_config(folder.config(), config);
    for (int i = 0; i < sized.count; ++i)
      nodes.emplace_back(
          node_command(folder, listed[i].name, sized, listeners[i], lifeline.reading));
    remover.reset();
  }

  void start_on_slurm(const LocalNodes& sized, const os::Address& leader,
                      const Patience& patience) {
    remover.emplace(remover_of(folder.root, lifeline.reading));
    step = slurm::Step::start(sized, patience);
    config = temporary_cluster(leader, step->nodes());
    os::write_config(folder.config(), config);
    step->start_nodes(config);
    absences = std::make_unique<Absences>(config);
  }
};

LocalCluster::LocalCluster(const LocalNodes& nodes, const StartLeader& start_leader,
                           const Patience& patience)
    : parts_(std::make_unique<Parts>()) {
  const LocalNodes sized = with_defaults(nodes);
  os::Address address{nodes.slurm ? slurm::own_host() : loopback, 0};
  Descriptor listening = os::listen_on(address);
  address.port = os::port_of(listening);
  nodes.slurm ? parts_->start_on_slurm(sized, address, patience)
              : parts_->start_here(sized, address);

  const int listener = listening.get();
  os::RealHost& host = parts_->host.emplace(
      parts_->config, os::HostSettings{.name = leader_name,
                                       .data = parts_->folder.data(leader_name),
                                       .threads = 0,
                                       .listener = std::move(listening)});
  parts_->our_listener.emplace(listener);
  parts_->leading = std::async(std::launch::async, [&host, start_leader, &config = parts_->config] {
    const std::shared_ptr<void> leader = start_leader(host, config);
    host.run();
  });
}

LocalCluster::~LocalCluster() {
  if (parts_->step) {
    for (const NodeName& node : ended()) parts_->step->give_up(node);
  }
  parts_->absences.reset();
  parts_->host->stop();
  parts_->leading.wait();
  for (os::Process& node : parts_->nodes) node.signal(SIGKILL);
}

const os::ClusterConfig& LocalCluster::config() const { return parts_->config; }

std::filesystem::path LocalCluster::config_file() const { return parts_->folder.config(); }

std::vector<pid_t> LocalCluster::pids() const {
  std::vector<pid_t> pids;
  for (const os::Process& node : parts_->nodes) pids.push_back(node.pid());
  return pids;
}

std::vector<NodeName> LocalCluster::ended() {
  const std::lock_guard lock(parts_->mutex);
  std::vector<NodeName> names;
  for (std::size_t i = 1; i < config().nodes.size(); ++i) {
    const NodeName& name = config().nodes[i].name;
    const bool has_ended = parts_->step
                               ? parts_->step->has_ended(name) || parts_->absences->is_gone(name)
                               : parts_->nodes[i - 1].exit_code().has_value();
    if (has_ended) names.push_back(name);
  }
  return names;
}

void LocalCluster::heed_time_limit() {
  if (parts_->step) parts_->step->heed_time_limit();
}

void LocalCluster::check_alive() {
  const std::shared_future<void> leading = parts_->leading;
  if (leading.wait_for(Duration()) == std::future_status::ready) leading.get();
}

}  // namespace adhex::client
