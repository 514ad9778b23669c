#include "os/awake_cores.hpp"

#include <cstdlib>

#include "os/machine.hpp"

namespace adhex::os {
namespace {

// Shares of the mean core.
constexpr double least_stolen = 0.02;
/// A network's tunnel takes a tenth, and a second node on the same cores half.
constexpr double most_crowding = 0.3;

/// Cores that are awake lose less, which must not put them to sleep.
constexpr std::chrono::minutes theft_remembered(1);

}  // namespace

bool AwakeCores::are_allowed(int threads) {
  const char* given = ::secure_getenv("ADHEX_AWAKE");
  return (given == nullptr || std::string_view(given) != "0") && threads > 1 &&
         threads <= usable_cores() && !has_core_quota();
}

bool AwakeCores::follow(Duration now, const Usage& usage) {
  if (last_time_ && now > *last_time_) {
    const double passed = seconds(now - *last_time_);
    if (usage.stolen - last_.stolen >= least_stolen * passed)
      robbed_until_ = now + theft_remembered;
    crowding_ += ((usage.other_processes - last_.other_processes) / passed - crowding_) / 2;
  }
  last_time_ = now;
  last_ = usage;
  return now < robbed_until_ && crowding_ < most_crowding;
}

}  // namespace adhex::os
