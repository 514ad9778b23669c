#include "sweep/field_codec.hpp"

#include <algorithm>
#include <cstring>

#include "base/codec.hpp"
#include "base/crew.hpp"
#include "halo/bit_packing.hpp"
#include "halo/unsound.hpp"
#include "sweep/tile_codec.hpp"

namespace adhex::sweep {
namespace {

using halo::Group;
using halo::group_size;
using halo::lane_count;
using halo::Words;

/// A field is coded in slabs of about this many values, which threads can share.
constexpr std::size_t slab_values = 1 << 17;

std::size_t slab_size(Strides strides) {
  return strides.plane * std::max<std::size_t>(slab_values / strides.plane, 8);
}

/// A slab's values. Before the first and after the last are zeros.
struct Slab {
  std::span<const double> values;
  Strides strides;

  /// Adds `weight` times the words that begin `back` values before `at`.
  void add(Words& sum, std::uint64_t weight, std::size_t at, std::size_t back) const {
    if (back > at || at - back >= values.size()) return;
    Words words{};
    if (values.size() - (at - back) >= lane_count) {
      std::memcpy(&words, &values[at - back], sizeof words);
    } else {
      std::array<double, lane_count> rest{};
      std::ranges::copy(values.subspan(at - back), rest.begin());
      std::memcpy(&words, rest.data(), sizeof words);
    }
    sum += weight * words;
  }

  /// Adds the guess, times `sign`. The second difference along the rows is taken to be that of the
  /// plane before.
  void add_guess(Words& sum, std::uint64_t sign, std::size_t at) const {
    if (at >= values.size()) return;
    const auto add_along_rows = [&](std::uint64_t weight, std::size_t back) {
      add(sum, 2 * weight, at, back + strides.row);
      add(sum, -weight, at, back + 2 * strides.row);
    };
    add_along_rows(sign, 0);
    add(sum, sign, at, strides.plane);
    add_along_rows(-sign, strides.plane);
  }
};

Bytes encode_slab(const Slab& slab) {
  halo::Packer out(halo::groups_of(slab.values.size()), 0);
  halo::with_widest_vectors([&out, slab](auto /*vectors*/) {
    halo::Packer packer = out;
    for (std::size_t at = 0; at < slab.values.size(); at += group_size) {
      Group misses{};
#pragma GCC unroll 2
      for (std::size_t half = 0; half < 2; ++half) {
        slab.add(misses[half], 1, at + half * lane_count, 0);
        slab.add_guess(misses[half], ~0ULL, at + half * lane_count);
      }
      packer.put(misses);
    }
    out = packer;
  });
  return out.finish();
}

void decode_slab(const Bytes& code, std::span<double> values, Strides strides) {
  halo::Unpacker in(code);
  in.expect(halo::groups_of(values.size()));
  halo::with_widest_vectors([&in, values, strides](auto /*vectors*/) {
    halo::Unpacker unpacker = in;
    for (std::size_t first = 0; first < values.size(); first += group_size) {
      Group words;
      unpacker.get(words);
#pragma GCC unroll 2
      for (std::size_t half = 0; half < 2; ++half) {
        const std::size_t at = first + half * lane_count;
        Slab{values, strides}.add_guess(words[half], 1, at);
        if (at + lane_count <= values.size()) {
          std::memcpy(&values[at], &words[half], sizeof(Words));
        } else if (at < values.size()) {
          const auto rest = std::bit_cast<std::array<double, lane_count>>(words[half]);
          std::copy_n(rest.begin(), values.size() - at, &values[at]);
        }
      }
    }
    in = unpacker;
  });
  in.finish();
}

template <class Values>
Values slab_of(Values values, int number, Strides strides) {
  if (values.empty()) return values;
  const Values rest = values.subspan(number * slab_size(strides));
  return rest.first(std::min(rest.size(), slab_size(strides)));
}

int count_slabs(std::size_t values, Strides strides) {
  return static_cast<int>((values + slab_size(strides) - 1) / slab_size(strides));
}

}  // namespace

Strides Strides::of(const Box& box) {
  const std::size_t width = box.extent(2);
  const std::size_t row = width >= lane_count ? width : std::max(width * box.extent(1), lane_count);
  return {row, width >= lane_count ? row * box.extent(1) : row, false};
}

Bytes encode_field(std::span<const double> values, Strides strides,
                   std::span<const double> guesses) {
  ADHEX_CHECK(guesses.empty() || (strides.tiled && guesses.size() == values.size()));
  std::vector<Bytes> slabs(count_slabs(values.size(), strides));
  share_parts(static_cast<int>(slabs.size()), [&](int number) {
    const auto slab = slab_of(values, number, strides);
    slabs[number] = strides.tiled ? encode_tiles(slab, slab_of(guesses, number, strides))
                                  : encode_slab({slab, strides});
  });
  return encode(slabs);
}

void decode_field(const Bytes& coded, std::span<double> values, Strides strides,
                  std::span<const double> guesses) {
  std::vector<Bytes> slabs;
  try {
    slabs = decode<std::vector<Bytes>>(coded);
  } catch (const Failure& failure) {
    throw halo::Unsound(failure.what());
  }
  if (std::ssize(slabs) != count_slabs(values.size(), strides))
    throw halo::Unsound("a checkpoint could not be decoded");
  share_parts(static_cast<int>(slabs.size()), [&](int number) {
    const auto slab = slab_of(values, number, strides);
    strides.tiled ? decode_tiles(slabs[number], slab, slab_of(guesses, number, strides))
                  : decode_slab(slabs[number], slab, strides);
  });
}

}  // namespace adhex::sweep
