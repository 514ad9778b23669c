#pragma once

#include <span>

namespace adhex::app {

/// Runs the command that main()'s arguments name, prints any failure, and gives the exit code.
int run_command_line(std::span<char*> arguments);

}  // namespace adhex::app
