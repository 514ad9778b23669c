#include "driver/departure.hpp"

#include <algorithm>

namespace adhex::driver {
namespace {

/// A block that stands at a save's tick packs it before any write shows.
constexpr Duration longest_packing = std::chrono::seconds(2);

}  // namespace

std::uint32_t Departure::halt(Duration now, std::uint32_t first_save, std::uint32_t next,
                              const Report& report) {
  if (!deadline_) return 0;  // Or a save that never ends would stop the job for good.
  const std::uint32_t fastest = first_save + report.fastest_tick;
  // A block that heard of it too late has gone past, and may not have saved there.
  if (fastest > halt_) halt_ = 0;
  if (fastest != halt_ && next > fastest) halt_ = next;
  const bool is_coming = first_save + report.slowest_tick < halt_ || report.writing ||
                         std::ranges::binary_search(report.saves, halt_);
  if (is_coming) last_hope_ = now;
  if (now - last_hope_ > longest_packing) halt_ = 0;
  return halt_;
}

}  // namespace adhex::driver
