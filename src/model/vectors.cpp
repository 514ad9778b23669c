#include "model/vectors.hpp"

#include <algorithm>
#include <cstdlib>

#include "base/error.hpp"

namespace adhex::model {
namespace {

Vectors widest_vectors() {
  if (!__builtin_cpu_supports("avx2") || !__builtin_cpu_supports("fma")) return Vectors::portable;
  const bool avx512 = __builtin_cpu_supports("avx512f") && __builtin_cpu_supports("avx512dq");
  return avx512 ? Vectors::avx512 : Vectors::avx2;
}

}  // namespace

Vectors usable_vectors() {
  // A cap gains nothing, since all sets give the same bits, and is off because narrower ones are
  // slower. Set it to test or time those. See journal/kernel-avx2.md.
  const char* cap = std::getenv("ADHEX_VECTORS");
  if (cap == nullptr || *cap == '\0') return widest_vectors();
  const auto* const found = std::ranges::find(vectors_names, cap);
  if (found == vectors_names.end()) {
    bad_input("ADHEX_VECTORS is '{}', but must be avx512, avx2 or portable", cap);
  }
  return std::min(widest_vectors(), static_cast<Vectors>(found - vectors_names.begin()));
}

}  // namespace adhex::model
