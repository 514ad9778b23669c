// Lossless coding of a stream of messages, from each value's own past.
//
// Ahead of a front a value grows exponentially, and behind it it decays so. It is therefore
// extrapolated in logarithms, as a product of ratios, ratios of ratios and so on, and only the
// distance between the guess's bits and the value's is sent. Both ends run the same IEEE
// arithmetic; if they ever disagreed, the message's tally would show it.
#pragma once

#include <vector>

#include "halo/bit_packing.hpp"

namespace adhex::halo {

/// One end of one stream. The two ends must see the same values in the same order.
class Predictor {
 public:
  std::size_t bytes() const { return past_.size() * sizeof(Past); }

  /// Codes `count` doubles, as many as last time, and returns the end
  /// of their groups: see bit_packing.hpp.
  char* encode(const char* values, std::size_t count, char* out);
  /// Writes whole groups of values. Returns null unless their code ends by `end`.
  const char* decode(const char* in, const char* end, std::size_t count, double* values);

  /// The past of `group` values: the last, its ratio to the one before, the ratio of the last two
  /// ratios, and so on.
  struct alignas(64) Past {
    double value[group];
    double ratio[group];
    double second[group];
    float third[group];  ///< Less 1, like `fourth`.
    float fourth[group];
  };

 private:
  int begin(std::size_t count);

  std::vector<Past> past_;
  int seen_ = 0;
};

}  // namespace adhex::halo
