#include "formats/inputs/fit_sources.hpp"

#include <fmt/ranges.h>

#include "formats/doubts/sketch.hpp"
#include "formats/inputs/entering_front.hpp"
#include "model/equation.hpp"
#include "model/sources.hpp"

namespace adhex::formats {
namespace {

// The figures behind these values are in journal/fitted-sources.md.

constexpr double usual_slowness = 2;  // ms/mm
constexpr double slowness_leeway = 4;
/// A source may lie so many of the grid's diagonals beyond it.
constexpr double farthest_outside = 3;
constexpr std::size_t most_found = 16;
constexpr std::size_t points_for_a_found_site = 25;
constexpr double found_duration = 2;  // ms
/// In the distances over which voltage diffuses during that time.
constexpr double found_radius = 1.8;

double distance(const Point& a, const Point& b) {
  double sum = 0;
  for (int axis = 0; axis < 3; ++axis) sum += (a[axis] - b[axis]) * (a[axis] - b[axis]);
  return std::sqrt(sum);
}

Point last_position(const Grid& grid) { return grid.position(grid.shape - Index{1, 1, 1}); }

double diagonal_of(const Grid& grid) { return distance(grid.origin, last_position(grid)); }

double widest_spacing(const Grid& grid) {
  double widest = 0;
  for (int axis = 0; axis < 3; ++axis) {
    if (!grid.thin(axis)) widest = std::max(widest, grid.spacing[axis]);
  }
  return widest > 0 ? widest : std::ranges::max(grid.spacing);
}

/// A front may enter a sheet or a slab by its edges. One that came through a slab's face could give
/// electrodes on it any times, whatever the tissue; and a whole heart has no outside.
bool is_open(const Grid& grid, int axis, bool masked) {
  if (grid.thin(axis) || grid.periodic[axis]) return false;
  Point extent = last_position(grid);
  for (int other = 0; other < 3; ++other) extent[other] -= grid.origin[other];
  const double thickness = std::ranges::min(extent);
  return thickness == 0 || (!masked && extent[axis] >= 2 * thickness);
}

double value_at(const std::string& parameter, const Point& position, const JobFile& file,
                ArrayShelf& shelf, const Grid& grid) {
  const Index cell = nearest_cell(grid, position);
  return Field(file.parameters.at(parameter), shelf, grid).read({cell, cell + Index{1, 1, 1}})[0];
}

StimulusSpec stimulus_at(const Point& position, const JobFile& file, ArrayShelf& shelf,
                         const model::Problem& problem) {
  const auto value = [&](const char* name) {
    return value_at(name, position, file, shelf, problem.grid);
  };
  const double diffusivity = value("sigma_l") / (value("chi") * value("cm"));
  const double spread = diffusivity > 0 ? std::sqrt(diffusivity * found_duration) : 0;
  const double rest = equation_of(problem).info().states.front().initial;
  return {.stimulus = {.center = position,
                       .radius = std::max(found_radius * spread, 2 * widest_spacing(problem.grid)),
                       .amplitude = value("threshold") - rest},
          .duration = found_duration,
          .pinned = false,
          .found = true};
}

/// Each given sphere or box takes the site that is nearest to it, and a region the first. Returns
/// the recording's time at the run's start, as the first of them has it.
std::optional<double> claim_sites(const BeatSpec& beat, std::vector<Earliest>& sites) {
  std::optional<double> zero;
  for (const StimulusSpec& spec : beat.stimuli) {
    if (sites.empty()) break;
    Point middle = spec.stimulus.center;
    for (int axis = 0; spec.stimulus.shape == model::Stimulus::Shape::box && axis < 3; ++axis)
      middle[axis] = (spec.stimulus.lo[axis] + spec.stimulus.hi[axis]) / 2;
    const auto nearest = std::ranges::min_element(sites, {}, [&](const Earliest& site) {
      return spec.region ? site.at.time : distance(site.at.position, middle);
    });
    if (!zero) zero = nearest->at.time - spec.start;
    sites.erase(nearest);
  }
  return zero;
}

std::size_t sites_wanted(const BeatSpec& beat, const std::vector<Earliest>& sites,
                         std::size_t points) {
  if (beat.sites) return std::min(*beat.sites, sites.size());
  const std::size_t distinct = std::ranges::count(sites, true, &Earliest::distinct);
  return std::clamp<std::size_t>(std::min(distinct, points / points_for_a_found_site), 1,
                                 most_found);
}

/// From how the recorded times grow with the distance from the sources.
double apparent_slowness(const model::Beat& beat, const std::vector<TimedPoint>& points) {
  Values distances;
  for (const TimedPoint& point : points) {
    double least = INFINITY;
    for (const model::Stimulus& source : beat.stimuli) {
      if (source.smooth) least = std::min(least, distance(source.center, point.position));
    }
    distances.push_back(least);
  }
  if (points.empty()) return usual_slowness;
  const double ratio = robust_span(values_of(points, &TimedPoint::time)) / robust_span(distances);
  return ratio > 0 && std::isfinite(ratio) ? ratio : usual_slowness;
}

/// The recorded points that each stimulus would reach first. None unless all are spheres.
std::vector<std::vector<TimedPoint>> shares_of(const model::Beat& beat,
                                               const std::vector<TimedPoint>& points,
                                               double slowness, double dt) {
  std::vector<std::vector<TimedPoint>> shares(beat.stimuli.size());
  const auto is_sphere = [](const model::Stimulus& one) {
    return one.shape == model::Stimulus::Shape::sphere;
  };
  if (!std::ranges::all_of(beat.stimuli, is_sphere)) return shares;
  for (const TimedPoint& point : points) {
    const auto first = std::ranges::min_element(beat.stimuli, {}, [&](const model::Stimulus& one) {
      return one.first_step * dt + slowness * distance(one.center, point.position);
    });
    shares[first - beat.stimuli.begin()].push_back(point);
  }
  return shares;
}

FrontShape front_shape(const Point& position, const JobFile& file, ArrayShelf& shelf,
                       const model::Problem& problem) {
  const auto is_fitted = [&](const std::string& name) {
    return std::ranges::count(file.fit.settings.unknowns, name, &fit::Unknown::name) > 0;
  };
  const double ratio = value_at("sigma_t", position, file, shelf, problem.grid) /
                       value_at("sigma_l", position, file, shelf, problem.grid);
  const bool ratio_is_open =
      is_fitted("sigma_l") || is_fitted("sigma_t") || !(ratio > 0) || std::isinf(ratio);
  if (ratio == 1 && !ratio_is_open) return {};
  FrontShape shape{.open = ratio_is_open ? FrontShape::Open::ratio : FrontShape::Open::nothing};
  if (ratio > 0 && std::isfinite(ratio)) shape.ratio = ratio;
  for (int axis = 0; axis < 3; ++axis) {
    const auto part =
        std::ranges::find(problem.parameters, fibre_names[axis], &model::Parameter::name);
    if (!part->uniform) return {.open = FrontShape::Open::direction};
    shape.fibre[axis] = *part->uniform;
  }
  const double length = distance(shape.fibre, {});
  for (double& part : shape.fibre) part /= length;
  return shape;
}

/// Settles the sources of one beat of a fit.
class BeatSources {
 public:
  BeatSources(const JobFile& file, ArrayShelf& shelf, const model::Problem& problem,
              const BeatSpec& spec, model::Beat& beat, std::vector<TimedPoint> points)
      : file_(file),
        shelf_(shelf),
        problem_(problem),
        spec_(spec),
        beat_(beat),
        points_(std::move(points)),
        slowness_(apparent_slowness(beat, points_)) {}

