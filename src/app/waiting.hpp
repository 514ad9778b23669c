// How commands wait: Ctrl-C ends them tidily, and a delay is explained on stderr.
#pragma once

#include "app/command.hpp"
#include "client/client.hpp"

namespace adhex::app {

/// From now on, SIGINT, SIGTERM and SIGHUP interrupt the waits, so that destructors run. A second
/// SIGINT or SIGTERM ends the process at once.
void catch_interrupts();
/// It does that too.
client::Patience terminal_patience();

/// Lets the waits go on after an interrupt. The next one still ends the process at once.
void resume_after_interrupt();
/// Whether the interrupt was SIGTERM or SIGHUP, as from a reboot. Only Ctrl-C is surely the user's.
bool is_told_to_end();

/// Slurm sends SIGTERM as a notice, and again at the end. From now on it never counts as a second.
void take_sigterm_as_notice();
/// Whether such a notice has come.
bool has_notice();

struct ClientOptions : CommonOptions {
  double timeout = 0;  ///< Seconds for which one call may fail; 0 is for ever.
};

/// --timeout for a command that only asks or tells the cluster something.
inline constexpr double brief_timeout = client::brief_timeout.count();

/// Adds --cluster and --timeout.
void add_client_options(CLI::App& command, ClientOptions& options, double default_timeout = 0);

/// Adds a job's id as the positional argument.
CLI::Option* add_job_id(CLI::App& command, JobId& id);

client::Client connect(const ClientOptions& options);

}  // namespace adhex::app
