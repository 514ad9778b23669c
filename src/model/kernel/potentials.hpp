// A block's share of the electrodes' sums -z' K v, and the transpose of that. See
// model/observables/signals.hpp. The cell models' kernels know nothing of it.
//
// On the way forward, -K v is written into an array at each sampled step. In reverse that array
// takes y, the lead fields times their seeds, and a pass of the diffusion alone turns y into the
// voltage's seed. That pass also adds the direct term to the sensitivities. A few such arrays rest
// between rounds, so that their samples share the work on the lead fields.
#pragma once

#include "base/pages.hpp"
#include "model/equation.hpp"
#include "model/kernel/lead_fields.hpp"

namespace adhex::model {

class Potentials {
 public:
  /// For a problem with signals, in which no tile freezes.
  Potentials(const Problem& problem, const Rows& rows, const Rates& rates, Vectors vectors);

  static std::uint64_t bytes(const Problem& problem, const BlockInfo& block);
  /// More, in a tangent pass.
  static std::uint64_t tangent_bytes(const Problem& problem, const BlockInfo& block);

  LeadFields& fields() { return fields_; }
  void start(int beat);
  bool is_sampled(int step) const { return step % signals().stride == 0; }
  bool is_sampled(Round round) const { return samples_of(round).size() > 0; }

  /// Before the slices of a round whose samples are wanted.
  void begin(Round round, const Selection& awake, std::vector<Sample>& samples, bool tangent);
  /// Before a slice takes a step that is sampled. Strips may do so side by side.
  void note(const Arrays& arrays, const Slice& slice, int step);
  /// Merges the round's samples into the others. They are 0 until complete(), which is done here
  /// only for the last round and in a tangent pass.
  void finish(Round round, const Selection& awake, std::vector<Sample>& samples,
              std::vector<Sample>* tangents);
  /// See Stepper::complete_samples().
  void complete(const Selection& awake, std::span<Sample> samples);
  Parity take_completions() { return std::exchange(completions_, 0); }

  /// With all seeds of the beat, which must stay in place.
  void start_adjoint(std::span<const Sample> seeds);
  /// Before a round that is sampled is reversed.
  void expand_seeds(Round round, const Selection& awake);
  /// Then for each slice of a sampled step, in a wavefront of their own.
  void conduct_seeds(const Arrays& arrays, const Slice& slice, int step);
  /// Once such a slice has been reversed. Returns the change of the adjoint's parity.
  Parity seed(const Slice& slice, int step, double* adjoint);

  std::vector<Guarded> guarded() const;

 private:
  const Signals& signals() const { return problem_.signals.value(); }
  Range samples_of(Round round) const;
  /// In a tangent pass, a sample's changes are in the array after its values'.
  double* array_of(int sample, bool changes = false);
  /// The place of the first electrode's Sample, in a list that is sorted by step and cell.
  std::size_t place_of(int sample, std::span<const Sample> list) const;
  /// Sets a member of `counts_`, and keeps their running parity.
  template <class T>
  void recount(T& member, std::type_identity_t<T> value) {
    const auto bytes = std::as_bytes(std::span(&counts_, 1));
    counts_parity_ ^= parity_of(bytes);
    member = value;
    counts_parity_ ^= parity_of(bytes);
  }
  void project(const Selection& awake, bool changes, std::span<Sample> list);
  Parity store_inflows(InflowKernel kernel, const Arrays& arrays, const Slice& slice, Range lines,
                       Progress& progress, int sample);

  const Problem& problem_;
  const Rows& rows_;
  int lane_count_;
  LeadFields fields_;
  Pages unit_rates_;  ///< In place of Rates::distinct(), so that an inflow is -K v.
  Pages arrays_;
  Parity parity_ = 0;  ///< Theirs.
  /// What those arrays hold. Only recount() changes it.
  struct Counts {
    Range held;       ///< The samples that they are of.
    int numbers = 1;  ///< The arrays of a sample: two in a tangent pass.
    int listed = 0;   ///< The samples of the rounds that have ended.
    int beat = 0;
    int is_cleared = 0;  ///< A bool would leave bytes that have no value.
  } counts_;
  Parity counts_parity_ = parity_of(std::as_bytes(std::span(&counts_, 1)));
  Parity completions_ = 0;  ///< See Stepper::take_completions().
  std::span<const Sample> seeds_;
};

}  // namespace adhex::model