  /// Moves out of the window each source whose part of the recording shows a front that enters.
  void let_fronts_enter(Notes& notes) {
    auto shares = shares_of(beat_, points_, slowness_, problem_.dt);
    for (std::size_t i = 0; i < shares.size(); ++i) {
      model::Stimulus& source = beat_.stimuli[i];
      if (!source.smooth || spec_.stimuli[i].speed) continue;
      source.smooth->slowness = slowness_;
      const auto front = entering_front(source, std::move(shares[i]),
                                        front_shape(source.center, file_, shelf_, problem_),
                                        diagonal_of(problem_.grid));
      if (!front) continue;
      source.center = front->center;
      source.smooth->slowness = front->slowness;
      const double start = front->time - beat_.offset - source.smooth->duration / 2;
      if (!beat_.fit_offset) source.smooth->start = std::max(start, 0.0);
      notes.push_back(fmt::format(
          "{}: the recorded front enters from outside the grid, so the fit starts from {} mm",
          spec_.stimuli[i].key, describe(source.center)));
    }
  }

  void add_ranges(std::vector<fit::SourceRange>& ranges) const {
    const double span = points_.empty() ? 0 : robust_span(values_of(points_, &TimedPoint::time));
    for (const model::Stimulus& source : beat_.stimuli) {
      if (!source.smooth) continue;
      for (int axis = 0; axis < 3; ++axis) ranges.push_back(range_along(axis, source));
      ranges.push_back(range_of_start(source, std::max(span, found_duration)));
      const double slowness = source.smooth->slowness;
      ranges.push_back({slowness,
                        {slowness / slowness_leeway, slowness * slowness_leeway},
                        4 * rivals() * slowness / std::max(span, found_duration),
                        slowness / 4});
    }
  }

 private:
  /// The stimuli share the recorded points, so each one's numbers count for less.
  double rivals() const { return std::sqrt(static_cast<double>(beat_.stimuli.size())); }

  fit::SourceRange range_along(int axis, const model::Stimulus& source) const {
    const Grid& grid = problem_.grid;
    const double place = source.center[axis];
    if (grid.thin(axis)) return {place, {place, place}};
    const bool open = std::isfinite(source.smooth.value().lo[axis]);
    const double beyond = open ? farthest_outside * diagonal_of(grid) : 0;
    return {place,
            {std::min(grid.origin[axis] - beyond, place),
             std::max(last_position(grid)[axis] + beyond, place)},
            1.5 * rivals() / slowness_,
            std::max(2 * source.radius, diagonal_of(grid) / 8)};
  }

