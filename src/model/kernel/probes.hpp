// A beat's receivers inside the wavefront. The kernels know nothing of them: a corner is read, or
// seeded, between the slice that finishes its cell and the slice that next changes it.
#pragma once

#include "model/kernel/rates.hpp"
#include "model/kernel/slice.hpp"
#include "model/receivers.hpp"

namespace adhex::model {

/// Merges the samples after the first `sorted` into those of their round, each at its step's end.
void merge_by_step(Round round, std::size_t sorted, std::vector<Sample>& list);

class Probes {
 public:
  Probes(const Rows& rows, const Rates& rates) : rows_(rows), rates_(rates) {}

  void start(const Beat& beat);

  /// Notes the voltage before a round, and its tangent unless that is null.
  void begin(Round round, const double* voltage, const double* tangent);
  /// Notes them again where a slice has just taken its step. Strips may do so side by side.
  void note(const Slice& slice);
  /// Merges the round's samples into those of its crossings, which end the two lists.
  void finish(Round round, std::vector<Sample>& samples, std::vector<Sample>* tangents) const;

  /// Keeps the receivers' seeds of a round.
  void take_seeds(std::span<const Sample> seeds);
  /// Adds those of the voltage before a slice's step, once the slice has been reversed. Returns the
  /// change of the adjoint's parity.
  Parity seed(const Slice& slice, double* adjoint) const;
  /// After a round's last seed(). Throws halo::Corrupted if the seeds that it kept have changed.
  void check_seeds() const;

  Guarded guarded() const { return receivers_.guarded(); }

 private:
  Receivers::Ranks ranks_of(const Slice& slice) const;
  void note(int stage, Receivers::Ranks ranks);

  const Rows& rows_;
  const Rates& rates_;
  Receivers receivers_;
  std::array<const double*, 2> fields_{};  ///< The voltage and its tangent.
  std::array<Values, 2> noted_;
  std::vector<Sample> seeds_;
  Parity seeds_parity_ = 0;  ///< Taken from the originals.
};

}  // namespace adhex::model
