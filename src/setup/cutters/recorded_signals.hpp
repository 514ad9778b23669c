// A beat's recorded signals, or their cotangent: a row for each lead.
#pragma once

#include "model/observables/delay.hpp"
#include "setup/cutters/leads.hpp"
#include "setup/cutters/traces.hpp"

namespace adhex::setup {

class SignalCutter {
 public:
  /// Reads them all. `beat` must outlive it.
  SignalCutter(const FieldSpec& spec, ArrayShelf& shelf, const model::Beat& beat,
               const LeadCutter& leads);

  /// Those with any value. A cotangent has none.
  std::vector<int> recorded_leads() const;

  /// Until they are laid on the samples: the first so many samples of a recording, with NaN in the
  /// leads that are held out.
  model::Waves fitted(double samples, double interval) const;

  /// Gives each row a value for each sample, once those are known. A recording gets NaN after its
  /// end.
  void lay_on_samples(const model::Problem& problem, Notes& notes);

  /// Then: all rows for the problem's first block, and none for the others.
  Bytes cut(BlockId block) const;

 private:
  bool is_recording() const { return beat_.has_recorded_signals(); }

  const model::Beat& beat_;
  Waveforms rows_;
  BlockId holder_ = 0;
};

}  // namespace adhex::setup
