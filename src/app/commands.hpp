// The groups of commands, a file for each, in the order of `adhex --help`.
#pragma once

#include "app/command.hpp"

namespace adhex::app {

void add_run_commands(CLI::App& app);
void add_bench_command(CLI::App& app);
void add_models_command(CLI::App& app);
void add_queue_commands(CLI::App& app);
void add_status_command(CLI::App& app);
void add_membership_commands(CLI::App& app);

inline void add_commands([[maybe_unused]] CLI::App& app) {}

}  // namespace adhex::app
