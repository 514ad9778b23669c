#include "sweep/sample_codec.hpp"

#include <algorithm>

#include "halo/bit_packing.hpp"

namespace adhex::sweep {
namespace {

using halo::group_size;
using halo::lane_count;
using model::Sample;

constexpr std::size_t members = 4;
using Bits = std::array<std::uint64_t, members>;

Bits bits_of(const Sample& sample) {
  return {sample.cell, static_cast<std::uint32_t>(sample.step),
          std::bit_cast<std::uint64_t>(sample.before), std::bit_cast<std::uint64_t>(sample.after)};
}

Sample sample_of(const Bits& bits) {
  return {static_cast<std::uint32_t>(bits[0]), static_cast<std::int32_t>(bits[1]),
          std::bit_cast<double>(bits[2]), std::bit_cast<double>(bits[3])};
}

}  // namespace

Bytes encode_samples(std::span<const Sample> samples) {
  const std::uint64_t count = samples.size();
  halo::Packer out(members * halo::groups_of(count), sizeof count);
  out.note(&count, sizeof count);
  Bits last{};
  for (std::size_t first = 0; first < count; first += group_size) {
    std::array<halo::Group, members> misses{};
    for (std::size_t i = 0; i < std::min(group_size, count - first); ++i) {
      const Bits before = std::exchange(last, bits_of(samples[first + i]));
      for (std::size_t m = 0; m < members; ++m)
        misses[m][i / lane_count][i % lane_count] = last[m] - before[m];
    }
    for (const halo::Group& group : misses) out.put(group);
  }
  return out.finish();
}

void decode_samples(const Bytes& coded, std::vector<Sample>& samples) {
  halo::Unpacker in(coded);
  std::uint64_t count = 0;
  in.read_note(&count, sizeof count);
  Bits last{};
  for (std::size_t first = 0; first < count; first += group_size) {
    std::array<halo::Group, members> misses;
    in.expect(members);
    for (halo::Group& group : misses) in.get(group);
    for (std::size_t i = 0; i < std::min(group_size, count - first); ++i) {
      for (std::size_t m = 0; m < members; ++m)
        last[m] += misses[m][i / lane_count][i % lane_count];
      samples.push_back(sample_of(last));
    }
  }
  in.finish();
}

}  // namespace adhex::sweep
