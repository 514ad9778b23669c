#include "os/crash_note.hpp"

#include <fcntl.h>
#include <semaphore.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <climits>
#include <csignal>
#include <fstream>
#include <thread>
#include <vector>

namespace adhex::os {
namespace {

constexpr unsigned seconds_to_write_a_note = 3;
constexpr unsigned seconds_to_restart = 30;

thread_local volatile std::uint64_t job_of_thread = 0;
std::array<char, PATH_MAX> note_file{};
pid_t noting_process = 0;  ///< A child that a job's code has forked may end as it likes.
std::array<struct sigaction, NSIG> earlier_actions{};
sem_t noted;
std::atomic<bool> restarts = false;
std::atomic<bool> is_leaving = false;

/// For the handler of a thread whose own stack has overflowed. A sanitizer brings its own.
class SpareStack {
 public:
  SpareStack() {
    stack_t stack{};
    if (::sigaltstack(nullptr, &stack) != 0 || (stack.ss_flags & SS_DISABLE) == 0) return;
    memory_.resize(SIGSTKSZ);
    stack = {.ss_sp = memory_.data(), .ss_size = memory_.size()};
    ::sigaltstack(&stack, nullptr);
  }
  ~SpareStack() {
    const stack_t none{.ss_flags = SS_DISABLE};
    if (!memory_.empty()) ::sigaltstack(&none, nullptr);
  }

 private:
  std::vector<char> memory_;
};

/// Makes a crash of a job's call of `exit`, which destroys its thread's objects before all others.
struct ExitTrap {
  ~ExitTrap() { crash_if_in_job(); }
};

void on_crash(int number, siginfo_t* info, void* /*context*/) {
  const bool is_fault = info->si_code > 0;
  const std::uint64_t job = job_of_thread;
  if (job != 0 && (is_fault || info->si_pid == ::getpid())) {
    ::alarm(seconds_to_write_a_note);  // The disk may hang.
    const int file = ::open(note_file.data(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR);
    const auto written = ::write(file, &job, sizeof job);
    ::alarm(0);
    if (written == sizeof job && restarts && !is_leaving) {
      ::sem_post(&noted);
      for (unsigned left = seconds_to_restart; left > 0;) left = ::sleep(left);
    }
  }
  ::sigaction(number, &earlier_actions[number], nullptr);
  if (!is_fault) ::raise(number);  // A fault recurs by itself.
}

/// Other threads still use them, so they can't be closed yet.
void close_descriptors_on_exec() {
  constexpr int first = STDERR_FILENO + 1;
  if (::close_range(first, UINT_MAX, CLOSE_RANGE_CLOEXEC) == 0) return;
  const int end = std::min(::getdtablesize(), 1 << 20);
  for (int number = first; number < end; ++number) ::fcntl(number, F_SETFD, FD_CLOEXEC);
}

}  // namespace

/// A thread of its own does it, since the new process would keep a compute thread's low priority.
/// It allocates nothing once the crash has come.
void restart_after_notes(std::string_view inherited) {
  while (::waitpid(-1, nullptr, WNOHANG) > 0) {
    // The children from before a restart have died with it.
  }
  std::vector<std::string> words;
  std::ifstream line("/proc/self/cmdline");
  for (std::string word; std::getline(line, word, '\0');)
    word == inherited ? void(std::getline(line, word, '\0')) : words.push_back(word);
  ::sem_init(&noted, 0, 0);
  std::thread([words, program = std::filesystem::read_symlink("/proc/self/exe")]() mutable {
    std::vector<char*> arguments(words.size() + 1);
    for (std::size_t i = 0; i < words.size(); ++i) arguments[i] = words[i].data();
    TEMP_FAILURE_RETRY(::sem_wait(&noted));
    close_descriptors_on_exec();
    ::execv(program.c_str(), arguments.data());
    std::_Exit(EXIT_FAILURE);
  }).detach();
  restarts = true;
}

void restart_now() {
  if (restarts && !is_leaving) ::sem_post(&noted);
}

void never_restart() { is_leaving = true; }

void crash_if_in_job() {
  if (job_of_thread != 0 && ::getpid() == noting_process) std::abort();
}

std::optional<std::uint64_t> keep_crash_note(const std::filesystem::path& file) {
  std::uint64_t job = 0;
  std::ifstream(file, std::ios::binary).read(reinterpret_cast<char*>(&job), sizeof job);
  std::error_code error;
  const bool removed = std::filesystem::remove(file, error);
  file.string().copy(note_file.data(), note_file.size() - 1);
  noting_process = ::getpid();
  std::at_quick_exit(crash_if_in_job);
  struct sigaction action {};
  action.sa_sigaction = on_crash;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  for (const int number : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGABRT}) {
    struct sigaction earlier {};
    ::sigaction(number, &action, &earlier);
    if (earlier.sa_sigaction != on_crash) earlier_actions[number] = earlier;
  }
  // One that stays would be counted at every start.
  return removed && job != 0 ? std::optional(job) : std::nullopt;
}

InJob::InJob(std::uint64_t job) {
  thread_local const SpareStack stack;
  thread_local const ExitTrap trap;
  job_of_thread = job;
}

InJob::~InJob() { job_of_thread = 0; }

std::uint64_t InJob::current() { return job_of_thread; }

}  // namespace adhex::os
