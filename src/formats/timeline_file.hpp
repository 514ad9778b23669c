// A job's timeline as a file in Chrome's JSON trace format, which Perfetto opens.
#pragma once

#include <filesystem>
#include <string>

#include "base/bytes.hpp"

namespace adhex::formats {

/// Throws a bad-input Failure unless `file` is new, and can be made. Call it before a long run.
void check_timeline_file(const std::filesystem::path& file);

/// `packed` is an Outcome's timeline; if it is empty, the Failure says why that may be. The file
/// appears whole or not at all, and replaces nothing.
void write_timeline_file(const std::filesystem::path& file, const Bytes& packed);

}  // namespace adhex::formats
