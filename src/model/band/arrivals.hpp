// A beat's activation times and recorded points, sorted by time into bins. They tell how wide the
// front was as it went, and how much of the loss still lay ahead of it. See bound.hpp for their
// use.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "base/exact_sum.hpp"
#include "model/band/kinks.hpp"
#include "model/band/leak.hpp"
#include "model/band/paths.hpp"
#include "model/equation.hpp"
#include "model/problem.hpp"

namespace adhex::model {

/// Collects one block's part. The blocks' sums are added place by place.
class Arrivals {
 public:
  static constexpr std::size_t bins = 128;
  static constexpr std::size_t sum_count = 4 * bins + 3;

  /// `times` are the block's own, with NaN where a cell was not activated.
  Arrivals(const Problem& problem, const Cells& cells, std::span<const double> times);

  /// A recorded point that counts in the loss. One that no front reached has the run's end as its
  /// time. An electrode gives its `element`, since others there read the same cells.
  void add_point(double time, double weight, double residual, std::optional<Index> element);

  std::vector<ExactSum> sums() const;

 private:
  struct Lump {
    double weight = 0;
    double pull = 0;  ///< The weighted residuals.
  };

  std::size_t bin_of(double time) const;

  Box grid_;
  double end_;
  std::vector<ExactSum> sums_;
  std::map<std::uint64_t, Lump> elements_;
};

/// How a front passed a beat's recorded points. A cell's delay is the time that the front takes to
/// pass it, as a share of the whole front, times the share of the loss's weight that lies beyond.
/// That is twice the slope of the mean recorded time by the logarithm of the cell's conductivity.
///
/// Cells across a plane front in even tissue have the same values, and so the same rounding. We
/// call them twins. A cell is its own twin too.
struct Passage {
  double delays = 0;          ///< Their sum: the mean travel time to a point, in ms.
  double squared_delays = 0;  ///< The sum of their products, over all pairs of twins.
  double largest_delay = 0;
  double latest = 0;           ///< No point that was reached has a later time.
  double squared_weights = 0;  ///< Of the points that were reached. All weights add up to 1.
  double twin_weights = 0;     ///< The sum of the weights' products, over pairs of other twins.
  double residual = 0;         ///< The RMS, with 0 for the points that were not reached.
  /// As `delays`, with the magnitude of the sum of the weighted residuals that lie beyond.
  double pull = 0;
  PathSizes paths;  ///< If the tissue may hide some. A beat with a cotangent has only these.
  double amplification = 1;  ///< The largest BandRule::amplification(). Any beat has it.
  bool was_far = false;      ///< These two only keep their places in stored jobs.
  int former_step = 0;
  bool has_dense_bits = false;  ///< See equal_bits.hpp. Any beat that slept has it.
  Kinks kinks;                  ///< Any beat has them, once its reverse pass has ended.
  Leak leak;                    ///< Likewise.
  ADHEX_FIELDS(delays, squared_delays, largest_delay, latest, squared_weights, twin_weights,
               residual, pull, paths, amplification, was_far, kinks, has_dense_bits, former_step,
               leak)
};

/// From all blocks' sums. `shift` is added to each residual.
Passage passage_of(const Problem& problem, std::span<const ExactSum> sums, double shift);

}  // namespace adhex::model
