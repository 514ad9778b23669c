// Decides when a node samples its time for a job's timeline, and holds its own samples and its
// subtree's until the next report takes them up the tree.
#pragma once

#include "timeline/clocks.hpp"
#include "timeline/meter.hpp"
#include "worker/local_blocks.hpp"

namespace adhex::worker {

class Sampler {
 public:
  /// `clock` and `blocks` must outlive it.
  Sampler(const Host& host, const Placement& placement, std::size_t place,
          const timeline::JobClock& clock, LocalBlocks& blocks);

  /// Call it once in each order_period.
  void tick();
  /// Call it before a report that the driver waits for, since the job may end with that.
  void catch_up();

  void pass_on(std::vector<TimeSample> samples);
  std::vector<TimeSample> take() { return std::exchange(unsent_, {}); }

 private:
  timeline::Reading read();
  void sample_if_older_than(Duration age);

  const Host& host_;
  const timeline::JobClock& clock_;
  LocalBlocks& blocks_;
  Duration period_;
  Duration began_ = host_.now();
  Duration last_tick_ = began_;
  Duration stalled_{};
  timeline::Meter meter_;
  std::vector<TimeSample> unsent_;
};

}  // namespace adhex::worker
