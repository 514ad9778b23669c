#include "base/parity.hpp"

#include <algorithm>
#include <array>
#include <cstring>

#include "base/crew.hpp"

namespace adhex {
namespace {

/// Every processor has vectors of 16 bytes. GCC would keep a wider one in memory.
Parity parity_on_this_thread(std::span<const std::byte> bytes) {
  using Pair = Parity __attribute__((vector_size(16)));
  constexpr std::size_t line_bytes = 64;
  constexpr std::size_t bytes_ahead = 2048;
  Pair all{};
  const auto add_line = [&](const std::byte* line) {
    const auto pair = [&](int number) {
      Pair words;
      std::memcpy(&words, line + number * sizeof words, sizeof words);
      return words;
    };
    all ^= (pair(0) ^ pair(1)) ^ (pair(2) ^ pair(3));
  };
  for (; bytes.size() >= line_bytes; bytes = bytes.subspan(line_bytes)) {
    if (bytes.size() > bytes_ahead) __builtin_prefetch(&bytes[bytes_ahead], 0, 2);
    add_line(bytes.data());
  }
  if (!bytes.empty()) {
    std::array<std::byte, line_bytes> last{};
    std::ranges::copy(bytes, last.begin());
    add_line(last.data());
  }
  return all[0] ^ all[1];
}

}  // namespace

Parity parity_of(std::span<const std::byte> bytes) {
  constexpr std::size_t part = 4 << 20;
  if (bytes.size() <= part) return parity_on_this_thread(bytes);
  Parity parity = 0;
  const auto parts = static_cast<int>((bytes.size() + part - 1) / part);
  share_parts(parts, [&](int number) {
    const std::span rest = bytes.subspan(number * part);
    merge_into(parity, parity_on_this_thread(rest.first(std::min(part, rest.size()))));
  });
  return parity;
}

}  // namespace adhex
