// One beat's pacing sites, and its recorded times as seen from them.
#pragma once

#include <optional>

#include "setup/doubts/survey.hpp"
#include "setup/doubts/tissue.hpp"

namespace adhex::setup {

/// A stimulus that is on during the run, and excites.
struct Site {
  std::string key;
  model::Stimulus stimulus;
  double start = 0;  ///< ms
  double end = 0;
  std::vector<Point> cells;  ///< Some of those that it covers.
  std::set<std::size_t> islands;

  /// mm in a straight line from its surface, which a front may have no way to take.
  double distance(const Point& position, const Grid& grid) const;
};

struct Arrival : RecordedTime {
  std::size_t site = 0;  ///< The one whose front should be there first.
  double distance = 0;   ///< From that site.
  double expected = 0;   ///< ms: when that front should be there, at the slowest speed.
};

struct Pacing {
  Pacing(const model::Problem& problem, int number, const BeatSpec& spec, const BeatCutter& cutter,
         const Survey& survey, const TypicalTissue& tissue);

  /// With each site where the job file has it, though a fit may start from elsewhere.
  Pacing as_given() const;

  /// ms on the simulation's clock. It means nothing if the offset is fitted.
  double simulated(const RecordedTime& recorded) const { return recorded.time - beat.offset; }

  /// Of the first `most` of `some`, those that a front can reach in a straight line.
  std::vector<Arrival> in_sight(const std::vector<Arrival>& some, std::size_t most) const;

  /// How many times as fast as the tissue's slowest the recorded front is, if `some` can tell.
  std::optional<double> apparent_speed(const std::vector<Arrival>& some) const;

  const model::Problem& problem;
  const model::Beat& beat;
  const BeatSpec& spec;
  const BeatCutter& cutter;
  const TypicalTissue& tissue;
  const std::optional<Anatomy>& anatomy;
  std::vector<Site> sites;
  /// A sample of the recorded times. Empty if there is no site, or the tissue carries no front.
  std::vector<Arrival> arrivals;
  /// A denser one, of the cells that are paced.
  std::vector<Arrival> at_sites;
};

/// mm between two points, the short way round a periodic axis.
double distance_between(const Point& a, const Point& b, const Grid& grid);

/// mm from each of `some` to the nearest of `sites`.
Values distances_from(const std::vector<Site>& sites, const std::vector<Arrival>& some,
                      const Grid& grid);

/// Of pairs of recorded times, the share in which the point nearer to `sites` is the earlier.
double agreement(const std::vector<Site>& sites, const std::vector<Arrival>& some,
                 const Grid& grid);

std::optional<Doubt> doubt_time_marks(const Pacing& pacing);
std::optional<Doubt> doubt_repolarisation_marks(const Pacing& pacing);
/// As -999.9 and 99.99 are, also in single precision.
bool is_all_nines(double value);
std::optional<Doubt> doubt_repeated_activation(const Pacing& pacing);
std::optional<Doubt> doubt_direction(const Pacing& pacing);
std::optional<Doubt> doubt_mirror_image(const Pacing& pacing);
std::optional<Doubt> doubt_clock(const Pacing& pacing);
std::optional<Doubt> doubt_short_run(const Pacing& pacing);
std::optional<Doubt> doubt_weak_stimulus(const Pacing& pacing);
std::optional<Doubt> doubt_cut_off_tissue(const Pacing& pacing);
std::optional<Doubt> doubt_moves(const Moves& moves, const Grid& grid, const std::string& name);

/// For a fit: repolarisation times or durations that no tissue could explain within the run.
std::optional<Doubt> doubt_recorded_repolarisation(const Pacing& pacing);

}  // namespace adhex::setup
