// What srun starts on each machine for `run --slurm`: see client/slurm_step.hpp. The node is a
// process of its own, so that its end is reported, and its files are removed, even if it crashes.
//
// Under --no-kill, Slurm does not requeue a job that has lost the machine with its script. Only the
// tasks are left to do so, and they look when the command falls silent or goes without a farewell.
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <thread>

#include "app/commands.hpp"
#include "client/slurm.hpp"
#include "client/slurm_job.hpp"
#include "os/caller.hpp"
#include "os/socket.hpp"

namespace adhex::app {
namespace {

namespace slurm = client::slurm;

struct TaskOptions : CommonOptions {
  int threads = 0;
};

std::atomic<bool>& notice_flag() {
  static std::atomic<bool> flag = false;
  return flag;
}

void tell_owner(slurm::Report::Kind kind, const std::string& text = {}) {
  os::write_to_pipe(STDOUT_FILENO, slurm::Report{kind, slurm::machine_name(), text}.line());
}

/// Waits a moment for input, and passes a notice on. Returns false once the owner has gone.
bool attend_to_owner(std::string& input) {
  if (notice_flag().exchange(false)) tell_owner(slurm::Report::Kind::notice);
  return os::read_from_pipe(STDIN_FILENO, input, std::chrono::milliseconds(100));
}

void requeue_if_script_is_lost(bool is_silent, const std::function<bool()>& gives_up) {
  const client::Patience patience{.interrupted = gives_up};
  try {
    const std::optional<slurm::JobNow> job = slurm::ask_about_job(patience);
    if (job && job->has_lost_its_script(is_silent)) slurm::requeue_job(patience);
  } catch (const std::exception& error) {
    spdlog::debug("Slurm has not said whether the script is lost: {}", error.what());
  }
}

bool owner_answers(const os::ClusterConfig& cluster) {
  try {
    const std::string& leader = cluster.nodes.front().address;
    return os::Caller(cluster)
        .reach({&leader, 1}, std::chrono::seconds(1), true)
        .address.has_value();
  } catch (const std::exception&) {
    return false;
  }
}

/// The tasks take turns, so that a large allocation asks Slurm no more often than a small one.
void watch_owner(const std::stop_token& stop, const os::ClusterConfig& cluster) {
  constexpr auto turn = std::chrono::seconds(5);
  const auto stopped = [&] { return stop.stop_requested(); };
  auto turns = cluster.find(slurm::machine_name()) - cluster.nodes.data();
  for (; !os::wait_until(stopped, turns * turn); turns = std::ssize(cluster.nodes) - 1) {
    if (!owner_answers(cluster)) requeue_if_script_is_lost(true, stopped);
  }
}

/// Returns whether the owner has said farewell.
bool keep_node(int threads) {
  // Only a trial: if srun can't reach another machine, it kills this task, and a folder would stay.
  std::ignore = os::TemporaryFolder();
  const std::string host = slurm::own_host();
  Descriptor listener = os::listen_on({host, 0});
  tell_owner(slurm::Report::Kind::listens, os::Address{host, os::port_of(listener)}.text());

  std::string input;
  while (!input.ends_with(slurm::end_of_config)) {
    if (!attend_to_owner(input)) return input.ends_with(slurm::farewell);
  }
  input.pop_back();
  const os::ClusterConfig cluster = os::parse_config(input);
  const NodeName name = slurm::machine_name();
  if (cluster.find(name) == nullptr) fail("it started too late to take part");
  const os::TemporaryFolder scratch;
  const client::ClusterFolder folder{scratch.path()};
  os::write_config(folder.config(), cluster);

  const os::Pipe lifeline;
  os::Process node(
      client::node_command(folder, name, slurm::own_share(threads), listener, lifeline.reading));
  listener = {};
  const std::jthread watcher(watch_owner, cluster);
  while (attend_to_owner(input)) {
    if (const auto code = node.exit_code()) fail("its node has ended, with exit code {}", *code);
  }
  return input.ends_with(slurm::farewell);
}

void run_task(const TaskOptions& options) {
  // The owner needs the node to archive the job, so a notice must not end it.
  for (const int number : client::notice_signals)
    std::signal(number, [](int) { notice_flag() = true; });
  std::string trouble;
  try {
    if (!keep_node(options.threads)) {
      const auto end = client::Clock::now() + client::brief_timeout;
      requeue_if_script_is_lost(false, [&] { return client::Clock::now() > end; });
    }
  } catch (const std::exception& error) {
    trouble = error.what();
  }
  tell_owner(slurm::Report::Kind::ended, trouble);
}

}  // namespace

void add_slurm_task_command(CLI::App& app) {
  auto [command, options] = add_command(app, slurm::task_command, "", run_task);
  command.group("");
  command.add_option("--threads", options.threads);
}

}  // namespace adhex::app
