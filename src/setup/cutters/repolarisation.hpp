// Checks and cuts a beat's recorded repolarisation times or durations, or their cotangent.
#pragma once

#include "setup/cutters/electrodes.hpp"
#include "setup/cutters/recorded_times.hpp"

namespace adhex::setup {

class RepolarisationCutter {
 public:
  /// For a beat that has a RepolarisationSpec. The arguments are as a BeatCutter's.
  RepolarisationCutter(const JobFile& file, int number, ArrayShelf& shelf,
                       const model::Problem& problem, const std::optional<Field>& mask,
                       int threads);

  const model::Repolarisation& settings() const { return settings_; }
  bool takes_weights() const { return weights_.has_value(); }
  void cut(const Block& block);

  /// Once all blocks are cut. Refuses a recording that is of no use.
  void finish(Notes& notes) const;
  const RecordedTimes& times() const { return times_; }
  const Moves& moves() const { return electrodes_.placed.moves; }
  const std::string& name() const { return name_; }

 private:
  Values held_out_pixels(const Cells& cells) const;

  int number_;
  model::Repolarisation settings_;
  std::string name_;
  std::optional<Field> map_;
  std::optional<Field> weights_;
  ElectrodesByBlock electrodes_;
  model::Beat holding_out_;  ///< It only says which points a fit holds out.
  RecordedTimes times_{holding_out_, number_, false};
};

}  // namespace adhex::setup
