// Work on a block's planes in which none depends on another, shared with the thread's helpers.
#pragma once

#include <algorithm>

#include "base/crew.hpp"
#include "model/kernel/slice.hpp"

namespace adhex::model {

/// Calls visit(x) for each plane. They have `lines` in all.
void share_planes(Range planes, std::ptrdiff_t lines, const auto& visit) {
  constexpr std::ptrdiff_t least_lines = 4096;
  constexpr std::ptrdiff_t most_parts = 16;
  const int parts =
      static_cast<int>(std::clamp<std::ptrdiff_t>(lines / least_lines, 1, most_parts));
  share_parts(parts, [&](int part) {
    const auto first = [&](int n) { return planes.begin + planes.size() * n / parts; };
    for (int x = first(part); x < first(part + 1); ++x) visit(x);
  });
}

}  // namespace adhex::model
