#include "worker/sampler.hpp"

#include <algorithm>

#include "timeline/chronicle.hpp"

namespace adhex::worker {
namespace {

/// A job of many short stages samples no more often than this.
constexpr Duration least_sample_period = std::chrono::milliseconds(20);
/// A tick that is later than this shows that the process stood still.
constexpr Duration usual_lateness = std::chrono::milliseconds(50);

}  // namespace

Sampler::Sampler(const Host& host, const Placement& placement, std::size_t place,
                 const timeline::JobClock& clock, LocalBlocks& blocks)
    : host_(host),
      clock_(clock),
      blocks_(blocks),
      period_(timeline::sample_period(placement.nodes.size())),
      meter_(static_cast<std::uint32_t>(place), host.threads(),
             std::ranges::count(placement.node_of_block, place), read()) {}

timeline::Reading Sampler::read() {
  timeline::Reading reading = blocks_.reading();
  reading.time = clock_.now();
  reading.stalled = seconds(stalled_);
  return reading;
}

/// A stall began at some time between two ticks: on average, in the middle.
void Sampler::sample_if_older_than(Duration age) {
  const Duration now = host_.now();
  if (now - last_tick_ > order_period + usual_lateness)
    stalled_ += now - std::exchange(last_tick_, now) - order_period / 2;
  if (clock_.now() - meter_.last_time() >= seconds(age)) unsent_.push_back(meter_.sample(read()));
}

void Sampler::tick() {
  sample_if_older_than(period_);
  last_tick_ = host_.now();
}

/// So the end that a job's timeline lacks is a small part of it.
void Sampler::catch_up() {
  const Duration age = std::max((host_.now() - began_) / 32, least_sample_period);
  sample_if_older_than(blocks_.is_finishing() ? Duration() : std::min(age, period_));
}

void Sampler::pass_on(std::vector<TimeSample> samples) {
  std::ranges::move(samples, std::back_inserter(unsent_));
}

}  // namespace adhex::worker
