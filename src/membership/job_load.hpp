// What a job shows of its nodes' links.
#pragma once

#include "protocol/host.hpp"

namespace adhex::membership {

struct JobLoad {
  std::vector<NodeName> nodes;
  std::optional<Duration> running_since;
  double busiest = 0;  ///< The part of its time for which the busiest of them computes.
};
using JobLoads = std::function<std::vector<JobLoad>()>;

}  // namespace adhex::membership
