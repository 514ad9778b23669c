#include "fit/site_fronts.hpp"

#include <algorithm>
#include <cmath>

#include "model/sources.hpp"

namespace adhex::fit {
namespace {

/// mm around a stimulus. One that starts no front may still activate the cells that are nearer.
constexpr double least_margin = 1;
/// ms after its end, within which a stimulus that is not close to failing has fired.
constexpr double latency = 1;
/// Near enough to 1 that a step to it loses no front.
constexpr double lingering_reach = 0.9;

/// A site's leads. Those of its shells are 0 if they have no cell, and `unactivated` if no front
/// came. Any other counts from `at_end`, by the ms that were left of the run.
enum Lead : std::uint8_t { inner, outer, distant, after_stimulus, leads_of_site };
constexpr double unactivated = 1;
constexpr double at_end = 2;

bool has_several_sites(const model::Beat& beat) { return beat.timed() && beat.stimuli.size() > 1; }

std::size_t first_lead(const model::Problem& problem, int beat) {
  std::size_t sites = 0;
  for (const model::Beat& earlier : std::span(problem.beats).first(beat))
    sites += has_several_sites(earlier) ? earlier.stimuli.size() : 0;
  return sites * leads_of_site;
}

double lead_of(const model::Problem& problem, double time) {
  if (std::isnan(time)) return unactivated;
  return at_end + std::max(problem.steps * problem.dt - time, 0.0);
}

/// No front passes a shell this thick without activating one of its cells.
double thickness_of(const Grid& grid) {
  double widest = 0;
  for (int axis = 0; axis < 3; ++axis) {
    if (!grid.thin(axis)) widest = std::max(widest, grid.spacing[axis]);
  }
  return 1.01 * widest;
}

/// A sphere or a box, as the places within `radius` of those from `lo` to `hi`.
struct Outline {
  Point lo;
  Point hi;
  double radius = 0;

  double distance_to(const Point& position) const {
    double squared = 0;
    for (int axis = 0; axis < 3; ++axis) {
      const double gap = std::max({lo[axis] - position[axis], position[axis] - hi[axis], 0.0});
      squared += gap * gap;
    }
    return std::sqrt(squared) - radius;
  }

  Box cells_within(double distance, const Grid& grid, const Box& among) const {
    model::Stimulus box{.shape = model::Stimulus::Shape::box, .lo = lo, .hi = hi};
    for (int axis = 0; axis < 3; ++axis) {
      box.lo[axis] -= radius + distance;
      box.hi[axis] += radius + distance;
    }
    return box.bounds(grid, among);
  }
};

std::optional<Outline> outline_of(const model::Stimulus& site) {
  using Shape = model::Stimulus::Shape;
  if (site.shape == Shape::region || model::enters(site)) return std::nullopt;
  if (site.shape == Shape::box) return Outline{site.lo, site.hi};
  return Outline{site.center, site.center, site.radius};
}

/// The way from the stimulus to the inner shell is shorter than that from there to the distant one.
bool has_lingered(std::span<const double> leads) {
  return leads[distant] >= at_end && leads[distant] < leads[outer] &&
         leads[after_stimulus] - leads[inner] > 2 * (leads[inner] - leads[distant]);
}

Front front_of_site(std::span<const double> leads) {
  const double lag = leads[outer] - leads[inner];
  if (leads[outer] >= at_end && lag < 0) return {has_lingered(leads) ? lingering_reach : 1};
  // Its own front would have needed about the other's lag to come to the inner shell.
  const bool overtaken = leads[outer] + std::max(lag, 0.0) >= leads[after_stimulus];
  const bool unseen = leads[inner] == 0 || leads[outer] == 0 || leads[after_stimulus] <= at_end;
  return {0, overtaken || unseen ? Front::State::optional : Front::State::ended};
}

}  // namespace

void note_leads(const model::Problem& problem, int beat, const Cells& cells, const Values& times,
                Values& leads) {
  if (!has_several_sites(problem.beats[beat])) return;
  const Grid& grid = problem.grid;
  const double thickness = thickness_of(grid);
  const double margin = std::max(least_margin, thickness);
  leads.resize(std::max(leads.size(), first_lead(problem, beat + 1)));
  std::span<double> rest = std::span(leads).subspan(first_lead(problem, beat));
  for (const model::Stimulus& site : problem.beats[beat].stimuli) {
    const std::span<double> own = std::exchange(rest, rest.subspan(leads_of_site));
    const std::optional<Outline> outline = outline_of(site);
    if (!outline) continue;
    own[after_stimulus] = lead_of(problem, site.end_step * problem.dt + latency);
    const Box around = outline->cells_within(2 * (margin + thickness), grid, cells.owned());
    cells.for_each(around, [&](Index cell, std::size_t /*number*/) {
      const double shell = (outline->distance_to(grid.position(cell)) - margin) / thickness;
      const double to_distant = shell - (margin + thickness) / thickness;
      if (shell < 0 || (shell >= 2 && to_distant < 0) || to_distant >= 1) return;
      double& lead = own[shell < 1 ? inner : (shell < 2 ? outer : distant)];
      lead = std::max(lead, lead_of(problem, times[cells.owned_index(cell)]));
    });
  }
}

std::vector<Front> site_fronts(const model::Problem& problem, int beat,
                               std::span<const double> leads) {
  std::vector<Front> fronts;
  const std::size_t end = std::min(first_lead(problem, beat + 1), leads.size());
  for (std::size_t first = first_lead(problem, beat); first < end; first += leads_of_site)
    fronts.push_back(front_of_site(leads.subspan(first, leads_of_site)));
  return fronts;
}

}  // namespace adhex::fit
