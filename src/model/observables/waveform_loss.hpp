// The loss on a table of waveforms, each of which is a row.
//
// Waveforms have no natural unit, so their misfit is relative: in the sums of the weights, each
// recorded value counts with its square. The residual is gain times the value, less the recording.
#pragma once

#include "model/observables/observable.hpp"

namespace adhex::model {

class WaveformLoss final : public Loss {
 public:
  /// Its columns are `stride` steps apart. All arguments must outlive it.
  WaveformLoss(const Observable& of, const Problem& problem, int beat, const Cells& cells,
               const Fields& inputs, int stride);

  LossSums sums(const Values& values, const Alignment& alignment) const override;
  Values pull(const Values& values, const Alignment& alignment, double total_weight) const override;
  void for_each_value(const Values& values, const Alignment& alignment,
                      const std::function<void(const TraceValue&)>& visit) const override;

 private:
  template <class Visit>
  void for_each_observed(Visit visit) const;

  const Observable& of_;
  const Problem& problem_;
  const Beat& beat_;
  const Cells& cells_;
  int stride_;
  const Values* observed_ = nullptr;
};

}  // namespace adhex::model
