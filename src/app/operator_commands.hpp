// The commands of whoever runs a cluster.
#pragma once

#include <cstdint>
#include <optional>

#include "app/command.hpp"

namespace adhex::app {

void add_node_command(CLI::App& app);
void add_cluster_commands(CLI::App& app);
void add_user_commands(CLI::App& app);
void add_records_commands(CLI::App& app);

/// --threads and --memory, which are for each node.
void add_size_options(CLI::App& command, int& threads, std::uint64_t& memory);
void add_notice_option(CLI::App& command, std::optional<double>& seconds);

}  // namespace adhex::app
