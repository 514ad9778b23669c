// Models that were built outside the engine. They come only from a folder that whoever starts the
// process names, never from a job.
#pragma once

#include <filesystem>

#include "model/equation.hpp"

namespace adhex::os {

/// Installs a plug-in, with the hash of its file as its version. A file that is none, or that was
/// built for other headers, is bad input.
const model::Equation& load_plugin(const std::filesystem::path& file);

/// Loads each *.so in the folder that ADHEX_MODELS names, if it is set.
void load_plugins();

}  // namespace adhex::os
