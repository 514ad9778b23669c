#include "model/band/kinks.hpp"

#include <cmath>

#include "base/error.hpp"

namespace adhex::model {

Kinks find_kinks(std::span<const double> times, std::span<const double> rises,
                 std::span<const double> pull, double dt, double reach) {
  ADHEX_CHECK(pull.size() >= times.size() && rises.size() == times.size());
  Kinks kinks;
  for (std::size_t i = 0; i < times.size(); ++i) {
    if (pull[i] == 0 || std::isnan(times[i])) continue;
    kinks.add({.slowest = rises[i], .slowest_pulled = std::abs(pull[i]) * rises[i] * rises[i]});
    if (std::abs(times[i] - dt * std::rint(times[i] / dt)) <= reach)
      kinks.add({1, std::abs(pull[i])});
  }
  return kinks;
}

}  // namespace adhex::model
