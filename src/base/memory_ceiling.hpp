// A process keeps what it frees, since fresh memory is slow (see pages.hpp). But what one kind of
// array has freed is often of no use to another. So a process that comes near a limit gives it
// back, and a plan need only count what is in use at one time.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

namespace adhex {

/// Until this is called the process has no ceiling, as when it simulates many nodes.
void set_memory_of_process(std::uint64_t bytes);

/// One running job's limit on this node. If all have one, their sum is the process's ceiling too.
class MemoryCeiling {
 public:
  explicit MemoryCeiling(std::optional<std::uint64_t> bytes);
  MemoryCeiling(const MemoryCeiling&) = delete;
  MemoryCeiling& operator=(const MemoryCeiling&) = delete;
  ~MemoryCeiling();

 private:
  std::uint64_t bytes_;
};

/// Releases the spare memory if the process is near its ceiling, with so many bytes to come. With
/// none to come it looks only now and then, so any thread may call it often.
void stay_under_ceiling(std::size_t coming = 0);

}  // namespace adhex
