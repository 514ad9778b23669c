// A list of exact sums, without their zero digits. An ExactSum takes 552 bytes; here 0 takes one,
// and a sum of terms of like size about 18.
#pragma once

#include <span>
#include <vector>

#include "base/exact_sum.hpp"

namespace adhex {

class PackedSums {
 public:
  PackedSums() = default;
  explicit PackedSums(std::span<const ExactSum> sums);

  void push_back(ExactSum sum);
  void append(const PackedSums& other);
  /// Appends zeros, until it has `size` sums.
  void pad_to(std::size_t size);
  /// Place by place. The shorter list has zeros beyond its end.
  void add(const PackedSums& other);

  std::size_t bytes() const { return bytes_.size(); }
  std::vector<ExactSum> unpacked() const;
  /// Each one's ExactSum::value().
  std::vector<double> values() const;

 private:
  static ExactSum unpack(std::span<const char> packed);

  /// For each sum the count of its digits; and unless that is 0 or `not_finite`, the place of the
  /// lowest, and the digits. They are signed, so that a negative sum is as short as its opposite.
  std::vector<char> bytes_;

 public:
  ADHEX_FIELDS(bytes_)
};

}  // namespace adhex
