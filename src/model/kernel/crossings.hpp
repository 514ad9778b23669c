// The first time that each owned cell's voltage rises through the threshold, and the first time
// after that at which it repolarises.
#pragma once

#include <vector>

#include "model/equation.hpp"
#include "model/guarded.hpp"
#include "model/kernel/rows.hpp"
#include "model/kernel/slice.hpp"

namespace adhex::model {

/// Samples are sorted by this: by step, and then by cell.
inline std::uint64_t rank_of(const Sample& sample) {
  return std::uint64_t{0U + sample.step} << 32 | sample.cell;
}

/// What one strip finds in a round, so that strips share nothing.
class alignas(line_bytes) StripCrossings {
 public:
  struct Found {
    Sample sample;
    Sample tangent;
  };

  /// Falls are kept only for a beat that `repolarises`, which never sleeps.
  StripCrossings(const Arrays& arrays, bool repolarises)
      : threshold_(arrays.threshold), near_(arrays.near), repolarises_(repolarises) {}

  /// Where a kernel may write a slice's crossings. It lasts until this thread's next call.
  static Crossing* room(const Slice& slice);
  /// Keeps those of owned cells, of one slice.
  void keep(const Rows& rows, int x, int step, std::span<const Crossing> crossings);
  /// Appends those of each slice that had any. They are in the order of their cells.
  void append_to(std::vector<std::span<const Found>>& slices) const;
  /// After those have been used. Throws halo::Corrupted if they have changed.
  void check() const;
  /// The steps in which a cell grazed the threshold, unless it had crossed long before.
  std::span<const Sample> grazes() const { return grazes_; }

 private:
  double threshold_;
  NearThreshold near_;
  bool repolarises_;
  std::vector<Sample> grazes_;
  std::vector<Found> found_;
  Parity parity_ = 0;              ///< Of those.
  std::vector<std::size_t> ends_;  ///< Of each slice's.
};

class FirstCrossings {
 public:
  /// `sampled` are the beat's samples so far. Only a beat that `repolarises` has falls.
  void start(const Box& owned, bool repolarises, std::span<const Sample> sampled);

  /// Appends the crossings of cells that have none yet, sorted by (step, cell).
  void append(std::span<const StripCrossings> strips, std::vector<Sample>& samples,
              std::vector<Sample>* tangents);
  /// After that: whether one of the strips' grazes counts. See band/grazes.hpp.
  bool has_graze(std::span<const StripCrossings> strips, std::span<const Sample> samples) const;

  Guarded guarded() const;

 private:
  /// Returns whether it is the cell's first rise, or its first fall after that.
  bool note(const Sample& crossing);

  std::vector<std::uint64_t> crossed_;  ///< A bit for each Sample::cell.
  std::vector<std::uint64_t> fallen_;
  Parity parity_ = 0;
};

}  // namespace adhex::model
