#include "sweep/field_codec.hpp"

#include <algorithm>
#include <cstring>

#include "halo/bit_packing.hpp"
#include "halo/exchange.hpp"

namespace adhex::sweep {
namespace {

using halo::group;
using halo::Words;

/// The group that begins `back` values before `at`. Before the first value and after the last, 0.
Words words_at(std::span<const double> values, std::size_t at, std::size_t back = 0) {
  Words words{};
  if (back > at) return words;
  if (values.size() - (at - back) >= group) {
    std::memcpy(words.data(), &values[at - back], sizeof words);
  } else {
    std::memcpy(words.data(), &values[at - back], (values.size() - at + back) * sizeof(double));
  }
  return words;
}

/// The second difference along the rows is taken to be that of the plane before. At a tile's faces
/// the strides lead elsewhere, so there the guess uses less.
Words guess(std::span<const double> values, std::size_t at, Strides strides) {
  const std::size_t row = strides.tiled ? at / group % group : 2;
  const bool has_plane = !strides.tiled || at / strides.plane % group > 0;
  const auto along_rows = [&](std::size_t back) {
    Words words = row > 0 ? words_at(values, at, back + strides.row) : Words{};
    if (row < 2) return words;
    const Words before = words_at(values, at, back + 2 * strides.row);
    for (std::size_t i = 0; i < group; ++i) words[i] = 2 * words[i] - before[i];
    return words;
  };
  if (row == 0 && !has_plane) return words_at(values, at, strides.row);
  Words words = along_rows(0);
  if (!has_plane) return words;
  const Words truth = words_at(values, at, strides.plane);
  const Words guessed = along_rows(strides.plane);
  for (std::size_t i = 0; i < group; ++i) words[i] += truth[i] - guessed[i];
  return words;
}

}  // namespace

Strides Strides::of(const Box& box) {
  const std::size_t width = box.extent(2);
  const std::size_t row = width >= group ? width : std::max(width * box.extent(1), group);
  return {row, width >= group ? row * box.extent(1) : row, false};
}

Bytes encode_field(std::span<const double> values, Strides strides) {
  const std::size_t groups = (values.size() + group - 1) / group;
  const auto [room, first] = Bytes::allocate<char>(groups * halo::most_group_bytes + halo::padding);
  char* end = first;
  for (std::size_t at = 0; at < values.size(); at += group) {
    Words misses = words_at(values, at);
    const Words guessed = guess(values, at, strides);
    for (std::size_t i = 0; i < group; ++i) misses[i] = halo::zigzag(misses[i] - guessed[i]);
    end = halo::pack(misses, end);
  }
  end = std::fill_n(end, halo::padding, 0);
  return Bytes::copy({first, end});
}

void decode_field(const Bytes& coded, std::span<double> values, Strides strides) {
  const char* in = coded.size() < halo::padding ? nullptr : coded.data();
  const char* end = coded.data() + std::max(coded.size(), halo::padding) - halo::padding;
  for (std::size_t at = 0; at < values.size() && in != nullptr; at += group) {
    Words words{};
    in = halo::unpack(in, end, words);
    const Words guessed = guess(values, at, strides);
    for (std::size_t i = 0; i < group; ++i) words[i] = halo::unzigzag(words[i]) + guessed[i];
    if (values.size() - at >= group) {
      std::memcpy(&values[at], words.data(), sizeof words);
    } else {
      std::memcpy(&values[at], words.data(), (values.size() - at) * sizeof(double));
    }
  }
  if (in == nullptr || in != end) throw halo::Unsound("a checkpoint could not be decoded");
}

}  // namespace adhex::sweep
