#include "client/slurm_job.hpp"

#include <algorithm>
#include <cmath>
#include <cstdlib>
#include <regex>
#include <sstream>

#include "client/slurm.hpp"
#include "os/process.hpp"

namespace adhex::client::slurm {
namespace {

/// One task of an array has the array's id, which alone would stand for all of them. An array's
/// variables that name another id may be inherited from the job that has submitted this one.
std::string own_job() {
  const std::string job = text_in("SLURM_JOB_ID");
  const std::string task = text_in("SLURM_ARRAY_TASK_ID");
  return text_in("SLURM_ARRAY_JOB_ID") == job && !task.empty() ? job + "_" + task : job;
}

/// What one of Slurm's commands prints, or nothing if it fails. It is repeated during an outage.
std::string output_of(const std::string& name, const std::vector<std::string>& arguments,
                      const Patience& patience) {
  constexpr auto moment = std::chrono::milliseconds(100);
  const std::optional<std::filesystem::path> program = os::find_program(name);
  if (!program) return {};
  for (Retry retry(patience);; retry.after("Slurm's controller can't be reached")) {
    os::Pipe output;
    os::Process process({.program = *program,
                         .arguments = arguments,
                         .withheld = {"SQUEUE_"},  // A user's filters could hide the job.
                         .output = output.writing.get()});
    output.writing = {};
    std::string text;
    while (os::read_from_pipe(output.reading.get(), text, moment)) patience.check();
    while (!os::wait_until([&] { return process.exit_code().has_value(); }, moment))
      patience.check();
    if (process.exit_code() == 0) return text;
    if (!tells_of_outage(text)) return {};
  }
}

}  // namespace

/// If Slurm can still reach the machine, it kills the script, and ends the job for that reason. A
/// cancelled job is completing too, but for none. The script may outlive its command just long
/// enough to exit with an error. It does so after a crash too, but then srun is left to tell.
bool JobNow::has_lost_its_script(bool is_silent) const {
  const bool was_killed = state == "COMPLETING" && (reason == "JobLaunchFailure" ||
                                                    (is_silent && reason == "NonZeroExitCode"));
  return (state == "RUNNING" || was_killed) && std::ranges::count(machines, script_machine) == 0;
}

std::optional<JobNow> ask_about_job(const Patience& patience) {
  const std::string mark = "adhex-job: ";  // Warnings may come first.
  const std::string said =
      output_of("squeue", {"--noheader", "--jobs=" + own_job(), "--format=" + mark + "%T %B %N %r"},
                patience);
  const std::size_t start = said.find(mark);
  if (start == std::string::npos) return std::nullopt;
  JobNow job;
  std::string ranges;
  std::istringstream words(said.substr(start + mark.size()));
  if (!(words >> job.state >> job.script_machine >> ranges >> job.reason)) return std::nullopt;
  std::istringstream names(output_of("scontrol", {"show", "hostnames", ranges}, patience));
  for (std::string line; std::getline(names, line);) {
    if (!line.empty() && line.find(' ') == std::string::npos) job.machines.push_back(line);
  }
  if (job.machines.empty()) return std::nullopt;
  return job;
}

std::optional<std::chrono::seconds> ask_about_time_left(const Patience& patience) {
  const std::string said = output_of(
      "squeue", {"--noheader", "--jobs=" + own_job(), "--format=adhex-left: %L"}, patience);
  std::smatch match;
  if (!std::regex_search(said, match,
                         std::regex(R"(adhex-left: (?:(\d{1,5})-)?(?:(\d\d?):)?(\d\d?):(\d\d)\s)")))
    return std::nullopt;
  const auto number = [&](int part) { return std::stoll("0" + match.str(part)); };
  return std::chrono::seconds(((number(1) * 24 + number(2)) * 60 + number(3)) * 60 + number(4));
}

std::optional<std::string> ask_about_memory(const Patience& patience) {
  const std::string said = output_of("scontrol", {"show", "job", own_job()}, patience);
  std::smatch match;
  if (!std::regex_search(said, match,
                         std::regex(R"( MinMemory(Node|CPU)=(\d{1,12}(?:\.\d+)?)([MGTP]?)\s)")))
    return std::nullopt;
  double mebibytes = 0;
  std::istringstream(match[2]) >> mebibytes;
  mebibytes *= std::pow(1024, std::string_view("MGTP").find(match.str(3)));
  return fmt::format("SLURM_MEM_PER_{}={:.0f}", match[1] == "CPU" ? "CPU" : "NODE", mebibytes);
}

/// A job that has been requeued looks the same until its tasks have ended, even if it is cancelled.
void requeue_job(const Patience& patience) {
  const char* count = ::secure_getenv("SLURM_RESTART_COUNT");
  const std::string this_run = fmt::format(" Restarts={} ", count != nullptr ? count : "0");
  if (output_of("scontrol", {"show", "job", own_job()}, patience).find(this_run) !=
      std::string::npos)
    output_of("scontrol", {"requeue", own_job()}, patience);
}

bool tells_of_outage(const std::string& complaint) {
  return complaint.find("Unable to contact slurm controller") != std::string::npos ||
         complaint.find("Socket timed out") != std::string::npos;
}

}  // namespace adhex::client::slurm
