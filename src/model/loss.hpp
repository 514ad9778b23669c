// One block's share of a beat's loss, and its derivative. `times` are a readout: see readout.hpp.
#pragma once

#include <span>
#include <vector>

#include "base/exact_sum.hpp"
#include "model/equation.hpp"

namespace adhex::model {

/// An owned vector: NaN where a cell never crossed the threshold.
Values activation_times(const Problem& problem, const Cells& cells,
                        std::span<const Sample> samples);

/// The tangent of activation_times(): 0 where a cell never crossed.
Values activation_tangent(const Problem& problem, const Cells& cells,
                          std::span<const Sample> samples, std::span<const Sample> tangents);

/// The transpose of activation_tangent(): one seed for each sample, from d loss / d time.
std::vector<Sample> activation_seeds(const Problem& problem, const Cells& cells,
                                     std::span<const Sample> samples, const Values& pull);

/// The sums over a beat's observations, with the residual r = time + offset - observed. A
/// cotangent counts as the weight of a residual that is the time itself. Traces have no
/// natural unit, so the weights are summed times the recorded values' squares: their misfit is
/// relative.
enum LossSum : std::size_t {
  sum_weight,
  sum_residual,  ///< w r
  sum_square,    ///< w r^2
  sum_held_out_weight,
  sum_held_out_square,
  sum_unreached_weight,
  loss_sums
};

class BeatLoss {
 public:
  /// `inputs` must outlive it. Throws a bad-input Failure if they do not fit the block.
  BeatLoss(const Problem& problem, int beat, const Cells& cells, const Fields& inputs);

  /// If so, times and pulls are padded vectors. If not, they are owned ones.
  bool reads_ghosts() const { return beat_.observation == Observation::electrodes; }

  /// Indexed by LossSum.
  std::vector<ExactSum> sums(const Values& times, double offset) const;

  /// d loss / d time. `total_weight` is that of all blocks.
  Values pull(const Values& times, double offset, double total_weight) const;

 private:
  struct Term;
  template <class Visit>
  void for_each_term(const Values& times, Visit visit) const;
  template <class Visit>
  void for_each_trace_term(const Values& traces, Visit visit) const;

  const Beat& beat_;
  const Cells& cells_;
  int steps_;
  double end_time_;
  const Values* observed_ = nullptr;
  const Values* weights_ = nullptr;
  std::vector<Electrode> electrodes_;
};

}  // namespace adhex::model
