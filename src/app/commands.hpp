// The groups of commands, a file for each, in the order of `adhex --help`.
#pragma once

#include "app/command.hpp"

namespace adhex::app {

inline void add_commands([[maybe_unused]] CLI::App& app) {}

}  // namespace adhex::app
