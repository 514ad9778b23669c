// One block's receivers, as a stepper reads them and seeds their adjoint.
//
// A receiver reads the first state before each step. Its element may reach into the ghosts, which
// are still valid then, and which pass their part of a seed on with the rest of the adjoint.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "model/equation.hpp"

namespace adhex::model {

class Receivers {
 public:
  /// Where a stepper keeps a cell.
  struct Place {
    std::ptrdiff_t offset;
    /// The cells that a stepper finishes together have consecutive ranks.
    std::ptrdiff_t rank;
    double adjoint_scale = 1;  ///< See Stepper::offset().
  };
  struct Ranks {
    std::ptrdiff_t begin = 0;
    std::ptrdiff_t end = PTRDIFF_MAX;
  };

  Receivers() = default;
  Receivers(const Beat& beat, const Cells& cells, const std::function<Place(Index)>& locate);

  std::size_t count() const { return corners_.size() / 8; }

  /// Notes the field's values at these ranks, as they are before a step of the round.
  void note(int stage, const double* field, Ranks ranks, Values& noted) const;
  /// Appends a round's samples, once all ranks are noted for each of its steps.
  void read(Round round, const Values& noted, std::vector<Sample>& samples) const;
  /// The transpose of the two. `seeds` has one for each sample that read() gave.
  void add(int stage, std::span<const Sample> seeds, Ranks ranks, double* adjoint) const;

 private:
  struct Corner {
    Place place;
    double share;
    std::size_t number;  ///< Eight for each receiver, in the order of their sum.

    std::ptrdiff_t rank() const { return place.rank; }
  };
  std::span<const Corner> corners_in(Ranks ranks) const;

  std::uint32_t first_sample_ = 0;
  std::vector<Corner> corners_;  ///< Sorted by rank.
};

/// The Sample::cell of a block's first receiver. Crossings, if the beat has any, come before it.
inline std::uint32_t first_receiver_sample(const Beat& beat, const Cells& cells) {
  return beat.timed() ? static_cast<std::uint32_t>(cells.owned().size()) : 0;
}

}  // namespace adhex::model
