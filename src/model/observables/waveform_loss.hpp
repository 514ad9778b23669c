// The loss on a table of waveforms, each of which is a row.
//
// Waveforms have no natural unit, so their misfit is relative: in the sums of the weights, each
// recorded value counts with its square. The residual is gain times the value, less the recording.
// Both are first smoothed in time, if the term asks for that, with 0 where nothing was recorded.
// Before that, simulated signals pass through their Recorder.
#pragma once

#include "model/observables/observable.hpp"
#include "model/observables/recorder.hpp"

namespace adhex::model {

class WaveformLoss final : public Loss {
 public:
  /// All arguments must outlive it.
  WaveformLoss(const Observable& of, const Problem& problem, int beat, const Cells& cells,
               const Fields& inputs);

  LossSums sums(const Values& values, const Alignment& alignment) const override;
  Values pull(const Values& values, const Alignment& alignment, double total_weight) const override;
  void for_each_value(const Values& values, const Alignment& alignment,
                      const std::function<void(const TraceValue&)>& visit) const override;

 private:
  struct Row;
  double interval() const;                                   ///< ms between two columns.
  double smoothing_width(const Alignment& alignment) const;  ///< In columns.
  Recorder recorder(const Alignment& alignment) const;
  /// With the best offset, filter and chest gain, if it has none.
  Alignment completed(const Values& values, Alignment alignment) const;
  void for_each_row(const Values& values, const Alignment& alignment,
                    const std::function<void(const Row&)>& visit) const;

  const Observable& of_;
  const Problem& problem_;
  const Beat& beat_;
  const Cells& cells_;
  const Values* observed_ = nullptr;
};

}  // namespace adhex::model
