// One block's receivers, as a stencil stepper reads them and seeds their adjoint.
//
// A receiver's shares are products of one factor for each axis, so it needs no table of its cells.
// Its *patch* is its cells in one plane: rows that each lie together in memory. They may reach into
// the ghosts, which are still valid before each step, and which pass their part of a seed on with
// the rest of the adjoint. They may also reach beyond a wall, where the first state is at rest.
#pragma once

#include <span>
#include <vector>

#include "model/equation.hpp"
#include "model/guarded.hpp"
#include "model/stencil/layout.hpp"

namespace adhex::model::stencil {

class Patches {
 public:
  Patches() = default;
  Patches(const Beat& beat, const Cells& cells, const Layout& layout, int radius);

  /// What one receiver holds, with two vectors' notes.
  static std::uint64_t bytes(const Receiver& receiver, int radius, int round_steps);

  std::size_t size() const { return patches_.size(); }
  std::size_t receivers() const { return plane_counts_.size(); }

  /// Those whose last cell is among `cells`. A stage of a wavefront may read them as soon as it has
  /// computed `cells`: a patch is shorter than the two reaches by which the stage that overwrites
  /// it trails.
  PatchList ending_in(Interval cells) const;
  /// All that have any of `cells`, and perhaps others. Two patches keep their order in any list.
  PatchList touching(Interval cells) const { return ending_in({cells.begin, cells.end + span_}); }

  /// Appends a round's samples. For each of its steps, `noted` has a value for each patch.
  void read(Round round, const Values& noted, std::vector<Sample>& samples) const;

  Guarded guarded() const;

 private:
  std::vector<Patch> patches_;  ///< Sorted by their last cells.
  Values shares_;               ///< Of the receivers' rows and columns.
  std::vector<std::size_t> plane_counts_;
  std::ptrdiff_t row_ = 0;
  std::ptrdiff_t span_ = 0;  ///< No patch's last cell is further from its first.
  Parity parity_ = 0;
};

}  // namespace adhex::model::stencil
