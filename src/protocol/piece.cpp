#include "protocol/piece.hpp"

#include <openssl/evp.h>

#include <algorithm>
#include <array>

namespace adhex {

Hash content_hash(const Bytes& bytes) {
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  ADHEX_CHECK(
      EVP_Digest(bytes.data(), bytes.size(), digest.data(), nullptr, EVP_sha256(), nullptr));
  Hash hash;
  for (std::size_t i = 0; i < 8; ++i) {
    hash.high = hash.high << 8 | digest[i];
    hash.low = hash.low << 8 | digest[8 + i];
  }
  return hash;
}

const ItemId* Manifest::find(std::string_view name) const {
  const auto item = std::ranges::find(items, name, &ItemId::name);
  return item == items.end() ? nullptr : &*item;
}

}  // namespace adhex
