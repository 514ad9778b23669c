#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>

#include "app/command_line.hpp"
#include "os/crash_note.hpp"

// These two run no handler, so the program puts its own in their place. A plug-in that calls one
// then costs a crash, which is blamed on its job, and not the node.
// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" [[gnu::visibility("default")]] void _exit(int status) {
  adhex::os::crash_if_in_job();
  for (;;) ::syscall(SYS_exit_group, status);
}

extern "C" [[gnu::visibility("default")]] void _Exit(int status) noexcept { _exit(status); }
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

int main(int argc, char** argv) {
  return adhex::app::run_command_line({argv, static_cast<std::size_t>(argc)});
}
