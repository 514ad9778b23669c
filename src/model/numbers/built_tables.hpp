// The tables that a process has built for tabulated(). They outlast every job, so a bit that flips
// in one must be repaired, and not only found.
#pragma once

#include <atomic>

#include "base/parity.hpp"

namespace adhex::model {

struct BuiltTable {
  const void* bytes;
  std::size_t size;
  mutable std::atomic<Parity> parity;
  void (*build_again)();
  const BuiltTable* next = nullptr;
};

using BuiltTables = std::atomic<const BuiltTable*>;

/// The newest. The engine has one such list, and so has each plug-in.
[[gnu::visibility("hidden")]] inline BuiltTables built_tables = nullptr;

/// Repairs those that have changed. Returns how many repairs the process has ever made: work is
/// sound only if that is the same before it and after it.
std::uint64_t repair(const BuiltTables& tables);

}  // namespace adhex::model
