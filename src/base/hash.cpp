#include "base/hash.hpp"

#include <fmt/format.h>
#include <xxhash.h>

namespace adhex {

std::string Hash::hex() const { return fmt::format("{:016x}{:016x}", high, low); }

Hash checksum(std::string_view bytes) {
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  return {hash.high64, hash.low64};
}

}  // namespace adhex
