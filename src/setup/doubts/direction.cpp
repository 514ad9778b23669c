// Recorded fronts that do not spread from the stimuli.
#include <fmt/ranges.h>

#include <cmath>

#include "setup/cutters/distances.hpp"
#include "setup/doubts/pacing.hpp"

namespace adhex::setup {
namespace {

/// mm. A site may be misplaced by this much, or by a third of a small grid's diagonal.
constexpr double most_misplacement = 5;

bool start_together(const std::vector<Site>& sites) {
  return std::ranges::all_of(sites, [&](const Site& site) { return site.start == sites[0].start; });
}

/// Reverses each axis of the grid that has a letter in `axes`.
std::vector<Arrival> mirrored(std::vector<Arrival> some, std::string_view axes, const Grid& grid) {
  const Point last = last_position(grid);
  for (const char letter : axes) {
    const int axis = letter - 'x';
    for (Arrival& at : some) at.position[axis] = grid.origin[axis] + last[axis] - at.position[axis];
  }
  return some;
}

/// How well recorded times suit the stimuli.
struct Match {
  double disorder;  ///< The share of pairs of points in which the farther is the earlier.
  double distance;  ///< mm from the stimuli to the earliest points.
};

Match match_of(std::vector<Arrival> some, const Pacing& pacing) {
  const Grid& grid = pacing.problem.grid;
  const double disorder = 1 - agreement(pacing.sites, some, grid);
  std::ranges::stable_sort(some, {}, &Arrival::time);
  some.resize(std::max<std::size_t>(3, some.size() / 50));
  return {disorder, median(distances_from(pacing.sites, some, grid))};
}

}  // namespace

std::optional<Doubt> doubt_direction(const Pacing& pacing) {
  const std::vector<Arrival> direct = pacing.in_sight(pacing.arrivals, 512);
  if (!pacing.apparent_speed(direct) || !start_together(pacing.sites)) return std::nullopt;
  const double share = agreement(pacing.sites, direct, pacing.problem.grid);
  // Times of pure noise give a half, the more nearly the more there are.
  if (share > 0.5 - std::max(0.2, 1.3 / std::sqrt(direct.size()))) return std::nullopt;
  return Doubt{
      "orientation",
      fmt::format("{}: the recorded front runs toward the stimuli: in {:.0f}% of pairs of "
                  "points, the one farther from them is the earlier",
                  pacing.cutter.observed_name(), 100 * (1 - share)),
      "Check the stimuli's places, the times' sign, and whether the recording is mirrored"};
}

std::optional<Doubt> doubt_mirror_image(const Pacing& pacing) {
  const std::vector<Arrival> direct = pacing.in_sight(pacing.arrivals, 512);
  if (direct.size() < 12 || !start_together(pacing.sites)) return std::nullopt;
  const Grid& grid = pacing.problem.grid;
  const Match given = match_of(direct, pacing);
  const double far =
      std::min(most_misplacement, distance_between(grid.origin, last_position(grid), {}) / 3);
  const double chance = 0.5 / std::sqrt(direct.size());
  for (const std::string_view axes : {"x", "y", "z", "xy", "xz", "yz", "xyz"}) {
    const Match image = match_of(mirrored(direct, axes, grid), pacing);
    const bool starts_there = given.distance > std::max(image.distance + far, 2 * image.distance);
    const bool spreads_from_there =
        image.disorder < 0.3 && given.disorder > 1.5 * image.disorder + chance;
    if (!starts_there || !spreads_from_there) continue;
    return Doubt{"orientation",
                 fmt::format("{}: the recording looks mirrored: its earliest times lie {:.2g} mm "
                             "from the stimuli, but {:.2g} mm with {} reversed; and {:.0f}% of "
                             "pairs of points are out of order, against {:.0f}%",
                             pacing.cutter.observed_name(), given.distance, image.distance,
                             fmt::join(axes, " and "), 100 * given.disorder, 100 * image.disorder),
                 "Flip the recording, or move the stimuli to where its front starts"};
  }
  return std::nullopt;
}

}  // namespace adhex::setup
