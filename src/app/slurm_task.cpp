// What srun starts on each machine for `run --slurm`: see client/slurm_step.hpp. The node is a
// process of its own, so that its end is reported, and its files are removed, even if it crashes.
#include <unistd.h>

#include <atomic>
#include <csignal>

#include "app/commands.hpp"
#include "client/slurm.hpp"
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

void keep_node(int threads) {
  const os::TemporaryFolder scratch;
  const client::ClusterFolder folder{scratch.path()};
  const std::string host = slurm::own_host();
  Descriptor listener = os::listen_on({host, 0});
  tell_owner(slurm::Report::Kind::listens, os::Address{host, os::port_of(listener)}.text());

  std::string input;
  while (!input.ends_with(slurm::end_of_config)) {
    if (!attend_to_owner(input)) return;
  }
  input.pop_back();
  const os::ClusterConfig cluster = os::parse_config(input);
  const NodeName name = slurm::machine_name();
  if (cluster.find(name) == nullptr) fail("it started too late to take part");
  os::write_config(folder.config(), cluster);

  const os::Pipe lifeline;
  os::Process node(
      client::node_command(folder, name, slurm::own_share(threads), listener, lifeline.reading));
  listener = {};
  while (attend_to_owner(input)) {
    if (const auto code = node.exit_code()) fail("its node has ended, with exit code {}", *code);
  }
}

void run_task(const TaskOptions& options) {
  // The owner needs the node to archive the job, so a notice must not end it.
  for (const int number : client::notice_signals)
    std::signal(number, [](int) { notice_flag() = true; });
  std::string trouble;
  try {
    keep_node(options.threads);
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