  /// A lone stimulus's start says nothing that a fitted clock does not, and a given clock fixes it.
  fit::SourceRange range_of_start(const model::Stimulus& source, double span) const {
    const double start = source.smooth.value().start;
    const bool unknown = source.smooth.value().found || model::enters(source);
    if (beat_.stimuli.size() == 1 && (beat_.fit_offset || !unknown)) return {start, {start, start}};
    const double end = problem_.dt * problem_.steps;
    return {start, {std::min(start, 0.0), std::max(start, end)}, rivals(), span / 4};
  }

  const JobFile& file_;
  ArrayShelf& shelf_;
  const model::Problem& problem_;
  const BeatSpec& spec_;
  model::Beat& beat_;
  std::vector<TimedPoint> points_;
  double slowness_;
};

/// The bounds, and the recorded points that count, stay those of the first fit.
void continue_sources(const JobFile& file, Job& job) {
  Values numbers = numbers_of(job.problem);
  auto next = numbers.begin();
  for (std::size_t beat = 0; beat < job.problem.beats.size(); ++beat) {
    const std::vector<model::Stimulus>& stimuli = job.problem.beats[beat].stimuli;
    for (std::size_t i = 0; i < stimuli.size(); ++i) {
      if (!stimuli[i].smooth) continue;
      const auto earlier = file.fit.continued_sources.find({beat, i});
      if (earlier != file.fit.continued_sources.end()) std::ranges::copy(earlier->second, next);
      next += model::source_numbers;
    }
  }
  for (std::size_t i = 0; i < job.fit.sources.size(); ++i) {
    fit::SourceRange& range = job.fit.sources[i];
    numbers[i] = range.first = std::clamp(numbers[i], range.bounds[0], range.bounds[1]);
  }
  place_sources(numbers, job.problem);
}

}  // namespace

void make_sources(BeatSpec& beat, const Grid& grid, bool masked) {
  const Point last = last_position(grid);
  for (StimulusSpec& spec : beat.stimuli) {
    if (spec.pinned) continue;
    model::Smooth smooth{.start = spec.start,
                         .duration = spec.duration,
                         .slowness = spec.speed ? 1 / *spec.speed : usual_slowness,
                         .edge = widest_spacing(grid),
                         .found = spec.found};
    for (int axis = 0; axis < 3; ++axis) {
      const bool open = is_open(grid, axis, masked);
      smooth.lo[axis] = open ? grid.origin[axis] : -INFINITY;
      smooth.hi[axis] = open ? last[axis] : INFINITY;
    }
    spec.stimulus.smooth = smooth;
  }
}

void add_found_sites(BeatSpec& beat, const std::vector<TimedPoint>& points, const JobFile& file,
                     ArrayShelf& shelf, const model::Problem& problem, Notes& notes) {
  if (points.empty())
    bad_input("{} has no recorded time in the tissue to find its sites from", beat.key);
  std::vector<Earliest> sites = find_earliest(points);
  sites.resize(sites_wanted(beat, sites, points.size()));
  const std::optional<double> given_zero = claim_sites(beat, sites);
  std::ranges::stable_sort(sites, {}, [](const Earliest& site) { return site.at.time; });
  std::vector<std::string> places;
  for (const Earliest& site : sites) {
    const double zero = beat.offset_given && !beat.fit_offset
                            ? beat.offset + found_duration / 2
                            : given_zero.value_or(sites.front().at.time);
    StimulusSpec spec = stimulus_at(site.at.position, file, shelf, problem);
    spec.key = fmt::format("the site that was found for {} at {} mm", beat.key,
                           describe(site.at.position));
    spec.start = std::max(site.at.time - zero, 0.0);
    beat.stimuli.push_back(std::move(spec));
    places.push_back(describe(site.at.position));
  }
  const std::string where = fmt::format(", near {} mm", fmt::join(places, ", "));
  notes.push_back(fmt::format(
      "{}: the recording shows {} {}site{}{}{}", beat.key, sites.size(), given_zero ? "more " : "",
      sites.size() == 1 ? "" : "s", sites.empty() ? "" : where,
      beat.stimuli.size() < beat.sites.value_or(0) ? ", which is fewer than were asked for" : ""));
}

void settle_sources(const JobFile& file, ArrayShelf& shelf, const std::list<BeatCutter>& beats,
                    Job& job, Notes& notes) {
  if (!has_sources(job.problem)) return;
  std::size_t number = 0;
  for (const BeatCutter& cutter : beats) {
    BeatSources sources(file, shelf, job.problem, file.beats[number], job.problem.beats[number],
                        cutter.some_times());
    sources.let_fronts_enter(notes);
    if (job.kind == JobKind::fit) sources.add_ranges(job.fit.sources);
    ++number;
  }
  continue_sources(file, job);
}

}  // namespace adhex::formats
