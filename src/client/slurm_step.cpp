#include "client/slurm_step.hpp"

#include <fmt/ranges.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

namespace adhex::client::slurm {
namespace {

using namespace std::chrono_literals;

/// After the last task that has answered. A shared file system can be slow to give all the program.
constexpr Duration wait_for_stragglers = 60s;
constexpr Duration wait_for_clean_up = 20s;
/// srun waits for a lost machine until Slurm gives that up, which takes minutes.
constexpr Duration wait_for_srun = 2s;
constexpr std::size_t most_complaints = 10;

os::Command srun_command(const LocalNodes& nodes, std::size_t count) {
  const std::optional<std::filesystem::path> srun = os::find_program("srun");
  if (!srun) fail("cannot start the nodes: there is no srun on the PATH");
  std::vector<std::string> words{
      fmt::format("--nodes={}", count), fmt::format("--ntasks={}", count), "--ntasks-per-node=1",
      // Each task gets all that the allocation has on its machine, and waits for no other step.
      "--whole", "--overlap", "--cpu-bind=none",
      // The others go on if a machine or a task is lost.
      "--no-kill", "--kill-on-bad-exit=0", "--wait=0",
      // Whatever the site's defaults are.
      "--input=all", "--export=ALL", "--mpi=none"};
  if (!nodes.only_machine.empty()) words.push_back("--nodelist=" + nodes.only_machine);
  words.insert(words.end(),
               {nodes.program, task_command, fmt::format("--threads={}", nodes.threads)});
  return {.program = *srun, .arguments = std::move(words)};
}

void pass_on(const std::string& line) { std::fputs((line + '\n').c_str(), stderr); }

}  // namespace

Step::Step(const LocalNodes& nodes, const Patience& patience) {
  const std::size_t count = nodes.only_machine.empty() ? count_machines() : 1;
  os::Command command = srun_command(nodes, count);
  command.input = input_.reading.get();
  command.output = output_.writing.get();
  srun_.emplace(command);
  input_.reading = {};
  output_.writing = {};
  reader_ = std::jthread(std::bind_front(&Step::read_output, this));
  await_tasks(count, patience);

  const std::scoped_lock lock(mutex_);
  for (const auto& [machine, report] : tasks_) {
    if (report.kind == Report::Kind::listens) nodes_.push_back({machine, report.text});
  }
  std::vector<std::string> complaints = std::exchange(complaints_, std::nullopt).value();
  if (nodes_.empty() || output_has_closed_) {
    if (os::wait_until([&] { return srun_->exit_code().has_value(); }, wait_for_srun))
      complaints.push_back(fmt::format("srun's exit code is {}", srun_->exit_code().value()));
    fail("srun could not start the nodes: {}", fmt::join(complaints, "; "));
  }
  std::ranges::for_each(complaints, pass_on);
  if (nodes_.size() < count) {
    pass_on(fmt::format(
        "warning: only {} of {} machines have started a node, and the job runs on those",
        nodes_.size(), count));
  }
}

/// srun is killed only at the very end, since Slurm then kills the tasks before they can clean up.
Step::~Step() {
  our_input_.reset();
  input_.writing = {};
  const auto is_gone = [this](const os::ListedNode& node) { return has_ended(node.name); };
  os::wait_until([&] { return std::ranges::all_of(nodes_, is_gone); }, wait_for_clean_up);
  os::wait_until([&] { return srun_->exit_code().has_value(); }, wait_for_srun);
}

void Step::await_tasks(std::size_t count, const Patience& patience) {
  std::size_t heard = 0;
  Clock::time_point last_heard;
  for (Retry retry(patience);;) {
    std::unique_lock lock(mutex_);
    if (std::exchange(heard, tasks_.size()) < tasks_.size()) last_heard = Clock::now();
    if (heard >= count || output_has_closed_) return;
    if (heard > 0 && Clock::now() - last_heard > wait_for_stragglers) return;
    const std::string said = complaints_.value().empty() ? "" : "; " + complaints_.value().back();
    lock.unlock();
    retry.after(fmt::format("srun has started {} of {} nodes{}", heard, count, said));
  }
}

void Step::start_nodes(const os::ClusterConfig& cluster) {
  if (!os::write_to_pipe(input_.writing.get(), os::format_config(cluster) + end_of_config))
    os::fail_with_errno("give the cluster's file to", "srun");
}

bool Step::has_ended(const NodeName& node) {
  const std::scoped_lock lock(mutex_);
  return output_has_closed_ || tasks_.at(node).kind == Report::Kind::ended;
}

void Step::give_up(const NodeName& node) {
  const std::scoped_lock lock(mutex_);
  tasks_.at(node).kind = Report::Kind::ended;
}

void Step::read_output(const std::stop_token& stop) {
  std::string text;
  while (!stop.stop_requested() && os::read_from_pipe(output_.reading.get(), text, 100ms)) {
    for (std::size_t end = 0; (end = text.find('\n')) != std::string::npos; text.erase(0, end + 1))
      hear(text.substr(0, end));
  }
  hear(text);
  const std::scoped_lock lock(mutex_);
  output_has_closed_ = true;
}

void Step::hear(const std::string& line) {
  const std::scoped_lock lock(mutex_);
  const std::optional<Report> report = Report::parse(line);
  if (report && report->kind == Report::Kind::notice) {
    if (!std::exchange(has_notice_, true)) ::kill(::getpid(), SIGTERM);
    return;
  }
  if (report) tasks_[report->machine] = *report;
  if (report ? report->kind != Report::Kind::ended || report->text.empty() : line.empty()) return;
  const std::string complaint = report ? report->machine + ": " + report->text : line;
  if (!complaints_) return pass_on(complaint);
  if (complaints_->size() < most_complaints) complaints_->push_back(complaint);
}

}  // namespace adhex::client::slurm
