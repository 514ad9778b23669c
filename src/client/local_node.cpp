#include "client/local_node.hpp"

#include <algorithm>

#include "os/machine.hpp"

namespace adhex::client {

LocalNodes with_defaults(LocalNodes nodes) {
  constexpr int most_nodes = 512;
  if (nodes.count < 1 || nodes.count > most_nodes) {
    bad_input("a local cluster has from 1 to {} nodes, not {}", most_nodes, nodes.count);
  }
  if (nodes.threads < 0 || nodes.threads > most_threads) {
    bad_input("a node has from 1 to {} threads, not {}", most_threads, nodes.threads);
  }
  if (nodes.program.empty()) nodes.program = os::this_program();
  if (nodes.slurm) return nodes;  // Each machine sizes its own node.
  if (nodes.threads == 0) nodes.threads = std::max(1, os::usable_cores() / nodes.count);
  if (nodes.memory == 0) nodes.memory = os::memory_for_jobs(nodes.threads) / nodes.count;
  return nodes;
}

NodeName local_node_name(std::size_t index) { return fmt::format("n{}", index); }

void ClusterFolder::remove(const os::ClusterConfig& cluster) const {
  namespace fs = std::filesystem;
  std::error_code error;
  for (const os::ListedNode& listed : cluster.nodes) {
    // remove_all gives up if another process takes a file from under it.
    do {
      fs::remove_all(node(listed.name), error);
    } while (error == std::errc::no_such_file_or_directory && fs::exists(node(listed.name), error));
  }
  for (const fs::path& left : {config(), root / "nodes", root}) fs::remove(left, error);
}

os::Command node_command(const ClusterFolder& folder, const NodeName& name, const LocalNodes& nodes,
                         const Descriptor& listener, const Descriptor& lifeline) {
  os::Command command{.program = nodes.program,
                      .arguments = {"node", "--cluster", folder.config(), "--name", name, "--data",
                                    folder.data(name), "--threads", std::to_string(nodes.threads),
                                    "--memory", std::to_string(nodes.memory), "--listener", "3"},
                      .descriptors = {listener.get()}};
  if (lifeline) {
    command.arguments.insert(command.arguments.end(), {"--lifeline", "4"});
    command.descriptors.push_back(lifeline.get());
  }
  return command;
}

}  // namespace adhex::client
