#include "halo/lattice.hpp"

#include <algorithm>

namespace adhex::halo {
namespace {

constexpr std::uint64_t magnitude_bits = ~0ULL >> 1;
constexpr std::uint64_t fraction_bits = ~0ULL >> 12;

/// Of words below 2^63. It uses masks, since not every instruction set can compare them.
template <class Words>
[[gnu::always_inline]] inline void keep_larger(Words& kept, const Words& other) {
  const Words rise = other - kept;
  kept += rise & ((rise >> 63) - 1);
}

int exponent_in(std::uint64_t bits) { return static_cast<int>(bits >> 52) - 1023; }

}  // namespace

Lattice lattice_of(std::span<const double> values) {
  const auto first = std::bit_cast<std::uint64_t>(values[0]);
  std::uint64_t differing = 0;
  std::uint64_t largest = 0;
  std::uint64_t finest = 0;  // The complement of the bits of the lowest bit's worth.
  with_widest_vectors([&]<class V>(V /*vectors*/) {
    using Words = typename V::Words;
    using Doubles = typename V::Doubles;
    Words differs{};
    Words most{};
    Words fine{};
    for (std::size_t at = 0; at < values.size(); at += V::lanes) {
      Doubles some;
      load(some, values, at, values[0]);
      const Words size = Words(some) & magnitude_bits;
      const Words has_fraction = -(-(size & fraction_bits) >> 63);
      const Doubles lowest_bit = Doubles(size) - Doubles(size & (size - 1) & has_fraction);
      // +0 lies on every lattice, and wraps round to the coarsest. -0 lies on none.
      const Words is_plus_zero = (Words(some) - 1) >> 63 & ~Words(some) >> 63;
      differs |= Words(some) ^ first;
      keep_larger(most, size);
      keep_larger(fine, ~(Words(lowest_bit) - is_plus_zero) & magnitude_bits);
    }
    for (std::size_t lane = 0; lane < V::lanes; ++lane) {
      differing |= differs[lane];
      largest = std::max<std::uint64_t>(largest, most[lane]);
      finest = std::max<std::uint64_t>(finest, fine[lane]);
    }
  });
  const int low = finest == 0 ? 0 : exponent_in(~finest & magnitude_bits);
  const int high = exponent_in(largest);
  Lattice lattice{.uniform = differing == 0};
  if (low >= -Lattice::widest_exponent && high <= Lattice::widest_exponent && high - low < 62)
    lattice.exponent = low;
  return lattice;
}

}  // namespace adhex::halo
