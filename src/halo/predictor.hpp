// Lossless coding of a stream of messages, from each value's own past.
//
// Ahead of a front a value grows exponentially, and behind it it decays so. It is therefore
// extrapolated in logarithms, as a product of ratios, ratios of ratios and so on, and only the
// distance between the guess's bits and the value's is sent. Both ends run the same IEEE
// arithmetic; if they ever disagreed, the message's tally would show it.
#pragma once

#include <optional>
#include <vector>

#include "halo/bit_packing.hpp"

namespace adhex::halo {

/// One end of one stream. The two ends must see the same values in the same order.
class Predictor {
 public:
  /// Makes room for so many values, unless it has that. If they have all been `resting` so far,
  /// that is their past.
  void begin(std::size_t count, std::optional<double> resting);
  /// As many values as last time. The past of `next` is fetched meanwhile.
  void encode(std::span<const double> values, const Predictor& next, Packer& out);
  /// Also overwrites the rest of the last group, beyond `values`.
  void decode(Unpacker& in, const Predictor& next, std::span<double> values);

  std::size_t bytes() const { return past_.size() * sizeof(Past); }

  using Doubles = double __attribute__((vector_size(sizeof(Words))));
  using Floats = float __attribute__((vector_size(sizeof(Words) / 2)));
  /// The past of a vector of values: the last, its ratio to the one before, the ratio of the last
  /// two ratios, and so on.
  struct alignas(64) Terms {
    Doubles value;
    Doubles ratio;
    Floats higher[4];  ///< Less 1.
  };
  using Past = std::array<Terms, 2>;  ///< Of a group.

 private:
  /// Returns how many earlier values count.
  int turn();
  const Past* ahead_of(std::size_t group, const Predictor& next) const;

  std::vector<Past> past_;
  int seen_ = 0;
};

}  // namespace adhex::halo
