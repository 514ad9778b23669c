// Two ways in which a worker keeps time for the timeline.
#pragma once

#include <algorithm>

#include "protocol/host.hpp"

namespace adhex::timeline {

/// A node's estimate of the clock of a job's timeline, which is the driver's. Each order tells the
/// time at which it was sent, so the quickest one tells best.
class JobClock {
 public:
  JobClock(const Host& host, double told) : host_(host), told_(told), heard_(host.now()) {}

  /// It runs slower than any real clock drifts, so that later orders can always set it right.
  double now() const { return told_ + (1 - most_drift) * seconds(host_.now() - heard_); }
  void hear(double told) {
    if (told <= now()) return;
    told_ = told;
    heard_ = host_.now();
  }

 private:
  static constexpr double most_drift = 2e-4;

  const Host& host_;
  double told_;
  Duration heard_;
};

/// A count of things that are under way, and its integral over time.
class Level {
 public:
  void change(Duration now, int by) {
    before_ = {summed(now), above_zero(now)};
    since_ = now;
    count_ += by;
  }
  /// The seconds that they have taken together.
  double summed(Duration now) const { return before_.summed + count_ * seconds(now - since_); }
  /// The seconds for which there has been any.
  double above_zero(Duration now) const {
    return before_.above_zero + std::min(count_, 1) * seconds(now - since_);
  }

 private:
  struct {
    double summed = 0;
    double above_zero = 0;
  } before_;
  Duration since_{};
  int count_ = 0;
};

}  // namespace adhex::timeline
