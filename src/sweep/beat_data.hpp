// What a block has computed of a beat, beside the stepper's own vectors.
#pragma once

#include <optional>
#include <vector>

#include "base/bytes.hpp"
#include "model/band/leak.hpp"
#include "model/equation.hpp"
#include "model/guarded.hpp"
#include "sweep/coded_state.hpp"

namespace adhex::sweep {

struct BeatData {
  std::vector<model::Sample> samples;
  std::vector<CodedState> checkpoints;  ///< By slot. A restored one is held to its state's hash.
  std::vector<model::Sample> seeds;
  Fields gradient;                  ///< Padded, and without what the stepper's accumulators hold.
  std::vector<Bytes> final_states;  ///< From a save, on their way into the registers.
  /// Only in a tangent pass: the change of each sample.
  std::optional<std::vector<model::Sample>> tangents;
  Bytes saved_tangent;  ///< From a save, on its way into the stepper.
  model::Leak leak;     ///< Of the rounds that have been reversed: see Band::leak_at().

  Parity samples_parity = 0;
  Parity tangents_parity = 0;
  Parity seeds_parity = 0;
  Parity gradient_parity = 0;
  Parity leak_parity = 0;

  /// A parity that was wrong stays so.
  void add_leak(const model::Leak& more);

  model::Guarded guarded_samples() const;
  model::Guarded guarded_tangents() const;
  model::Guarded guarded_checkpoints() const;
  model::Guarded guarded_seeds() const;
  model::Guarded guarded_gradient() const;
  model::Guarded guarded_leak() const;
};

}  // namespace adhex::sweep
