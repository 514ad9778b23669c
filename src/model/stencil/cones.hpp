// The steps in which a cell can matter. A step carries a value no farther than the stencil reaches.
// So outside the cone of the sources the state is exactly 0, and outside the cone that ends at the
// receivers the adjoint is. All passes but the tangent's compute only what lies in both, and no
// result changes by a bit.
//
// Outside the receivers' cone the state is wrong, and outside the sources' the adjoint is, but
// neither can get back in. They are still a function of the job, so that hashes of them hold.
#pragma once

#include <span>
#include <vector>

#include "model/guarded.hpp"
#include "model/stencil/layout.hpp"
#include "model/stencil_equation.hpp"

namespace adhex::model::stencil {

/// Of one beat in one block, for a homogeneous model.
class Cones {
 public:
  /// Whether the taps all lie on the axes, so that a step moves along only one.
  static bool suit(std::span<const Tap> taps);

  /// `owned` has a bit for each simulated cell that the block owns.
  Cones(const Problem& problem, int beat, const Layout& layout, int radius,
        std::span<const std::uint8_t> owned);

  int beat() const { return beat_; }
  /// For each group of the layout.
  const Life* lives() const { return lives_.data(); }
  /// The simulated, owned cells that `step` computes.
  std::uint64_t awake_cells(int step) const { return awake_cells_[step]; }
  Guarded guarded() const;

 private:
  void count(std::span<const std::uint8_t> owned);

  int beat_;
  std::vector<Life> lives_;
  Parity parity_ = 0;  ///< Of the lives.
  std::vector<std::int64_t> awake_cells_;
};

}  // namespace adhex::model::stencil
