// Drives the Steppers of all blocks as a sweep would, with the plainest possible exchange. Under
// a mask, whatever they must not read is NaN. Each pass ends with the checks for flipped bits.
#pragma once

#include <deque>
#include <map>

#include "base/numerics.hpp"
#include "model/stepper.hpp"
#include "unit/model/tissue_case.hpp"

namespace adhex::model {

/// By the cell's place in the grid.
using Samples = std::map<std::uint64_t, Sample>;

class SteppedBlocks {
 public:
  explicit SteppedBlocks(const TissueCase& given);

  /// Runs all steps, and records them for gradient() if `taped`.
  Samples forward(bool taped = false);
  Samples tangents(const Fields& direction);
  /// With `restart`, every round ends with a trip through accumulators().
  Fields gradient(const Samples& seeds, bool restart = false);
  /// The first block's, after gradient().
  Values source_gradient() const { return blocks_[0].stepper->source_gradient(); }

  /// A field over the grid, with zeros where nothing is simulated.
  Values gather(Vector vector, int field);
  /// The accumulators and the adjoint's ghosts that gradient() saw, in order.
  const Values& trace() const { return trace_; }

  /// If set, it gets the first block's arrays after each round of a pass.
  std::function<void(bool reverse, int round, const std::vector<Guarded>& arrays)> after_round;

 private:
  struct Block {
    Cells cells;
    std::unique_ptr<Stepper> stepper;
    std::vector<Sample> samples;
  };

  Round round(int number) const;
  static std::vector<Guarded> guarded(const Block& block, bool reverse);
  void check(bool reverse) const;
  Fields padded(const Block& block, const Fields& global) const;
  Samples all_samples() const;
  void poison_sleepers(Vector vector, int r);
  void for_each_ghost(Vector vector, int r, const std::function<void(double&, double&)>& visit);
  void fill(Vector vector, int r);

  FlushSubnormals flush_;
  TissueCase case_;
  const Grid& grid_ = case_.problem.grid;
  std::deque<Block> blocks_;
  Values trace_;
};

}  // namespace adhex::model
