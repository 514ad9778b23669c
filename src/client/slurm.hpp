// What Slurm's variables say of an allocation, and what its tasks tell the command that has started
// them. See slurm_step.hpp.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "client/local_node.hpp"

namespace adhex::client::slurm {

/// The hidden command that srun starts on each machine.
inline const std::string task_command = "slurm-task";

/// Empty if the variable is not set.
std::string text_in(const char* variable);

/// Whether this process is within an allocation, whose TMPDIR may be emptied as soon as it ends.
bool is_in_allocation();
/// Throws a bad-input Failure unless this process is within an allocation, and srun has not
/// started copies of it.
std::size_t count_machines();

/// Slurm's name for this machine, or else its host name.
NodeName machine_name();
/// By which the allocation's other machines reach this one.
std::string own_host();

/// One node with the cores and the memory that the allocation has on this machine. With 0
/// `threads`, it has one for each of those cores.
LocalNodes own_share(int threads);

/// A line of a task's output.
struct Report {
  enum class Kind : std::uint8_t {
    listens,  ///< `text` is its node's address.
    notice,   ///< It has been told to end.
    ended,    ///< Its node and its files are gone. `text` says why, if that was not asked for.
  };
  Kind kind = Kind::ended;
  NodeName machine;
  std::string text;

  std::string line() const;
  /// Nothing for any other line.
  static std::optional<Report> parse(const std::string& line);
};

/// Follows the cluster's file in a task's input.
inline constexpr char end_of_config = '\0';
/// Ends that input, unless the command is killed or lost.
inline constexpr char farewell = '\4';

}  // namespace adhex::client::slurm
