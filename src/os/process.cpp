#include "os/process.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <csignal>
#include <sstream>
#include <thread>

#include "os/files.hpp"

namespace adhex::os {
namespace {

namespace fs = std::filesystem;

constexpr int signalled = 128;

std::vector<char*> pointers_to(std::vector<std::string>& texts) {
  std::vector<char*> pointers;
  pointers.reserve(texts.size() + 1);
  for (std::string& text : texts) pointers.push_back(text.data());
  pointers.push_back(nullptr);
  return pointers;
}

std::vector<std::string> environment_of(const Command& command) {
  const std::vector<std::string>& additions = command.environment;
  std::vector<std::string> all = additions;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view ours = *entry;
    const auto begins = [&](const std::string& prefix) { return ours.starts_with(prefix); };
    if (std::ranges::any_of(command.withheld, begins)) continue;
    const std::string_view name = ours.substr(0, ours.find('=') + 1);
    const auto overrides = [&](const std::string& added) { return added.starts_with(name); };
    if (std::none_of(additions.begin(), additions.end(), overrides)) all.emplace_back(ours);
  }
  return all;
}

/// The child's descriptors 0, 1, 2, ..., under numbers too high to be overwritten by one another.
std::vector<Descriptor> child_descriptors(const Command& command) {
  const Descriptor input(::open("/dev/null", O_RDONLY | O_CLOEXEC));
  const Descriptor log(command.log.empty()
                           ? ::fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, 0)
                           : ::open(command.log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC,
                                    S_IRUSR | S_IWUSR));
  if (!log) fail_with_errno("open the log", command.log.native());
  const int output = command.output >= 0 ? command.output : log.get();
  std::vector<int> sources = {command.input >= 0 ? command.input : input.get(), output, output};
  sources.insert(sources.end(), command.descriptors.begin(), command.descriptors.end());
  std::vector<Descriptor> copies;
  for (const int source : sources) {
    copies.emplace_back(::fcntl(source, F_DUPFD_CLOEXEC, sources.size()));
    if (!copies.back()) fail_with_errno("pass a descriptor to", command.program.native());
  }
  return copies;
}

/// All that the child needs, made beforehand since it may not allocate.
struct Launch {
  std::vector<char*> arguments;
  std::vector<char*> environment;
  std::vector<Descriptor> descriptors;
  bool dies_with_parent;
  pid_t parent;
};

[[noreturn]] void become(const Launch& launch) {
  constexpr int cannot_run = 127;
  for (int number = 1; number < NSIG; ++number) std::signal(number, SIG_DFL);
  ::setsid();
  if (launch.dies_with_parent) {
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (::getppid() != launch.parent) ::_exit(cannot_run);
  }
  int next = 0;
  for (const Descriptor& descriptor : launch.descriptors) ::dup2(descriptor.get(), next++);
  ::closefrom(next);
  sigset_t none;
  sigemptyset(&none);
  ::pthread_sigmask(SIG_SETMASK, &none, nullptr);
  ::execve(launch.arguments.front(), launch.arguments.data(), launch.environment.data());
  ::_exit(cannot_run);
}

/// posix_spawn can't tie a child to its parent's life, and fork would copy a large node's page
/// tables. Signals are blocked so that none of our handlers runs in the child.
pid_t spawn(const Launch& launch) {
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  ::pthread_sigmask(SIG_SETMASK, &all, &before);
  const pid_t child = ::vfork();
  if (child == 0) become(launch);
  ::pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return child;
}

bool is_runnable(const fs::path& program) { return ::access(program.c_str(), X_OK) == 0; }

}  // namespace

Pipe::Pipe() {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) fail_with_errno("make", "a pipe");
  reading = Descriptor(ends[0]);
  writing = Descriptor(ends[1]);
}

bool read_from_pipe(int pipe, std::string& text, Duration patience) {
  pollfd waiting{.fd = pipe, .events = POLLIN};
  const auto milliseconds = std::chrono::ceil<std::chrono::milliseconds>(patience).count();
  if (::poll(&waiting, 1, static_cast<int>(milliseconds)) <= 0) return true;
  std::array<char, 4096> buffer{};
  const ssize_t count = TEMP_FAILURE_RETRY(::read(pipe, buffer.data(), buffer.size()));
  if (count > 0) text.append(buffer.data(), count);
  return count > 0;
}

bool write_to_pipe(int pipe, std::string_view text) {
  while (!text.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(::write(pipe, text.data(), text.size()));
    if (count < 0) return false;
    text.remove_prefix(count);
  }
  return true;
}

Process::Process(const Command& command) {
  if (!is_runnable(command.program)) fail_with_errno("run", command.program.native());
  std::vector<std::string> arguments = command.arguments;
  arguments.insert(arguments.begin(), command.program);
  std::vector<std::string> environment = environment_of(command);
  pid_ = spawn({pointers_to(arguments), pointers_to(environment), child_descriptors(command),
                command.dies_with_parent, ::getpid()});
  if (pid_ < 0) fail_with_errno("start", command.program.native());
}

Process::Process(Process&& other) noexcept
    : pid_(std::exchange(other.pid_, 0)), exit_code_(other.exit_code_) {}

Process& Process::operator=(Process&& other) noexcept {
  std::swap(pid_, other.pid_);
  std::swap(exit_code_, other.exit_code_);
  return *this;
}

Process::~Process() {
  signal(SIGKILL);
  reap(0);
}

void Process::reap(int options) {
  if (pid_ <= 0 || exit_code_) return;
  int status = 0;
  if (TEMP_FAILURE_RETRY(::waitpid(pid_, &status, options)) == 0) return;
  exit_code_ = WIFSIGNALED(status) ? signalled + WTERMSIG(status) : WEXITSTATUS(status);
}

std::optional<int> Process::exit_code() {
  reap(WNOHANG);
  return exit_code_;
}

void Process::signal(int number) {
  if (pid_ > 0 && !exit_code()) ::kill(pid_, number);
}

void Process::stop(Duration patience) {
  signal(SIGTERM);
  if (!wait_until([&] { return exit_code().has_value(); }, patience)) signal(SIGKILL);
  reap(0);
}

bool wait_until(const std::function<bool()>& condition, Duration patience) {
  constexpr std::chrono::milliseconds pause(5);
  const auto deadline = std::chrono::steady_clock::now() + patience;
  while (!condition()) {
    if (std::chrono::steady_clock::now() >= deadline) return false;
    std::this_thread::sleep_for(pause);
  }
  return true;
}

void fill_standard_descriptors() {
  for (const int number : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    // It gets the lowest free number.
    if (::fcntl(number, F_GETFD) < 0) {
      ::open("/dev/null", number == STDERR_FILENO ? O_WRONLY : O_RDONLY);
    }
  }
}

fs::path this_program() {
  const char* launcher = ::secure_getenv("ADHEX_LAUNCHER");
  return launcher != nullptr ? fs::path(launcher) : fs::read_symlink("/proc/self/exe");
}

std::optional<fs::path> find_program(const std::string& name) {
  const char* path = ::secure_getenv("PATH");
  std::istringstream folders(path != nullptr ? path : "");
  std::string folder = this_program().parent_path();
  do {
    const fs::path candidate = fs::path(folder) / name;
    if (candidate.is_absolute() && is_runnable(candidate)) return candidate;
  } while (std::getline(folders, folder, ':'));
  return std::nullopt;
}

}  // namespace adhex::os
