// What Slurm's controller says of this job now. Its variables tell only how the job began, and with
// --no-kill it loses machines as it goes.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "client/retry.hpp"

namespace adhex::client::slurm {

struct JobNow {
  std::string state;
  std::string reason;
  NodeName script_machine;
  std::vector<NodeName> machines;

  /// Whether Slurm has taken away the machine of the batch script, and nobody has ended the job.
  /// `is_silent`: the command does not answer, and srun has not passed on its end either.
  bool has_lost_its_script(bool is_silent) const;
};

/// Waits while the controller can't be reached. Nothing if squeue is missing, or gives no answer.
std::optional<JobNow> ask_about_job(const Patience& patience);

/// Until the job's time limit, if it has one. Otherwise as ask_about_job().
std::optional<std::chrono::seconds> ask_about_time_left(const Patience& patience);

/// The allocation's memory, as "SLURM_MEM_PER_NODE=MiB" or "SLURM_MEM_PER_CPU=MiB"; 0 is all of
/// each machine. This process's own such variables may be inherited from the job that has submitted
/// it. Otherwise as ask_about_job().
std::optional<std::string> ask_about_memory(const Patience& patience);

/// Slurm refuses that under salloc, or if the job is not to be requeued.
void requeue_job(const Patience& patience);

/// Whether one of Slurm's commands says here that it could not reach the controller.
bool tells_of_outage(const std::string& complaint);

}  // namespace adhex::client::slurm
