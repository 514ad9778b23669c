#include "base/error.hpp"

#include <cstdio>
#include <cstdlib>

namespace adhex {

void broken_invariant(const char* condition, const char* file, int line) {
  fmt::print(stderr, "adhex: broken invariant at {}:{}: {}\n", file, line, condition);
  std::abort();
}

}  // namespace adhex
