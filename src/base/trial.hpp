// The designs for sharing a cluster that journal/jobs-in-pairs.md compares, by ADHEX_TRIAL.
#pragma once

#include <cstdlib>
#include <string_view>

namespace adhex {

inline bool is_on_trial(std::string_view design) {
  const char* names = std::getenv("ADHEX_TRIAL");
  return names != nullptr && std::string_view(names).find(design) != std::string_view::npos;
}

}  // namespace adhex
