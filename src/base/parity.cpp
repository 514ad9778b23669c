#include "base/parity.hpp"

#include <algorithm>
#include <cstring>

#include "base/pipeline.hpp"

namespace adhex {
namespace {

Parity parity_on_this_thread(std::span<const std::byte> bytes) {
  using Line = Parity __attribute__((vector_size(64)));
  constexpr std::size_t bytes_ahead = 2048;
  Line all{};
  Line line;
  for (; bytes.size() >= sizeof line; bytes = bytes.subspan(sizeof line)) {
    if (bytes.size() > bytes_ahead) __builtin_prefetch(&bytes[bytes_ahead], 0, 2);
    std::memcpy(&line, bytes.data(), sizeof line);
    all ^= line;
  }
  Line last{};
  if (!bytes.empty()) std::memcpy(&last, bytes.data(), bytes.size());
  const Line words = all ^ last;
  Parity parity = 0;
  for (std::size_t i = 0; i < sizeof line / sizeof parity; ++i) parity ^= words[i];
  return parity;
}

}  // namespace

Parity parity_of(std::span<const std::byte> bytes) {
  constexpr std::size_t part = 4 << 20;
  if (bytes.size() <= part) return parity_on_this_thread(bytes);
  Parity parity = 0;
  const auto parts = static_cast<int>((bytes.size() + part - 1) / part);
  Pipeline::run(parts, [&](Pipeline& /*all*/, int number) {
    const std::span rest = bytes.subspan(number * part);
    merge_into(parity, parity_on_this_thread(rest.first(std::min(part, rest.size()))));
  });
  return parity;
}

}  // namespace adhex
