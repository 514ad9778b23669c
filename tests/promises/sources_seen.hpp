// Each iteration's sources, of which a save has only the last one's.
#pragma once

#include <map>

#include "protocol/outcome.hpp"

namespace adhex::testing {

struct SourcesSeen {
  std::map<int, Values> by_iteration;

  void operator()(const Progress& saved) {
    if (!saved.history.empty())
      by_iteration[saved.history.back().number] = saved.history.back().sources;
  }
};

}  // namespace adhex::testing
