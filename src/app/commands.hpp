// The groups of commands, a file for each, in the order of `adhex --help`.
#pragma once

#include "app/command.hpp"
#include "app/operator_commands.hpp"

namespace adhex::app {

void add_run_commands(CLI::App& app);
void add_bench_command(CLI::App& app);
void add_models_command(CLI::App& app);
void add_queue_commands(CLI::App& app);
void add_status_command(CLI::App& app);
void add_membership_commands(CLI::App& app);
void add_slurm_task_command(CLI::App& app);

inline void add_commands(CLI::App& app) {
  add_run_commands(app);
  add_bench_command(app);
  add_models_command(app);
  add_queue_commands(app);
  add_status_command(app);
  add_cluster_commands(app);
  add_membership_commands(app);
  add_node_command(app);
  add_slurm_task_command(app);
  add_user_commands(app);
  add_records_commands(app);
}

}  // namespace adhex::app
