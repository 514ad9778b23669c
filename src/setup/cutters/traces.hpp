// A beat's receivers, and their recorded traces.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "model/problem.hpp"
#include "setup/cutters/cutting.hpp"
#include "setup/cutters/electrodes.hpp"
#include "setup/cutters/waveforms.hpp"

namespace adhex::setup {

/// With the further columns of their table, if they have one.
ListedReceivers listed_positions(const PositionsSpec& spec, ArrayShelf& shelf);

/// Empty if the beat names none. A heart's are moved onto the tissue, as its electrodes are.
PlacedReceivers find_receivers(const BeatSpec& spec, ArrayShelf& shelf, const Grid& grid,
                               const std::optional<Field>& mask);

/// A beat's recorded traces, or their cotangent: a row for each receiver.
class TraceCutter {
 public:
  /// Reads them all. `beat` must outlive it.
  TraceCutter(const FieldSpec& spec, ArrayShelf& shelf, const model::Beat& beat,
              const ListedReceivers& receivers);
  /// A cotangent of seeded noise.
  explicit TraceCutter(const model::Beat& beat) : beat_(beat) {}

  /// Gives each row a value for each step, once those are known. A recording with an `interval` of
  /// its own gets NaN between its values and after its end.
  void lay_on_steps(const model::Problem& problem, std::optional<double> interval, Notes& notes);

  /// Then: the rows of the block's receivers.
  Bytes cut(const Cells& cells) const;

  /// The recorded values. Empty for a cotangent.
  Spread recorded() const;

 private:
  bool is_recording() const { return beat_.of_traces() == model::Observation::traces; }
  void check_size(std::size_t steps) const;

  const model::Beat& beat_;
  Waveforms rows_;
};

}  // namespace adhex::setup
