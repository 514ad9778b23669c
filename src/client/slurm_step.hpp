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
#include <set>
#include <thread>

#include "base/fork.hpp"
#include "client/retry.hpp"
#include "client/slurm.hpp"

namespace adhex::client::slurm {

class Step {
 public:
  /// On the machines that the job still has. Returns once the tasks listen, without any that can't
  /// be reached, fails or stays far behind the others. Throws a Failure, with srun's words, if none
  /// does. It outlasts an outage of Slurm's controller.
  static std::unique_ptr<Step> start(const LocalNodes& nodes, const Patience& patience);

  /// One try, which waits for nothing. With no `machines`, on as many as the job began with.
  /// `memory` is from ask_about_memory().
  Step(const LocalNodes& nodes, const std::vector<NodeName>& machines,
       const std::optional<std::string>& memory);
  ~Step();
  Step(const Step&) = delete;
  Step& operator=(const Step&) = delete;

  const std::vector<os::ListedNode>& nodes() const { return nodes_; }
  void start_nodes(const os::ClusterConfig& cluster);
  /// Any thread may ask. The loss of a whole machine does not show here.
  bool has_ended(const NodeName& node);
  /// The clean-up will not wait for this node.
  void give_up(const NodeName& node);
  /// From now on this process gets a notice shortly before the time limit, even if Slurm's own came
  /// while no step was there to take it.
  void heed_time_limit();

 private:
  /// Gives up if `is_outdated` says so while no task has answered.
  void await_tasks(const Patience& patience, const std::function<bool()>& is_outdated);
  /// Takes the tasks that listen as the nodes. Returns srun's words if the try has failed.
  std::optional<std::string> enlist_tasks();
  std::set<NodeName> unreached();
  void await_time_limit(const std::stop_token& stop);
  /// The caller holds `mutex_`.
  void give_notice();
  void read_output(const std::stop_token& stop);
  void hear(const std::string& line);

  std::size_t count_;  ///< Of the tasks that srun is asked for.
  os::Pipe input_;
  std::optional<ParentOnly> our_input_{input_.writing.get()};
  os::Pipe output_;
  std::optional<os::Process> srun_;
  std::vector<os::ListedNode> nodes_;

  std::mutex mutex_;                  ///< For the members below.
  std::map<NodeName, Report> tasks_;  ///< Each one's last report, but for a notice.
  /// What srun and the tasks have said until the start. Later lines go to stderr.
  std::optional<std::vector<std::string>> complaints_{std::in_place};
  std::set<NodeName> unreached_;  ///< srun gives up all machines for one of these.
  bool has_notice_ = false;
  bool output_has_closed_ = false;
  std::jthread reader_;
  std::jthread timer_;
};

}  // namespace adhex::client::slurm
