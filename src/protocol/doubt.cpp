#include "protocol/doubt.hpp"

#include <algorithm>
#include <cmath>

#include "base/error.hpp"

namespace adhex {

const std::vector<std::string>& doubt_names() {
  // clang-format off
  static const std::vector<std::string> names{
      "all",
      "clock",
      "coarse-grid",
      "coarse-step",
      "incomplete-file",
      "mask-values",
      "moved-electrodes",
      "no-capture",
      "orientation",
      "repeated-activation",
      "rested-velocity",
      "rough-gradient",
      "sample-marks",
      "table-rows",
      "thin-tissue",
      "time-marks",
      "units",
      "unknown-flags",
      "unreached-tissue",
      "valid-range",
  };
  // clang-format on
  return names;
}

bool accepts(const Accepted& accepted, std::string_view name) {
  ADHEX_CHECK(std::ranges::count(doubt_names(), name) == 1);
  return std::ranges::any_of(
      accepted, [&](const std::string& given) { return given == name || given == "all"; });
}

std::string raise_doubt(const Accepted& accepted, const Doubt& doubt) {
  if (!accepts(accepted, doubt.name)) {
    bad_input(R"({}. {}. If it is meant, add "{}" to the job's `accept`)", doubt.finding,
              doubt.cure, doubt.name);
  }
  return fmt::format("{} (accepted: {})", doubt.finding, doubt.name);
}

std::string describe(const SpeedError& error) {
  const auto size = [](double share) {
    if (share <= -1) return std::string("stops");
    return fmt::format("is {:.1f}% {}", 100 * std::abs(share), share > 0 ? "fast" : "slow");
  };
  if (!error.along) return error.across ? size(*error.across) + " across the fibres" : "";
  const std::string along = size(*error.along) + " along the fibres";
  return error.across ? fmt::format("{} and {} across them", along, size(*error.across)) : along;
}

}  // namespace adhex
