// Policies that take turns within one job, by the machines' common clock. For a trial build only.
#pragma once

#include <atomic>
#include <cstdint>

namespace adhex {

struct Trial {
  std::atomic<int> hold = 1;  ///< 0: never; 1: by node; 2: by target.
  std::atomic<int> bytes = 256 << 10;
  std::atomic<int> lazy = 1;  ///< Acknowledgements wait for data.
  std::atomic<int> more = 1;
  std::atomic<int> all = 0, pin = 0, idle = 0;
  std::atomic<int> awake = 0;
  std::atomic<int> poll = 3000;
  std::atomic<int> share = 100;
  std::atomic<int> save = 0;  ///< The least seconds between saves.
  std::atomic<int> relay = 1;
  std::atomic<int> help = 0;
  std::atomic<std::uint64_t> cell_steps = 0, deliveries = 0, sent = 0, posts = 0, tick = 0;
};
Trial& trial();
/// Follows the file that ADHEX_TRIAL names: a variant on each line. The event thread calls it.
void start_trial();

}  // namespace adhex
