#include "client/slurm.hpp"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <climits>
#include <fstream>
#include <sstream>
#include <utility>

#include "os/machine.hpp"
#include "os/socket.hpp"

namespace adhex::client::slurm {
namespace {

const std::string report_mark = "adhex-task: ";
/// In the order of Report::Kind.
constexpr std::array<std::string_view, 3> report_words{"listens", "notice", "ended"};

/// 0 if the variable is not set, or is no number.
std::uint64_t number_in(const char* variable) {
  const std::string text = text_in(variable);
  std::uint64_t number = 0;
  std::from_chars(text.data(), text.data() + text.size(), number);
  return number;
}

std::string host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  if (::gethostname(name.data(), name.size()) != 0) os::fail_with_errno("find", "the host's name");
  return name.data();
}

/// Its parent is then titled "slurmstepd: [JOB.batch]".
bool is_batch_script(std::uint64_t process) {
  std::ifstream status(fmt::format("/proc/{}/status", process));
  std::string word;
  while (status >> word && word != "PPid:") continue;
  std::string title;
  if (status >> word) std::getline(std::ifstream("/proc/" + word + "/cmdline"), title);
  return title.find(".batch]") != std::string::npos;
}

/// All that a step's task starts inherits the step's size. But only one task has a terminal, and a
/// job that a task has submitted has only one script.
std::uint64_t count_copies() {
  const std::uint64_t task = number_in("SLURM_TASK_PID");
  const bool is_typed = number_in("SLURM_PTY_PORT") != 0 && std::cmp_not_equal(task, ::getpid());
  return is_typed || is_batch_script(task) ? 1 : number_in("SLURM_STEP_NUM_TASKS");
}

}  // namespace

std::string text_in(const char* variable) {
  const char* found = ::secure_getenv(variable);
  return found != nullptr ? found : "";
}

bool is_in_allocation() { return number_in("SLURM_JOB_ID") != 0; }

std::size_t count_machines() {
  const std::uint64_t count = number_in("SLURM_JOB_NUM_NODES");
  if (!is_in_allocation() || count == 0) {
    bad_input(
        "this is no Slurm allocation, since SLURM_JOB_ID or SLURM_JOB_NUM_NODES is not set; run it "
        "in a script for sbatch, or under salloc");
  }
  if (const std::uint64_t copies = count_copies(); copies > 1) {
    bad_input(
        "srun has started {} copies of this program; leave srun out, since adhex calls it itself",
        copies);
  }
  return count;
}

NodeName machine_name() {
  const char* name = ::secure_getenv("SLURMD_NODENAME");
  return name != nullptr ? name : host_name();
}

std::string own_host() {
  try {
    os::resolve(machine_name());
    return machine_name();
  } catch (const os::Unreachable&) {
    return host_name();  // A site may give its machines names that only Slurm knows.
  }
}

/// Not every site confines a task to its share, so the variables count too.
LocalNodes own_share(int threads) {
  const std::uint64_t cores = number_in("SLURM_CPUS_ON_NODE");
  if (threads == 0) {
    threads = std::min(os::usable_cores(), most_threads);
    if (cores > 0) threads = std::min(threads, static_cast<int>(cores));
  }
  std::uint64_t mebibytes = number_in("SLURM_MEM_PER_NODE");
  if (mebibytes == 0) mebibytes = number_in("SLURM_MEM_PER_CPU") * cores;
  const std::uint64_t most_bytes = mebibytes > 0 ? mebibytes << 20 : UINT64_MAX;
  return with_defaults({.threads = threads, .memory = os::memory_for_jobs(threads, most_bytes)});
}

std::string Report::line() const {
  return fmt::format("{}{} {} {}\n", report_mark, machine,
                     report_words.at(static_cast<std::size_t>(kind)), text);
}

std::optional<Report> Report::parse(const std::string& line) {
  // srun may put the task's number first.
  const std::size_t mark = line.find(report_mark);
  if (mark == std::string::npos) return std::nullopt;
  std::istringstream words(line.substr(mark + report_mark.size()));
  Report report;
  std::string word;
  std::getline(words >> report.machine >> word >> std::ws, report.text);
  const auto* const kind = std::ranges::find(report_words, word);
  if (kind == report_words.end()) return std::nullopt;
  report.kind = static_cast<Kind>(kind - report_words.begin());
  return report;
}

}  // namespace adhex::client::slurm
