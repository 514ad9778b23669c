// One `adhex node` process on this machine. Its socket listens before it starts, so no other
// program can take its port, and nothing sent to it meanwhile is lost.
#pragma once

#include <array>
#include <csignal>
#include <cstdint>
#include <filesystem>
#include <string>

#include "os/config.hpp"
#include "os/files.hpp"
#include "os/process.hpp"

namespace adhex::client {

inline const std::string loopback = "127.0.0.1";
inline constexpr int most_threads = 1024;
/// With which a batch system may tell every process of a job to end.
inline constexpr std::array notice_signals{SIGINT, SIGTERM, SIGHUP, SIGUSR1, SIGUSR2};

/// Nodes that share this machine. With 0, its cores or its memory are split evenly among them.
struct LocalNodes {
  int count = 1;
  int threads = 0;                ///< For each node.
  std::uint64_t memory = 0;       ///< For each node.
  std::filesystem::path program;  ///< The `adhex` command; by default this program.
  /// In place of `count` and `memory`: one node on each machine of this Slurm allocation.
  bool slurm = false;
  NodeName only_machine;  ///< Of that allocation, if not all.
};

/// `nodes` with its defaults filled in. Numbers out of range are bad input.
LocalNodes with_defaults(LocalNodes nodes);

NodeName local_node_name(std::size_t index);

/// A local cluster's files, lasting or temporary.
struct ClusterFolder {
  std::filesystem::path root;

  std::filesystem::path config() const { return root / "cluster.toml"; }
  std::filesystem::path node(const NodeName& name) const { return root / "nodes" / name; }
  std::filesystem::path data(const NodeName& name) const { return node(name) / "data"; }

  /// The folder in which `data` is a node's data folder.
  static ClusterFolder around(const std::filesystem::path& data) {
    return {data.parent_path().parent_path().parent_path()};
  }
  /// Removes what `cluster` put here. Each of its nodes may do so, once it has stopped writing.
  void remove(const os::ClusterConfig& cluster) const;
};

/// `nodes` has its defaults filled in. With a `lifeline`, the node is temporary, and ends when that
/// pipe closes.
os::Command node_command(const ClusterFolder& folder, const NodeName& name, const LocalNodes& nodes,
                         const Descriptor& listener, const Descriptor& lifeline = {});

}  // namespace adhex::client
