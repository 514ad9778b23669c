// Lossless coding of a stream of rounded values, from each value's own past.
//
// A value is guessed as a weighted sum of its last few, and the miss is counted in steps of the
// lattice. The sender fits the weights for each message (see weights_fit.hpp), and notes them.
// Reading the past sets the pace, so it also notes how many rounds are worth keeping.
#pragma once

#include "halo/lattice.hpp"
#include "halo/miss_packing.hpp"
#include "halo/past_pool.hpp"
#include "halo/weights_fit.hpp"

namespace adhex::halo {

/// One end of one part's stream. The two ends must see the same values in the same order. Its past
/// lies in a pool, which must be the same in every call.
class LatticePredictor {
 public:
  /// The most that encode() notes, but for widths and plain values.
  static constexpr std::size_t most_notes = 4 + most_order * sizeof(double);
  /// Its code begins with a byte below this.
  static constexpr std::uint8_t marks = 0x80;

  explicit LatticePredictor(std::size_t count) : count_(static_cast<std::uint32_t>(count)) {}

  std::size_t count() const { return count_; }
  std::size_t groups() const { return groups_of(count_); }
  std::size_t bytes() const { return kept_ * groups() * sizeof(Misses); }

  /// With no past, it takes all values to have been this one.
  void start_from(double resting, PastPool& pool);
  void forget(PastPool& pool);
  /// For a copy of a receiver's, which so gets a past of its own.
  void copy_past_to(PastPool& pool);

  /// `values` are from the pool, with zeros up to a whole group, and become its past. If they lie
  /// on no lattice it returns false, and does nothing. The past of `next` is fetched meanwhile.
  bool encode(double* values, const LatticePredictor& next, PastPool& pool, MissWriter& out);
  /// `mark` has been read already. The values last until the next call.
  const double* decode(std::uint8_t mark, const LatticePredictor& next, PastPool& pool,
                       MissReader& in);

 private:
  template <int order>
  class Guesser;

  /// Returns work(a Guesser, the Fours).
  template <class Work>
  auto guessing(const WeightsFit& fit, int exponent, const LatticePredictor& next, Work work) const;
  void take_sample(const double* values, double* sample) const;
  WeightsFit choose(const Sample& newest, int exponent) const;
  /// Returns false, and writes nothing, unless the reader would get just these values.
  bool put_misses(const double* values, const WeightsFit& fit, int exponent,
                  const LatticePredictor& next, MissWriter& out) const;
  void get_misses(double* values, WeightsFit& fit, const LatticePredictor& next,
                  MissReader& in) const;
  /// Makes `values` the last of so many rounds.
  void turn(double* values, int rounds, PastPool& pool);

  std::array<double*, most_order> past_{};  ///< The newest first.
  double* older_sample_ = nullptr;  ///< The sender's, of the round before those, if it has one.
  std::uint32_t count_;
  int kept_ = 0;
};

}  // namespace adhex::halo
