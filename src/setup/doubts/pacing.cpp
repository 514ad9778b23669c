#include "setup/doubts/pacing.hpp"

#include <cmath>
#include <span>

#include "model/sources.hpp"

namespace adhex::setup {
namespace {

/// Along one axis, from `position` to the stretch from `lo` to `hi`.
double gap(double position, double lo, double hi, const Grid& grid, int axis) {
  const auto from = [&](double place) { return std::max({lo - place, place - hi, 0.0}); };
  const double period = grid.periodic[axis] ? grid.shape[axis] * grid.spacing[axis] : 0;
  return std::min({from(position), from(position - period), from(position + period)});
}

double distance_to_box(const Point& position, const Point& lo, const Point& hi, const Grid& grid) {
  double squared = 0;
  for (int axis = 0; axis < 3; ++axis) {
    const double part = gap(position[axis], lo[axis], hi[axis], grid, axis);
    squared += part * part;
  }
  return std::sqrt(squared);
}

Arrival arrival_of(const RecordedTime& recorded, const Pacing& pacing) {
  Arrival first{recorded, 0, 0, INFINITY};
  for (std::size_t i = 0; i < pacing.sites.size(); ++i) {
    const double distance = pacing.sites[i].distance(recorded.position, pacing.problem.grid);
    const double expected = pacing.sites[i].start + distance / pacing.tissue.slowest();
    if (expected < first.expected) first = {recorded, i, distance, expected};
  }
  return first;
}

bool is_tissue_between(const Point& from, Index to, const Grid& grid, const Islands& elements) {
  Point way{};
  for (int axis = 0; axis < 3; ++axis) {
    way[axis] = (from[axis] - grid.origin[axis]) / grid.spacing[axis] - to[axis];
  }
  const int steps = 2 * static_cast<int>(distance_between(way, {}, {}));
  for (int step = 1; step < steps; ++step) {
    Index cell = to;
    for (int axis = 0; axis < 3; ++axis) {
      cell[axis] += static_cast<int>(std::lround(way[axis] * step / steps));
    }
    if (!island_of_corner(elements, cell)) return false;
  }
  return true;
}

}  // namespace

double distance_between(const Point& a, const Point& b, const Grid& grid) {
  return distance_to_box(a, b, b, grid);
}

double Site::distance(const Point& position, const Grid& grid) const {
  using Form = model::Stimulus::Shape;
  if (stimulus.shape == Form::box) return distance_to_box(position, stimulus.lo, stimulus.hi, grid);
  if (stimulus.shape == Form::sphere) {
    return std::max(distance_between(position, stimulus.center, grid) - stimulus.radius, 0.0);
  }
  return std::ranges::min(
      values_of(cells, [&](const Point& cell) { return distance_between(position, cell, grid); }));
}

Values distances_from(const std::vector<Site>& sites, const std::vector<Arrival>& some,
                      const Grid& grid) {
  return values_of(some, [&](const Arrival& at) {
    return std::ranges::min(
        values_of(sites, [&](const Site& site) { return site.distance(at.position, grid); }));
  });
}

double agreement(const std::vector<Site>& sites, const std::vector<Arrival>& some,
                 const Grid& grid) {
  const Values distances = distances_from(sites, some, grid);
  const std::size_t stride = 1 + distances.size() / 256;
  double pairs = 0;
  double agreeing = 0;
  for (std::size_t i = 0; i < distances.size(); i += stride) {
    for (std::size_t j = 0; j < i; j += stride) {
      const double order = (some[i].time - some[j].time) * (distances[i] - distances[j]);
      if (order != 0) ++pairs;
      if (order > 0) ++agreeing;
    }
  }
  return pairs > 0 ? agreeing / pairs : 0.5;
}

Pacing::Pacing(const model::Problem& problem, int number, const BeatSpec& spec,
               const BeatCutter& cutter, const Survey& survey, const TypicalTissue& tissue)
    : problem(problem),
      beat(problem.beats[number]),
      spec(spec),
      cutter(cutter),
      tissue(tissue),
      anatomy(survey.anatomy()) {
  const BeatSurvey& found = survey.beats()[number];
  std::vector<RecordedTime> paced;
  for (std::size_t i = 0; i < beat.stimuli.size(); ++i) {
    const model::Stimulus& stimulus = beat.stimuli[i];
    if (stimulus.first_step == stimulus.end_step || stimulus.amplitude <= 0) continue;
    const SiteSurvey& site = found.sites[i];
    sites.push_back({spec.stimuli[i].key, stimulus, stimulus.first_step * problem.dt,
                     stimulus.end_step * problem.dt, site.cells.items(), site.islands});
    std::ranges::copy(site.times.items(), std::back_inserter(paced));
  }
  // One time for all cells is a target, and no recording. An empty export is all 0 or -1.
  const Spread all = cutter.times();
  const bool one_number = (spec.observed && spec.observed->number() != nullptr) ||
                          (all.least == all.most && all.least > 0 && !beat.fit_offset &&
                           beat.observation == model::Observation::map);
  if (sites.empty() || !tissue.conducts() || one_number || !spec.states.initial.empty()) return;
  for (const RecordedTime& time : found.times.items()) arrivals.push_back(arrival_of(time, *this));
  for (const RecordedTime& time : paced) at_sites.push_back(arrival_of(time, *this));
}

Pacing Pacing::as_given() const {
  Pacing given = *this;
  for (Site& site : given.sites) {
    const std::optional<model::Smooth>& smooth = site.stimulus.smooth;
    if (!smooth || !smooth->given) continue;
    site.stimulus.center = *smooth->given;
    if (smooth->entrance) site.cells = {site.stimulus.center};
    const std::vector<StimulusSpec>& written = spec.inside.empty() ? spec.stimuli : spec.inside;
    model::Stimulus timed = std::ranges::find(written, site.key, &StimulusSpec::key)->stimulus;
    lay_source_on_steps(problem, timed);
    site.start = timed.first_step * problem.dt;
  }
  for (Arrival& arrival : given.arrivals) arrival = arrival_of(arrival, given);
  return given;
}

std::vector<Arrival> Pacing::in_sight(const std::vector<Arrival>& some, std::size_t most) const {
  const Grid& grid = problem.grid;
  std::vector<Arrival> found;
  for (const Arrival& at : std::span(some).first(std::min(some.size(), most))) {
    const Point from = std::ranges::min(sites[at.site].cells, {}, [&](const Point& cell) {
      return distance_between(cell, at.position, grid);
    });
    if (!anatomy || is_tissue_between(from, at.cell, grid, anatomy->elements)) found.push_back(at);
  }
  return found;
}

std::optional<double> Pacing::apparent_speed(const std::vector<Arrival>& some) const {
  if (some.size() < 5) return std::nullopt;
  const auto travel = [&](const Arrival& at) { return at.distance / tissue.slowest(); };
  const auto since_start = [&](const Arrival& at) { return at.time - sites[at.site].start; };
  const Values travels = values_of(some, travel);
  // Points at much the same distance say nothing of the speed.
  if (robust_span(travels) < std::max(2 * tissue.upstroke(), median(travels) / 2)) {
    return std::nullopt;
  }
  const double recorded = std::min(robust_span(values_of(some, since_start)),
                                   robust_span(values_of(some, &Arrival::time)));
  if (recorded == 0) return std::nullopt;
  return robust_span(travels) / recorded;
}

}  // namespace adhex::setup
