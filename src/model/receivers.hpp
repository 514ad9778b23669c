// One block's receivers, as the cardiac stepper reads them and seeds their adjoint.
//
// A receiver reads the first state before each step. Its cells may reach into the ghosts, which
// are still valid then, and which pass their part of a seed on with the rest of the adjoint.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "model/equation.hpp"
#include "model/guarded.hpp"

namespace adhex::model {

class Receivers {
 public:
  /// Where a stepper keeps a cell.
  struct Place {
    std::ptrdiff_t offset;
    /// The cells that a stepper finishes together have consecutive ranks.
    std::ptrdiff_t rank;
    double adjoint_scale;  ///< See block_state.hpp.
  };
  struct Ranks {
    std::ptrdiff_t begin = 0;
    std::ptrdiff_t end = PTRDIFF_MAX;
  };

  Receivers() = default;
  Receivers(const Beat& beat, const Cells& cells, const std::function<Place(Index)>& locate);

  /// What one of them holds, with two vectors' notes.
  static std::uint64_t bytes(int round_steps);

  std::size_t count() const { return corner_counts_.size(); }

  /// Notes the field's values at these ranks, as they are before a step of the round.
  void note(int stage, const double* field, Ranks ranks, Values& noted) const;
  /// Appends a round's samples, once all ranks are noted for each of its steps.
  void read(Round round, const Values& noted, std::vector<Sample>& samples) const;
  /// The transpose of the two. `seeds` has one for each sample that read() gave.
  /// Returns the change of the adjoint's parity.
  Parity add(int stage, std::span<const Sample> seeds, Ranks ranks, double* adjoint) const;

  Guarded guarded() const;

 private:
  struct Corner {
    Place place;
    double share;
    std::uint32_t number;  ///< In the order of the receivers' sums.
    std::uint32_t receiver;

    std::ptrdiff_t rank() const { return place.rank; }
  };
  std::span<const Corner> corners_in(Ranks ranks) const;

  std::uint32_t first_sample_ = 0;
  std::vector<std::size_t> corner_counts_;  ///< Of each receiver.
  std::vector<Corner> corners_;             ///< Sorted by rank.
  Parity parity_ = 0;
};

/// Those of a block, in order. It is bad input if one lies in no active element.
std::vector<Receiver> own_receivers(const Beat& beat, const Cells& cells);

/// The Sample::cell of a block's first receiver. Crossings, if the beat has any, come before it.
inline std::uint32_t first_receiver_sample(const Beat& beat, const Cells& cells) {
  return beat.timed() ? static_cast<std::uint32_t>(cells.owned().size()) : 0;
}

}  // namespace adhex::model
