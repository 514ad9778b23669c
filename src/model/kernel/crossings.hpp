// The first time that each owned cell's voltage rises through the threshold.
#pragma once

#include <memory>
#include <vector>

#include "model/equation.hpp"
#include "model/guarded.hpp"
#include "model/kernel/rows.hpp"
#include "model/kernel/slice.hpp"

namespace adhex::model {

/// What one strip finds in a round, so that strips share nothing.
class StripCrossings {
 public:
  struct Found {
    Sample sample;
    Sample tangent;
  };

  StripCrossings(const Rows& rows, std::size_t most_lines);

  /// Where a kernel may write a slice's crossings.
  Crossing* room() { return room_.get(); }
  /// Keeps those of owned cells, from room() to `end`.
  void keep(int x, int step, const Crossing* end);
  const std::vector<Found>& found() const { return found_; }

 private:
  const Rows& rows_;
  std::shared_ptr<Crossing[]> room_;
  std::vector<Found> found_;
};

class FirstCrossings {
 public:
  /// `sampled` are the beat's samples so far.
  void start(const Box& owned, std::span<const Sample> sampled);

  /// Appends the crossings of cells that have none yet, sorted by (step, cell).
  void append(std::span<const StripCrossings> strips, std::vector<Sample>& samples,
              std::vector<Sample>* tangents);

  Guarded guarded() const;

 private:
  /// Returns whether it is the cell's first.
  bool note(std::uint32_t cell);

  std::vector<std::uint64_t> crossed_;  ///< A bit for each Sample::cell.
  Parity parity_ = 0;
};

}  // namespace adhex::model
