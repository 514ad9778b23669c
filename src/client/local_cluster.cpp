#include "client/local_cluster.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <future>
#include <mutex>

#include "base/fork.hpp"
#include "os/real_host.hpp"
#include "os/socket.hpp"

namespace adhex::client {
namespace {

const NodeName leader_name = "leader";

/// The nodes hold the reading end. Only this process holds the other, so they see it close.
struct Lifeline {
  Lifeline() {
    std::array<int, 2> ends{};
    if (::pipe2(ends.data(), O_CLOEXEC) != 0) os::fail_with_errno("make", "a pipe");
    theirs = Descriptor(ends[0]);
    ours = Descriptor(ends[1]);
  }
  Descriptor theirs;
  Descriptor ours;
};

/// The leader's comes first.
os::ClusterConfig temporary_cluster(const std::vector<Descriptor>& listeners) {
  std::vector<os::ListedNode> nodes;
  nodes.reserve(listeners.size());
  for (const Descriptor& listener : listeners) {
    nodes.push_back({nodes.empty() ? leader_name : local_node_name(nodes.size() - 1),
                     os::Address{loopback, os::port_of(listener)}.text()});
  }
  os::ClusterConfig cluster = os::make_cluster(std::move(nodes), true);
  cluster.keepers = {leader_name};
  cluster.temporary = true;
  cluster.single_machine = listeners.size() == 2;
  return cluster;
}

}  // namespace

/// Destroyed from the bottom up: first the processes, and the folder once nothing writes to it.
struct LocalCluster::Parts {
  os::TemporaryFolder folder;
  os::ClusterConfig config;
  Lifeline lifeline;
  std::optional<os::RealHost> host;
  /// A forked child's copies would keep the nodes alive, and hide from clients that we have gone.
  ParentOnly our_lifeline{lifeline.ours.get()};
  std::optional<ParentOnly> our_listener;
  std::vector<os::Process> nodes;
  std::mutex mutex;  ///< For `nodes`.
  std::shared_future<void> leading;
};

LocalCluster::LocalCluster(const LocalNodes& nodes, const StartLeader& start_leader)
    : parts_(std::make_unique<Parts>()) {
  const LocalNodes sized = with_defaults(nodes);
  const ClusterFolder folder{parts_->folder.path()};
  std::vector<Descriptor> listeners(sized.count + 1);
  for (Descriptor& listener : listeners) listener = os::listen_on({loopback, 0});
  parts_->config = temporary_cluster(listeners);
  os::write_config(folder.config(), parts_->config);

  for (int i = 0; i < sized.count; ++i) {
    os::Command command = node_command(folder, local_node_name(i), sized, listeners[i + 1]);
    command.arguments.insert(command.arguments.end(), {"--lifeline", "4"});
    command.descriptors.push_back(parts_->lifeline.theirs.get());
    parts_->nodes.emplace_back(command);
  }

  const int listener = listeners.front().get();
  os::RealHost& host = parts_->host.emplace(
      parts_->config, os::HostSettings{.name = leader_name,
                                       .data = folder.data(leader_name),
                                       .threads = 0,
                                       .listener = std::move(listeners.front())});
  parts_->our_listener.emplace(listener);
  parts_->leading = std::async(std::launch::async, [&host, start_leader, &config = parts_->config] {
    const std::shared_ptr<void> leader = start_leader(host, config);
    host.run();
  });
}

LocalCluster::~LocalCluster() {
  parts_->host->stop();
  parts_->leading.wait();
  for (os::Process& node : parts_->nodes) node.signal(SIGKILL);
}

const os::ClusterConfig& LocalCluster::config() const { return parts_->config; }

std::filesystem::path LocalCluster::config_file() const {
  return ClusterFolder{parts_->folder.path()}.config();
}

std::vector<pid_t> LocalCluster::pids() const {
  std::vector<pid_t> pids;
  for (const os::Process& node : parts_->nodes) pids.push_back(node.pid());
  return pids;
}

std::vector<NodeName> LocalCluster::ended() {
  const std::lock_guard lock(parts_->mutex);
  std::vector<NodeName> names;
  for (std::size_t i = 0; i < parts_->nodes.size(); ++i) {
    if (parts_->nodes[i].exit_code()) names.push_back(local_node_name(i));
  }
  return names;
}

void LocalCluster::check_alive() {
  const std::shared_future<void> leading = parts_->leading;
  if (leading.wait_for(Duration()) == std::future_status::ready) leading.get();
}

}  // namespace adhex::client
