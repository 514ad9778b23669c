// What changes with time in a beat: its receivers' recorded traces, and a stencil model's sources.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "formats/inputs/electrodes.hpp"
#include "model/problem.hpp"

namespace adhex::formats {

/// Empty if the beat names none. A heart's are moved onto the tissue, as its electrodes are.
PlacedReceivers find_receivers(const BeatSpec& spec, ArrayShelf& shelf, const Grid& grid,
                               const std::optional<Field>& mask);

/// Gives a stimulus with a frequency or a `wavelet` its factors and its last step.
void shape_in_time(const StimulusSpec& spec, const ArrayPtr& wavelet, const model::Problem& problem,
                   model::Stimulus& stimulus);

/// A beat's recorded traces, or their cotangent: a row for each receiver.
class TraceCutter {
 public:
  /// Reads and checks them all. `beat` must outlive it.
  TraceCutter(const FieldSpec& spec, ArrayShelf& shelf, const model::Beat& beat);

  /// The rows of the block's receivers.
  Bytes cut(const Cells& cells) const;

  /// The number of steps is known only once the blocks are cut.
  void check_steps(const model::Problem& problem) const;

 private:
  void check_values() const;

  const model::Beat& beat_;
  std::string name_;
  Values values_;
  std::size_t steps_ = 0;
};

}  // namespace adhex::formats
