// Puts a node together from a real host, its records and the protocol logic.
#pragma once

#include <cstdint>
#include <memory>

#include "client/local_cluster.hpp"
#include "os/real_host.hpp"

namespace adhex::app {

std::unique_ptr<client::LocalCluster> start_local_cluster(const client::LocalNodes& nodes,
                                                          const client::Patience& patience = {});

struct LastingNode {
  std::uint64_t memory = 0;  ///< For jobs.
  std::string zone;
  Duration notice{};      ///< How long it may take to hand over and exit, after SIGTERM.
  bool is_named = false;  ///< By --name.
};

/// Runs a node of a lasting cluster until SIGTERM or SIGINT.
void run_node(const os::ClusterConfig& cluster, os::HostSettings settings, const LastingNode& own);

/// Runs a node of a LocalCluster until `lifeline` closes, and then removes that cluster's files.
void run_temporary_node(const os::ClusterConfig& cluster, os::HostSettings settings,
                        std::uint64_t memory, Descriptor lifeline);

}  // namespace adhex::app
