// Checks and cuts a beat's recorded times, and counts them by the part that they play.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>

#include "setup/cutters/fitted_points.hpp"
#include "setup/cutters/point_spacing.hpp"
#include "setup/doubts/sketch.hpp"
#include "setup/sites/find_sites.hpp"

namespace adhex::setup {

class RecordedTimes {
 public:
  /// `beat` must outlive it. If it `samples`, it gives some(), and otherwise points() and apart().
  RecordedTimes(const model::Beat& beat, int number, bool samples)
      : beat_(beat), number_(number), samples_(samples) {}

  /// From now on, a weight below this is 0.
  void drop_weights_below(double least) { least_weight_ = least; }
  double least_weight() const { return least_weight_; }

  /// A paced cell's time is dropped, and so is a paced Centre. A paced electrode loses its weight.
  void cut_map(const Field& map, const std::optional<Field>& weights,
               const std::optional<Field>& mask, const PacedCells& paced, const Block& block);
  void cut_electrodes(std::vector<model::Electrode> electrodes, const PacedCells& paced,
                      const Block& block);

  /// Once all blocks are cut: refuses the recording `name` if none of it counts in the loss.
  void require_some(const std::string& name) const;

  /// Those that count in the loss.
  Spread fitted() const { return fitted_.total(); }
  /// A small sample of them, whose median wrong annotations hardly move.
  Values few() const { return few_.items(); }
  std::uint64_t held_out() const { return held_out_.total().count; }
  std::uint64_t paced() const { return paced_.total().count; }
  /// The electrodes or pixels that have a weight.
  std::uint64_t points() const { return points_; }
  /// The usual distance between a fit's fitted cells or electrodes, in mm.
  double apart() const { return spacing_.median(); }

  /// A sample of those that count in the loss, or all if they are few.
  std::vector<TimedPoint> some() const { return some_.items(); }
  /// The same of the paced ones that are not held out.
  std::vector<TimedPoint> some_paced() const { return some_paced_.items(); }

 private:
  using Sample = Sketch<TimedPoint, 16384>;
  using FewTimes = Sketch<double, 255>;
  using PacedSample = Sketch<TimedPoint, 48>;
  struct Part;
  Part new_part();
  void add(Part& part);
  /// Returns whether it is kept.
  bool count(const model::Electrode& electrode, std::uint64_t point, bool held_out,
             const PacedCells& paced, const Grid& grid, Part& part) const;
  void cut_centres(std::vector<model::Centre> centres, const PacedCells& paced, const Block& block);

  const model::Beat& beat_;
  int number_;
  bool samples_;
  double least_weight_ = 0;
  Tally fitted_;
  Tally held_out_;
  Tally paced_;
  PointSpacing spacing_;
  std::mutex mutex_;  ///< Guards the next three.
  Sample some_;
  FewTimes few_;
  PacedSample some_paced_;
  std::atomic<std::uint64_t> points_ = 0;
};

/// Refuses a bad weight in any of the block's cells that has a time.
void check_weights(const Field& map, const Field& weights, const Cells& cells);

}  // namespace adhex::setup
