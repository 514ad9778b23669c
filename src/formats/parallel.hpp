// A loop on several threads whose failure does not depend on them.
#pragma once

#include <cstddef>
#include <functional>

namespace adhex::formats {

/// `threads`, or for 0 the cores, up to 32.
int threads_for(int threads);

/// Calls work(i) for each i < count. It uses threads_for(threads). If calls throw, it
/// throws what the lowest i threw, so a user sees the same message every time.
void parallel_for(std::size_t count, int threads, const std::function<void(std::size_t)>& work);

}  // namespace adhex::formats
