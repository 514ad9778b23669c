// Child processes.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/descriptor.hpp"
#include "protocol/host.hpp"

namespace adhex::os {

struct Command {
  std::filesystem::path program;
  std::vector<std::string> arguments;
  std::vector<std::string> environment;  ///< "NAME=value", on top of this process's own.
  std::vector<std::string> withheld;     ///< It gets no "NAME=value" of ours that starts with one.
  std::filesystem::path log;  ///< Its output is appended here. If empty, it goes to our stderr.
  /// The child has these as descriptors 3, 4, ..., and no other descriptor of ours.
  std::vector<int> descriptors;
  /// The child is killed when the thread that started it ends, however that happens.
  bool dies_with_parent = false;
  int input = -1;   ///< A descriptor for its stdin, in place of /dev/null.
  int output = -1;  ///< A descriptor for its output, in place of our stderr.
};

struct Pipe {
  Pipe();
  Descriptor reading;
  Descriptor writing;
};

/// Appends what comes within `patience`. Returns false once every writing end is closed.
bool read_from_pipe(int pipe, std::string& text, Duration patience);
/// Blocks until all is written. Returns false if it can't be.
bool write_to_pipe(int pipe, std::string_view text);

/// A child in a session of its own, so that a terminal's Ctrl-C does not reach it.
class Process {
 public:
  /// Throws a Failure if the program can't be started.
  explicit Process(const Command& command);
  Process(Process&& other) noexcept;
  Process& operator=(Process&& other) noexcept;
  /// Kills the child and waits for it, unless it has been detached.
  ~Process();

  pid_t pid() const { return pid_; }
  /// Nothing while it runs; then its exit code, or 128 plus the signal that ended it.
  std::optional<int> exit_code();
  /// Does nothing once the child has ended.
  void signal(int number);
  /// Sends SIGTERM, and SIGKILL after `patience`. Returns once it has ended.
  void stop(Duration patience);
  /// Lets the child outlive this object.
  void detach() { pid_ = 0; }

 private:
  void reap(int options);

  pid_t pid_ = 0;
  std::optional<int> exit_code_;
};

/// Checks `condition` every few milliseconds. Returns false if it is still false after `patience`.
bool wait_until(const std::function<bool()>& condition, Duration patience);

/// Opens /dev/null in place of a closed stdin, stdout or stderr, so that no socket takes its
/// number. Writing to such a stdout still fails.
void fill_standard_descriptors();

/// The command that started this process: ADHEX_LAUNCHER, which a bundle's and a wheel's launchers
/// set, or else the running executable.
std::filesystem::path this_program();

/// Looks beside this program, as in a bundle, and then along PATH.
std::optional<std::filesystem::path> find_program(const std::string& name);

}  // namespace adhex::os
