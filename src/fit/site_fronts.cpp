#include "fit/site_fronts.hpp"

#include <algorithm>
#include <cmath>
#include <queue>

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

/// The shells round a site, by the distance from it.
struct Shells {
  explicit Shells(const Grid& grid)
      : thickness(thickness_of(grid)), margin(std::max(least_margin, thickness)) {}

  double extent() const { return 2 * (margin + thickness); }

  std::optional<Lead> at(double distance) const {
    const double shell = (distance - margin) / thickness;
    const double to_distant = shell - (margin + thickness) / thickness;
    if (shell < 0 || (shell >= 2 && to_distant < 0) || to_distant >= 1) return std::nullopt;
    return shell < 1 ? inner : (shell < 2 ? outer : distant);
  }

  double thickness;
  double margin;
};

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

Outline outline_of(const model::Stimulus& site) {
  if (site.shape == model::Stimulus::Shape::box) return Outline{site.lo, site.hi};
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

bool stimuli_may_change(const model::Problem& problem, bool in_fit) {
  return has_sources(problem) ||
         (in_fit && std::ranges::any_of(problem.beats, &model::Beat::timed));
}

void spread_nearness(const Cells& cells, Values& nearness) {
  const Grid& grid = cells.grid();
  const double extent = Shells(grid).extent();
  std::queue<Index> changed;
  cells.for_each(cells.padded(), [&](Index cell, std::size_t i) {
    if (nearness[i] > 0) changed.push(cell);
  });
  for (; !changed.empty(); changed.pop()) {
    const Index cell = changed.front();
    const double here = nearness[cells.padded_index(cell)];
    Box{{-1, -1, -1}, {2, 2, 2}}.for_each([&](Index step) {
      if (!cells.simulated(cell + step)) return;
      double& there = nearness[cells.padded_index(cell + step)];
      if (there >= here) return;
      const Point& h = grid.spacing;
      const double left =
          here - std::hypot(step[0] * h[0], step[1] * h[1], step[2] * h[2]) / extent;
      if (left <= there) return;
      there = left;
      changed.push(cell + step);
    });
  }
}

int nearness_fills(const Cells& cells) {
  const Grid& grid = cells.grid();
  double steps = 1;
  for (int axis = 0; axis < 3; ++axis) {
    steps = std::max(
        steps, std::min<double>(Shells(grid).extent() / grid.spacing[axis], grid.shape[axis]));
  }
  return static_cast<int>(std::ceil(steps / cells.depth()));
}

Values nearness_to_outline(const model::Stimulus& site, const Cells& cells) {
  const Grid& grid = cells.grid();
  const Outline outline = outline_of(site);
  const double extent = Shells(grid).extent();
  Values near(cells.owned_count());
  cells.for_each(outline.cells_within(extent, grid, cells.owned()), [&](Index cell, auto) {
    near[cells.owned_index(cell)] =
        std::clamp(1 - outline.distance_to(grid.position(cell)) / extent, 0.0, 1.0);
  });
  return near;
}

void note_leads(const model::Problem& problem, int beat, std::size_t number, const Cells& cells,
                const Values& times, const Values& nearness, Values& leads) {
  const Grid& grid = problem.grid;
  const Shells shells(grid);
  leads.resize(std::max(leads.size(), first_lead(problem, beat + 1)));
  const model::Stimulus& site = problem.beats[beat].stimuli[number];
  if (model::enters(site)) return;
  const auto own = std::span(leads).subspan(first_lead(problem, beat) + number * leads_of_site);
  own[after_stimulus] = lead_of(problem, site.end_step * problem.dt + latency);
  const auto note = [&](Index cell, double distance) {
    if (const std::optional<Lead> shell = shells.at(distance))
      own[*shell] = std::max(own[*shell], lead_of(problem, times[cells.owned_index(cell)]));
  };
  if (site.shape == model::Stimulus::Shape::region) {
    cells.for_each(cells.owned(), [&](Index cell, std::size_t i) {
      if (nearness[i] > 0) note(cell, (1 - nearness[i]) * shells.extent());
    });
    return;
  }
  const Outline outline = outline_of(site);
  cells.for_each(outline.cells_within(shells.extent(), grid, cells.owned()),
                 [&](Index cell, std::size_t /*number*/) {
                   note(cell, outline.distance_to(grid.position(cell)));
                 });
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
