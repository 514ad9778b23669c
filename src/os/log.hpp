// Where spdlog's messages go.
#pragma once

#include <spdlog/common.h>

#include <string>

namespace adhex::os {

/// Sends the log to stderr, one line of key=value pairs for each message, with `node` among them.
/// The environment's ADHEX_LOG (debug, info, warn, error or off) overrides `level`.
void start_logging(const std::string& node, spdlog::level::level_enum level);

}  // namespace adhex::os
