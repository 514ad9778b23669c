// One block's share of a beat's loss, and its derivative. The loss has a part on the activation
// times and a part on the traces. Each is zero for a beat with no such observation.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "base/exact_sum.hpp"
#include "model/band/arrivals.hpp"
#include "model/equation.hpp"
#include "model/residual.hpp"

namespace adhex::model {

/// The sums over one part's observations, with the residual r = value + offset - observed. A
/// cotangent counts as the weight of a residual that is the value itself. Here all offsets and
/// recorded times count from Beat::clock.
enum LossSum : std::size_t {
  sum_weight,
  sum_residual,  ///< w r
  sum_square,    ///< w r^2
  sum_held_out_weight,
  sum_held_out_square,
  sum_unreached_weight,
  sum_product,           ///< Of the simulated and the recorded traces.
  sum_simulated_square,  ///< With sum_product, it gives the best gain.
  /// w^2, w^2 r and w^2 r^2 of the times that a front has reached, which have a derivative.
  sum_pull_weight,
  sum_pull_residual,
  sum_pull_square,
  loss_sums
};

class TimeLoss {
 public:
  /// `inputs` must outlive it. Throws a bad-input Failure if they do not fit the block.
  TimeLoss(const Problem& problem, int beat, const Cells& cells, const Fields& inputs);

  /// If so, times and pulls are padded vectors. If not, they are owned ones.
  bool reads_ghosts() const { return beat_.listed(); }

  /// The sums and the pull leave these out from now on, unless they are held out. They are sorted
  /// values of Residual::point.
  void set_aside(std::vector<std::uint64_t> points) { set_aside_ = std::move(points); }

  /// Of the recorded points in `box`, those set aside included. Each pixel has its cells in it.
  std::vector<Residual> residuals(const Values& times, double offset, const Box& box) const;

  /// The Residual::point of each one with a weight, sorted.
  std::vector<std::uint64_t> weighed_points(const Values& times) const;

  /// Indexed by LossSum.
  std::vector<ExactSum> sums(const Values& times, double offset) const;

  /// Adds the points that the sums count.
  void add_points(const Values& times, double offset, Arrivals& arrivals) const;

  /// d loss / d time. `total_weight` is that of all blocks.
  Values pull(const Values& times, double offset, double total_weight) const;

  /// A recorded time: an electrode's, a Centre's, or that of one cell of a map.
  struct Recorded {
    std::uint64_t point;  ///< As in a Residual.
    std::uint64_t place;  ///< The same, but each cell of a pixel has its own.
    double weight;
    double observed;
    double simulated;
  };
  /// The input recorded_name(), with record() in place of each recorded time, in a fixed order.
  Values rerecorded(const Values& times,
                    const std::function<double(const Recorded&)>& record) const;

 private:
  struct Term;
  template <class Visit>
  void for_each_term(const Values& times, const Box& box, Visit visit) const;
  bool is_set_aside(const Term& term) const;
  std::uint64_t pixel_at(const Index& cell, std::size_t place) const;

  const Beat& beat_;
  const Cells& cells_;
  const Problem& problem_;
  const Values* observed_ = nullptr;
  const Values* weights_ = nullptr;
  const Values* pixels_ = nullptr;
  std::vector<Centre> listed_;  ///< An electrode's `pixel` is its number.
  std::vector<std::uint64_t> set_aside_;
};

/// Traces have no natural unit, so their misfit is relative: in the sums of the weights, each
/// recorded value counts with its square. The residual is gain times the trace, less the recording.
class TraceLoss {
 public:
  /// `inputs` must outlive it.
  TraceLoss(const Problem& problem, int beat, const Cells& cells, const Fields& inputs);

  /// Indexed by LossSum, and without Beat::trace_weight.
  std::vector<ExactSum> sums(const Values& traces, double gain) const;

  /// d loss / d trace. `total_weight` is that of all blocks.
  Values pull(const Values& traces, double gain, double total_weight) const;

  /// Visits the recorded values that are not held out.
  void for_each_value(const Values& traces, double gain,
                      const std::function<void(const TraceValue&)>& visit) const;

 private:
  template <class Visit>
  void for_each_observed(Visit visit) const;

  const Beat& beat_;
  const Cells& cells_;
  int steps_;
  const Values* observed_ = nullptr;
};

/// The beat's own, or the one that it fits. `sums` are those of all blocks' traces, with any gain.
double gain_of(const Beat& beat, std::span<const ExactSum> sums);

}  // namespace adhex::model
