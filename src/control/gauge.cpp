#include "control/gauge.hpp"

#include <algorithm>
#include <cmath>

namespace adhex::control {
namespace {

using namespace std::chrono_literals;

/// The rates of healthy virtual machines swing by a factor of two. The gap between these keeps a
/// node that is near one of them from changing sides at every measure.
constexpr double slow = 0.45;
constexpr double recovered = 0.6;
/// The weights of a new measure, of which a job gives three a second.
constexpr double weight_lately = 0.5;
constexpr double weight_usually = 0.01;

}  // namespace

void Verdict::confirm(Duration now) {
  if (now - confirmed_ > 1h) times_ = 0;
  if (!holds(now)) times_ = std::min(times_ + 1, 6);
  confirmed_ = now;
  until_ = now + 30s * (1 << times_);
}

void Gauge::measure(Duration now, double pace) {
  lately_ += weight_lately * (pace - lately_);
  usual_ += weight_usually * (pace - usual_);
  if (lately_ < (slow_.holds(now) ? recovered : slow)) {
    slow_.confirm(now);
  } else {
    slow_.lift();
  }
}

double Gauge::usual() const { return std::round(10 * usual_) / 10; }

}  // namespace adhex::control
