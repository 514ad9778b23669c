// What a block has computed of a beat, beside the stepper's own vectors.
#pragma once

#include <optional>
#include <vector>

#include "base/bytes.hpp"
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

  Parity samples_parity = 0;
  Parity tangents_parity = 0;
  Parity seeds_parity = 0;
  Parity gradient_parity = 0;

  model::Guarded guarded_samples() const;
  model::Guarded guarded_tangents() const;
  model::Guarded guarded_checkpoints() const;
  model::Guarded guarded_seeds() const;
  model::Guarded guarded_gradient() const;
};

}  // namespace adhex::sweep
