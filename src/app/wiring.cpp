#include "app/wiring.hpp"

#include <spdlog/spdlog.h>

#include "control/memory_records.hpp"
#include "control/node.hpp"
#include "etcd/keeper.hpp"
#include "os/machine.hpp"
#include "os/machine_name.hpp"

namespace adhex::app {
namespace {

constexpr int data_format = 1;

/// Enough to find the leader after the first keepers have gone, however large the cluster.
constexpr std::size_t most_seeds = 16;

struct Memory {
  std::uint64_t for_jobs = 0;
  std::optional<std::uint64_t> for_pieces;
};

/// Files on tmpfs are memory, and the kernel counts them against the same limit.
Memory share_out(std::uint64_t memory, const std::filesystem::path& data) {
  if (!os::is_in_memory(data)) return {memory};
  const std::uint64_t for_pieces = memory / 3;
  spdlog::warn(
      "{} is in memory, so its pieces get a third of what jobs would, {} MiB, and a reboot loses "
      "them",
      data.string(), for_pieces >> 20);
  return {memory - for_pieces, for_pieces};
}

control::NodeSettings node_settings(const os::ClusterConfig& cluster, const NodeName& name,
                                    const std::string& address, const Memory& memory) {
  control::NodeSettings settings{.address = address,
                                 .machine = name,
                                 .single_machine = cluster.single_machine,
                                 .expected_nodes = static_cast<std::uint32_t>(cluster.nodes.size()),
                                 .memory = memory.for_jobs,
                                 .most_piece_bytes = memory.for_pieces,
                                 .silence = cluster.silence};
  for (const NodeName& keeper : cluster.keepers) {
    settings.seeds.emplace(keeper, cluster.find(keeper)->address);
  }
  return settings;
}

/// A node of a cluster whose first node is its one keeper, and computes nothing.
class TemporaryNode {
 public:
  TemporaryNode(Host& host, const os::ClusterConfig& cluster, const Memory& memory)
      : records_(host, host.name() == cluster.keepers.front()),
        node_(host, records_, settings(cluster, host.name(), memory)) {}

 private:
  control::NodeSettings settings(const os::ClusterConfig& cluster, const NodeName& name,
                                 const Memory& memory) const {
    control::NodeSettings made = node_settings(cluster, name, cluster.find(name)->address, memory);
    made.computes = !records_.is_keeper();
    --made.expected_nodes;
    return made;
  }

  control::MemoryRecords records_;
  control::Node node_;
};

/// Another node's pieces and records would be taken for this one's, and then removed as garbage.
void claim_data_folder(const os::ClusterConfig& cluster, const NodeName& name,
                       const std::filesystem::path& data) {
  const std::filesystem::path file = data / "identity";
  const std::string ours =
      fmt::format("node {} of cluster {}, in data format {}\n", name, cluster.id, data_format);
  if (!std::filesystem::exists(file)) return os::write_file(file, ours);
  const std::string theirs(os::read_file(file).view());
  if (theirs == ours) return;
  // A damaged disk leaves it cut short or zeroed, and a keeper that stays away can stop a cluster.
  if (ours.starts_with(theirs.substr(0, theirs.find_last_not_of('\0') + 1))) {
    spdlog::warn("{} was damaged, and is written again", file.string());
    return os::write_file(file, ours);
  }
  const auto line = [](const std::string& text) { return text.substr(0, text.find('\n')); };
  bad_input("{} belongs to {:.200}; this is {}", data.string(), line(theirs), line(ours));
}

}  // namespace

std::unique_ptr<client::LocalCluster> start_local_cluster(const client::LocalNodes& nodes) {
  return std::make_unique<client::LocalCluster>(
      nodes, [](Host& host, const os::ClusterConfig& cluster) {
        return std::make_shared<TemporaryNode>(host, cluster, Memory());
      });
}

void run_node(const os::ClusterConfig& cluster, os::HostSettings settings, std::uint64_t memory) {
  const etcd::KeeperSettings place{.address = settings.address, .data = settings.data};
  os::RealHost host(cluster, std::move(settings));
  host.stop_on_signals();
  claim_data_folder(cluster, host.name(), place.data);

  control::NodeSettings node =
      node_settings(cluster, host.name(), place.address, share_out(memory, place.data));
  std::optional<os::MachineName> machine;
  if (!cluster.rehearsal) {
    node.machine =
        machine.emplace(cluster.id, os::machine_identity(os::Address::parse(place.address))).text();
  }
  for (const os::ListedNode& other : cluster.nodes) {
    if (node.seeds.size() < most_seeds) node.seeds.emplace(other.name, other.address);
  }
  spdlog::info("starting at {} on machine {}, with {} threads and {} MiB for jobs", place.address,
               node.machine, host.threads(), node.memory >> 20);
  etcd::Keeper keeper(host, cluster, place);
  const control::Node logic(host, keeper, node);
  host.run();
  spdlog::info("stopping");
}

void run_temporary_node(const os::ClusterConfig& cluster, os::HostSettings settings,
                        std::uint64_t memory, Descriptor lifeline) {
  const std::filesystem::path data = settings.data;
  const auto folder = client::ClusterFolder::around(data);
  os::RealHost host(cluster, std::move(settings));
  host.when_closed(std::move(lifeline), [&] { host.stop(); });
  const TemporaryNode node(host, cluster, share_out(memory, data));
  host.run();
  folder.remove(cluster);
}

}  // namespace adhex::app
