// A reverse pass makes its seeds a stretch of rounds at a time, to save memory.
#pragma once

#include <cstddef>

namespace adhex::sweep {

/// About how many a beat has, unless the problem has signals.
inline constexpr std::size_t stretches_of_seeds = 8;

}  // namespace adhex::sweep
