// Checks and cuts a beat's recorded times, and counts them by the part that they play.
#pragma once

#include <atomic>
#include <optional>

#include "formats/inputs/fitted_points.hpp"
#include "formats/inputs/point_spacing.hpp"

namespace adhex::formats {

class RecordedTimes {
 public:
  /// `beat` must outlive it.
  RecordedTimes(const model::Beat& beat, int number) : beat_(beat), number_(number) {}

  /// A paced cell's time is dropped, and a paced electrode loses its weight.
  void cut_map(const Field& map, const std::optional<Field>& weights, const PacedCells& paced,
               const Block& block);
  void cut_electrodes(std::vector<model::Electrode> electrodes, const PacedCells& paced,
                      const Block& block);

  /// Those that count in the loss.
  Spread fitted() const { return fitted_.total(); }
  std::uint64_t held_out() const { return held_out_.total().count; }
  std::uint64_t paced() const { return paced_.total().count; }
  /// Electrodes or pixels. A pixel counts once for each block that it lies in.
  std::uint64_t points() const { return points_; }
  /// The usual distance between a fit's fitted cells or electrodes, in mm.
  double apart() const { return spacing_.median(); }

 private:
  struct Part;
  void add(Part& part);

  const model::Beat& beat_;
  int number_;
  Tally fitted_;
  Tally held_out_;
  Tally paced_;
  PointSpacing spacing_;
  std::atomic<std::uint64_t> points_ = 0;
};

}  // namespace adhex::formats
