// A stencil job's sources, gathered by their course in time.
#pragma once

#include <deque>
#include <map>

#include "setup/cutters/cutting.hpp"
#include "setup/cutters/spectrum.hpp"
#include "setup/doubts/speed_map.hpp"

namespace adhex::setup {

/// All the stimuli that have one course.
struct Pulse {
  const StimulusSpec* first;
  Values wavelet;
  double start = INFINITY;       ///< The earliest.
  double half_width = INFINITY;  ///< mm, of the smallest.
  /// For each axis, the way from a source to a receiver that is longest along it.
  std::array<Way, 3> longest{};
  /// Where the speed varies, a shorter way may be worse. These are those to each beat's receiver
  /// in the slowest cell, and an even sample of all.
  std::vector<Way> others;

  /// Whether it is not just on for a duration.
  bool oscillates() const { return first->frequency || first->wavelet; }
  /// In a run of this length. A wavelet with no interval of its own has `dt`.
  Spectrum spectrum(double duration, double dt) const;
};

class Pulses {
 public:
  /// `file` and `grid` must outlive it.
  Pulses(const JobFile& file, ArrayShelf& shelf, const Grid& grid);

  /// Finds where the regions lie.
  void cut(const Block& block);
  /// Then, with the finished beats. `speeds` is null if they do not vary.
  void find_ways(const std::vector<model::Beat>& beats, const SpeedMap* speeds);

  const std::deque<Pulse>& all() const { return pulses_; }

 private:
  struct Region {
    explicit Region(Field given) : field(std::move(given)) {}
    Field field;
    std::array<Tally, 3> positions;
  };

  /// The corners of a box in which its waves start.
  std::pair<Point, Point> corners(const StimulusSpec& spec) const;
  Way way_from(const std::pair<Point, Point>& corners, const Point& receiver) const;
  std::vector<const StimulusSpec*> paired_stimuli(std::size_t beat) const;

  const JobFile& file_;
  const Grid& grid_;
  std::deque<Pulse> pulses_;
  std::map<const StimulusSpec*, Pulse*> pulse_of_;
  std::map<std::string, Region> regions_;
};

}  // namespace adhex::setup
