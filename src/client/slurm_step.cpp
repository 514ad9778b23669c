#include "client/slurm_step.hpp"

#include <fmt/ranges.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "client/slurm_job.hpp"

namespace adhex::client::slurm {
namespace {

using namespace std::chrono_literals;

/// After the last task that has answered. A shared file system can be slow to give all the program.
constexpr Duration wait_for_stragglers = 60s;
constexpr Duration wait_for_clean_up = 20s;
/// srun waits for a lost machine until Slurm gives that up, which takes minutes.
constexpr Duration wait_for_srun = 2s;
constexpr Duration between_questions = 20s;
/// Less than the manual's script asks of Slurm, whose notice then comes first.
constexpr Duration own_notice = 60s;
constexpr std::size_t most_complaints = 10;

os::Command srun_command(const LocalNodes& nodes, std::size_t count,
                         const std::vector<NodeName>& machines) {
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
  if (!machines.empty()) words.push_back(fmt::format("--nodelist={}", fmt::join(machines, ",")));
  words.insert(words.end(),
               {nodes.program, task_command, fmt::format("--threads={}", nodes.threads)});
  // These defaults contradict the options above, or would take the tasks' reports elsewhere.
  return {.program = *srun,
          .arguments = std::move(words),
          .withheld = {"SLURM_EXACT=", "SLURM_EXCLUSIVE=", "SRUN_CPUS_PER_TASK=",
                       "SLURM_STDOUTMODE=", "SLURM_STDERRMODE=", "SRUN_OUTPUT=", "SRUN_ERROR="}};
}

void pass_on(const std::string& line) { std::fputs((line + '\n').c_str(), stderr); }

/// From "srun: error: Task launch for StepId=1.0 failed on node c4: Connection refused".
std::optional<NodeName> unreached_in(const std::string& line) {
  const std::string mark = "failed on node ";
  if (line.find("Task launch") == std::string::npos || line.find(mark) == std::string::npos)
    return std::nullopt;
  const std::string rest = line.substr(line.find(mark) + mark.size());
  return rest.substr(0, rest.find(':'));
}

/// Empty if Slurm does not say.
std::vector<NodeName> machines_for(const LocalNodes& nodes, const Patience& patience) {
  if (!nodes.only_machine.empty()) return {nodes.only_machine};
  return ask_about_job(patience).value_or(JobNow()).machines;
}

}  // namespace

std::unique_ptr<Step> Step::start(const LocalNodes& nodes, const Patience& patience) {
  const std::size_t wanted = nodes.only_machine.empty() ? count_machines() : 1;
  std::set<NodeName> unreached;
  const auto is_unreached = [&](const NodeName& machine) { return unreached.contains(machine); };
  for (Retry retry(patience);;) {
    const std::vector<NodeName> present = machines_for(nodes, patience);
    const auto is_outdated = [&] { return machines_for(nodes, patience) != present; };
    std::vector<NodeName> chosen = present;
    std::erase_if(chosen, is_unreached);

    auto step = std::make_unique<Step>(nodes, chosen, ask_about_memory(patience));
    step->await_tasks(patience, is_outdated);
    const std::optional<std::string> trouble = step->enlist_tasks();
    if (!trouble) {
      if (step->nodes().size() < wanted) {
        pass_on(fmt::format(
            "warning: only {} of {} machines have started a node, and the job runs on those",
            step->nodes().size(), wanted));
      }
      return step;
    }
    unreached.merge(step->unreached());
    const bool others_may_do =
        std::ranges::any_of(chosen, is_unreached) && !std::ranges::all_of(chosen, is_unreached);
    if (!others_may_do && !tells_of_outage(*trouble) && !is_outdated())
      fail("srun could not start the nodes: {}", *trouble);
    if (!others_may_do) unreached.clear();
    pass_on("warning: srun failed, and is tried again: " + *trouble);
    step.reset();
    retry.after("srun has not started the nodes yet");
  }
}

Step::Step(const LocalNodes& nodes, const std::vector<NodeName>& machines,
           const std::optional<std::string>& memory)
    : count_(machines.empty() ? count_machines() : machines.size()) {
  os::Command command = srun_command(nodes, count_, machines);
  if (memory) {
    command.withheld.emplace_back("SLURM_MEM_PER_");
    command.environment = {*memory};
  }
  command.input = input_.reading.get();
  command.output = output_.writing.get();
  srun_.emplace(command);
  input_.reading = {};
  output_.writing = {};
  reader_ = std::jthread(std::bind_front(&Step::read_output, this));
}

std::optional<std::string> Step::enlist_tasks() {
  const std::scoped_lock lock(mutex_);
  for (const auto& [machine, report] : tasks_) {
    if (report.kind == Report::Kind::listens && unreached_.empty())
      nodes_.push_back({machine, report.text});
  }
  std::vector<std::string> complaints = std::exchange(complaints_, std::nullopt).value();
  if (nodes_.empty() || output_has_closed_) {
    if (os::wait_until([&] { return srun_->exit_code().has_value(); }, wait_for_srun))
      complaints.push_back(fmt::format("srun's exit code is {}", srun_->exit_code().value()));
    return fmt::to_string(fmt::join(complaints, "; "));
  }
  std::ranges::for_each(complaints, pass_on);
  return std::nullopt;
}

std::set<NodeName> Step::unreached() {
  const std::scoped_lock lock(mutex_);
  return unreached_;
}

/// srun is killed only at the very end, since Slurm then kills the tasks before they can clean up.
Step::~Step() {
  timer_.request_stop();
  os::write_to_pipe(input_.writing.get(), {&farewell, 1});
  our_input_.reset();
  input_.writing = {};
  const auto is_gone = [this](const os::ListedNode& node) { return has_ended(node.name); };
  os::wait_until([&] { return std::ranges::all_of(nodes_, is_gone); }, wait_for_clean_up);
  os::wait_until([&] { return srun_->exit_code().has_value(); }, wait_for_srun);
}

void Step::await_tasks(const Patience& patience, const std::function<bool()>& is_outdated) {
  std::size_t heard = 0;
  Clock::time_point last_heard;
  Clock::time_point last_asked = Clock::now();
  for (Retry retry(patience);;) {
    std::unique_lock lock(mutex_);
    if (std::exchange(heard, tasks_.size()) < tasks_.size()) last_heard = Clock::now();
    if (heard >= count_ || output_has_closed_ || !unreached_.empty()) return;
    if (heard > 0 && Clock::now() - last_heard > wait_for_stragglers) return;
    const std::string said = complaints_.value().empty() ? "" : "; " + complaints_.value().back();
    lock.unlock();
    if (heard == 0 && Clock::now() - last_asked > between_questions) {
      if (is_outdated()) return;  // srun would wait for ever for a machine that the job has lost.
      last_asked = Clock::now();
    }
    retry.after(fmt::format("srun has started {} of {} nodes{}", heard, count_, said));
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

void Step::heed_time_limit() {
  const std::scoped_lock lock(mutex_);
  if (!timer_.joinable()) timer_ = std::jthread(std::bind_front(&Step::await_time_limit, this));
}

/// It asks again before the notice, since an operator may have raised the limit.
void Step::await_time_limit(const std::stop_token& stop) {
  const Patience patience{.interrupted = [&] { return stop.stop_requested(); }};
  try {
    std::optional<Duration> notice;
    while (const auto left = ask_about_time_left(patience)) {
      if (!notice) notice = std::min<Duration>(own_notice, *left / 2);  // A short run gets on too.
      if (*left <= *notice) {
        const std::scoped_lock lock(mutex_);
        if (!has_notice_) pass_on(fmt::format("the allocation ends in {} s", left->count()));
        return give_notice();
      }
      if (os::wait_until(patience.interrupted, *left - *notice)) return;
    }
  } catch (const std::exception& trouble) {
    if (!stop.stop_requested())
      pass_on(fmt::format("warning: the time limit is not known: {}", trouble.what()));
  }
}

void Step::give_notice() {
  if (!std::exchange(has_notice_, true)) ::kill(::getpid(), SIGTERM);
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
  if (report && report->kind == Report::Kind::notice) return give_notice();
  if (const auto machine = unreached_in(line)) unreached_.insert(*machine);
  if (report) tasks_[report->machine] = *report;
  if (report ? report->kind != Report::Kind::ended || report->text.empty() : line.empty()) return;
  const std::string complaint = report ? report->machine + ": " + report->text : line;
  if (!complaints_) return pass_on(complaint);
  if (complaints_->size() < most_complaints) complaints_->push_back(complaint);
}

}  // namespace adhex::client::slurm
