// Lossless coding of a stream of rounded values, from each value's own past.
//
// A value is extrapolated by a polynomial times an exponential, and the miss is counted in steps of
// the lattice. A higher order follows a front better, and magnifies the rounding more. So the
// sender chooses the order and the growth for each message, and notes them.
#pragma once

#include <array>
#include <vector>

#include "halo/lattice.hpp"

namespace adhex::halo {

/// One end of one stream. The two ends must see the same values in the same order.
class LatticePredictor {
 public:
  static constexpr int most_order = 6;
  /// Whether the code that begins with this note is one of its own.
  static bool has_written(unsigned char note) { return (note & 0xf8) == first_mark; }

  /// Makes room for so many values, unless it has that. If they have all been `resting` so far,
  /// that is their past.
  void begin(std::size_t count, std::optional<double> resting);
  /// `exponent` is their Lattice's. The past of `next` is fetched meanwhile.
  void encode(std::span<const double> values, int exponent, const LatticePredictor& next,
              Packer& out);
  /// Also overwrites the rest of the last group, beyond `values`.
  void decode(Unpacker& in, const LatticePredictor& next, std::span<double> values);

  std::size_t bytes() const { return past_.size() * sizeof(Past); }

 private:
  static constexpr unsigned char first_mark = 0x80;  ///< Above every width.

  /// A group's values in one message.
  struct alignas(64) Past {
    std::array<double, group_size> values;
  };
  struct Head;
  class Filter;

  std::size_t groups() const { return past_.size() / most_order; }
  /// Where the values of `back` messages before the last begin.
  std::size_t start(int back) const { return slots_[back] * groups(); }
  template <class V>
  Head choose(std::span<const double> values, int exponent) const;
  /// Makes the oldest message that is still needed the last, and returns it to be overwritten.
  Past* turn(int order);

  std::vector<Past> past_;  ///< Slot after slot, each with one message.
  std::array<std::uint8_t, most_order> slots_{0, 1, 2, 3, 4, 5};  ///< The newest first.
  /// How many of them count. Reading them sets the pace, so that is only one more than the last
  /// order needed.
  int seen_ = 0;
};

}  // namespace adhex::halo
