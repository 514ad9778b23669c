// The nodes of a temporary cluster on the machines of a Slurm allocation. One srun starts a task on
// each machine (app/slurm_task.cpp), and its pipes carry all that is said:
//
// 1. Each task listens on a free port, and prints its address.
// 2. The cluster's file goes to the tasks' input, so its keys are in no command line, variable or
//    shared folder. Each task then starts its node.
// 3. That input closes when this object or this process dies. Each task then ends its node, and
//    removes its files.
//
// Slurm's notice of a time limit or a preemption may reach only the tasks. So when one of them is
// told to end, this process gets a SIGTERM.
#pragma once

#include <map>
#include <mutex>
#include <thread>

#include "base/fork.hpp"
#include "client/retry.hpp"
#include "client/slurm.hpp"

namespace adhex::client::slurm {

class Step {
 public:
  /// Returns once the tasks listen, without any that fails or stays far behind the others. Throws a
  /// Failure, with srun's words, if none does.
  Step(const LocalNodes& nodes, const Patience& patience);
  ~Step();
  Step(const Step&) = delete;
  Step& operator=(const Step&) = delete;

  const std::vector<os::ListedNode>& nodes() const { return nodes_; }
  void start_nodes(const os::ClusterConfig& cluster);
  /// Any thread may ask. The loss of a whole machine does not show here.
  bool has_ended(const NodeName& node);
  /// The clean-up will not wait for this node.
  void give_up(const NodeName& node);

 private:
  void await_tasks(std::size_t count, const Patience& patience);
  void read_output(const std::stop_token& stop);
  void hear(const std::string& line);

  os::Pipe input_;
  std::optional<ParentOnly> our_input_{input_.writing.get()};
  os::Pipe output_;
  std::optional<os::Process> srun_;
  std::vector<os::ListedNode> nodes_;

  std::mutex mutex_;                  ///< For the members below.
  std::map<NodeName, Report> tasks_;  ///< Each one's last report, but for a notice.
  /// What srun and the tasks have said until the start. Later lines go to stderr.
  std::optional<std::vector<std::string>> complaints_{std::in_place};
  bool has_notice_ = false;
  bool output_has_closed_ = false;
  std::jthread reader_;
};

}  // namespace adhex::client::slurm
