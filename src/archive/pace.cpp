#include "archive/pace.hpp"

#include <algorithm>

#include "control/timing.hpp"

namespace adhex::archive {
namespace {

/// The share of a job's processor time that archiving may take.
constexpr double allowed_share = 0.02;
// The processor time that a write takes, on all nodes together.
constexpr double seconds_per_object = 1e-3;
constexpr double seconds_per_piece = 60e-6;
constexpr double seconds_per_byte = 2e-9;

constexpr Duration first_rest = 250ms;
constexpr Duration longest_rest = 30s;

}  // namespace

void Pace::hear(const Effort& effort) {
  const double spent =
      effort.computing + effort.recomputing + effort.packing + effort.saving + effort.other;
  // A new epoch counts from 0.
  owed_seconds_ -= std::max(spent - std::exchange(heard_seconds_, spent), 0.0);
}

void Pace::begin_write(Duration now) {
  began_ = now;
  owed_seconds_ = 0;
}

void Pace::end_write(Duration now, const Writer::Written& written) {
  const double cost = seconds_per_object * static_cast<double>(written.objects) +
                      seconds_per_piece * static_cast<double>(written.pieces) +
                      seconds_per_byte * static_cast<double>(written.bytes);
  owed_seconds_ += cost / allowed_share;
  failures_ = written.error ? failures_ + 1 : 0;
  if (!written.error) return;
  not_before_ =
      now + std::min<Duration>(first_rest * (1 << std::min(failures_ - 1, 8)), longest_rest);
  began_ -= period_;  // So that the rest alone decides when it tries again.
}

}  // namespace adhex::archive
