// Reading a mapped file that has become shorter, or whose disk fails, raises SIGBUS. In a guarded
// mapping the read gives zeros instead, and is counted, so that the reader can refuse the file.
#pragma once

#include <cstdint>
#include <memory>

namespace adhex::formats {

/// The mapping is guarded for as long as the result lives, which must end first.
std::shared_ptr<const void> guard_reads(char* start, std::uint64_t size);

/// In all of this process's guarded mappings so far.
std::uint64_t count_read_faults();

}  // namespace adhex::formats
