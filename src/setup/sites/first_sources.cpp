#include "setup/sites/first_sources.hpp"

#include <fmt/ranges.h>

#include "model/cell_model.hpp"
#include "model/equation.hpp"
#include "model/sources.hpp"
#include "model/tissue.hpp"
#include "setup/cutters/distances.hpp"
#include "setup/cutters/fitted_points.hpp"
#include "setup/doubts/sketch.hpp"
#include "setup/sites/entering_front.hpp"
#include "setup/sites/fence.hpp"
#include "setup/sites/fit_sources.hpp"

namespace adhex::setup {
namespace {

// The figures behind these values are in journal/fitted-sources.md.

constexpr double usual_slowness = 2;  // ms/mm
constexpr std::size_t most_found = 16;
constexpr std::size_t points_for_a_found_site = 25;
/// In the distances over which voltage diffuses while a site is paced, or while its cells fire.
constexpr double found_radius = 1.8;
/// A wider sphere keeps its charge to a few percent.
constexpr double few_cells = 3;
/// Firing takes so many of the membrane's shortest time constants.
constexpr double time_to_fire = 5.5;

model::Smooth smooth_of(const StimulusSpec& spec, const Grid& grid, bool masked) {
  model::Smooth smooth{.start = spec.start,
                       .duration = spec.duration,
                       .speed = spec.speed.value_or(1 / usual_slowness),
                       .edge = widest_spacing(grid),
                       .found = spec.found,
                       .pulse = spec.pulse};
  for (int axis = 0; axis < 3; ++axis) {
    const bool open = model::has_edges(grid, axis, masked);
    smooth.lo[axis] = open ? grid.origin[axis] : -INFINITY;
    smooth.hi[axis] = open ? last_position(grid)[axis] : INFINITY;
  }
  return smooth;
}

bool is_sphere(const StimulusSpec& spec) {
  return spec.stimulus.shape == model::Stimulus::Shape::sphere;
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

/// From how the recorded times grow with the distance from the spheres.
double apparent_slowness(const BeatSpec& beat, const std::vector<TimedPoint>& points) {
  const Values distances = values_of(points, [&](const TimedPoint& point) {
    double least = INFINITY;
    for (const StimulusSpec& spec : beat.stimuli) {
      if (is_sphere(spec)) least = std::min(least, distance(spec.stimulus.center, point.position));
    }
    return least;
  });
  const double ratio = robust_span(values_of(points, &TimedPoint::time)) / robust_span(distances);
  return ratio > 0 && std::isfinite(ratio) ? ratio : usual_slowness;
}

/// The recorded points that each stimulus would reach first. None unless all are spheres.
std::vector<std::vector<TimedPoint>> shares_of(const BeatSpec& beat,
                                               const std::vector<TimedPoint>& points,
                                               double slowness) {
  std::vector<std::vector<TimedPoint>> shares(beat.stimuli.size());
  if (!std::ranges::all_of(beat.stimuli, is_sphere)) return shares;
  for (const TimedPoint& point : points) {
    const auto first = std::ranges::min_element(beat.stimuli, {}, [&](const StimulusSpec& spec) {
      return spec.start + slowness * distance(spec.stimulus.center, point.position);
    });
    shares[first - beat.stimuli.begin()].push_back(point);
  }
  return shares;
}

/// The heaviest but for a few, which a user may stress by any amount. There must be one.
double heavy_weight(Values weights) {
  const auto place = weights.end() - 1 - std::min<std::ptrdiff_t>(std::ssize(weights) / 20, 10);
  std::ranges::nth_element(weights, place);
  return *place;
}

/// The least weight that is left without the lightest points, which together weigh next to nothing.
/// A few heavy points don't make the others that light.
double least_telling_weight(Values weights) {
  constexpr double idle_share = 2e-4;
  constexpr double idle_weight = 0.01;  // Of the mean.
  std::ranges::sort(weights);
  const double cap = heavy_weight(weights);
  double total = 0;
  for (const double weight : weights) total += std::min(weight, cap);
  double idle = 0;
  for (const double weight : weights) {
    idle += weight;
    if (idle >= idle_share * total)
      return std::min(weight, idle_weight * total / static_cast<double>(weights.size()));
  }
  return 0;
}

/// Drops the points that are weighted out, and so could hold any times: by far, or a few by less.
/// Heavy weights on a region drop nothing. The weights' median becomes 1.
void keep_telling(std::vector<TimedPoint>& points) {
  const Values weights = values_of(points, &TimedPoint::weight);
  const double least = std::max({1e-5 * quantile(weights, 0.9), 0.01 * quantile(weights, 0.2),
                                 least_telling_weight(weights)});
  std::erase_if(points, [&](const TimedPoint& point) { return point.weight < least; });
  const double usual = median(values_of(points, &TimedPoint::weight));
  for (TimedPoint& point : points) point.weight /= usual;
}

/// The charge of a sphere over that of the source which takes its place.
double charge_ratio(const model::Stimulus& source, const Grid& grid) {
  const Index middle = nearest_cell(grid, source.center);
  Box around{middle, middle + Index{1, 1, 1}};
  for (int axis = 0; axis < 3; ++axis) {
    const int cells = static_cast<int>(std::min<double>(
        std::ceil(model::reach_of(source) / grid.spacing[axis]), grid.shape[axis]));
    around.lo[axis] = std::max(middle[axis] - cells, 0);
    around.hi[axis] = std::min(middle[axis] + cells + 1, grid.shape[axis]);
  }
  const double slack = 1e-9 * widest_spacing(grid);
  double sharp = 0;
  double smooth = 0;
  around.for_each([&](Index cell) {
    const Point position = grid.position(cell);
    sharp += distance(position, source.center) <= source.radius + slack ? 1 : 0;
    smooth += model::paced_at(source, position).weight;
  });
  return smooth > 0 ? sharp / smooth : 1;
}

/// Whether a site, which has not been moved out yet, lies where an earlier fit's front entered.
bool is_at_entrance(const EarlierSource& earlier, const model::Stimulus& site) {
  return earlier.entrance && distance(site.center, earlier.entrance->site) <= 2 * site.radius;
}

class Placer {
 public:
  Placer(JobFile& file, std::size_t beat, const std::vector<TimedPoint>& points, ArrayShelf& shelf,
         const model::Problem& problem)
      : number_(beat),
        beat_(file.beats[beat]),
        points_(points),
        file_(file),
        shelf_(shelf),
        problem_(problem) {}

  /// Without a look at the tissue or the recording.
  void add_sites_found_earlier() {
    while (const EarlierSource* earlier = earlier_source(beat_.stimuli.size())) {
      if (!earlier->found) break;
      const Values& numbers = earlier->numbers;
      Point site = earlier->center();
      if (numbers.size() > model::source_speed)  // It has left the grid.
        site = problem_.grid.position(nearest_cell(problem_.grid, site));
      if (earlier->entrance) site = earlier->entrance->site;
      beat_.stimuli.push_back(found_source(file_, beat_, problem_.grid,
                                           {site, numbers[model::source_start]},
                                           numbers[model::source_radius], earlier->amplitude));
    }
    if (!beat_.stimuli.empty() && !file_.fit.continued_sources.empty()) return;
    bad_input(
        "{}: a function finds no sites. Run the fit, and give its result as fit.continue_from; or "
        "give stimuli, and fit.pinned = true",
        beat_.key);
  }

  /// Whether an earlier fit has found all that the beat wants, and they are pinned.
  bool keeps_sites_found_earlier() const {
    const std::size_t count =
        std::max<std::size_t>(beat_.stimuli.size() + 1, beat_.sites.value_or(0));
    const EarlierSource* last = earlier_source(count - 1);
    return last != nullptr && last->pinned && last->same_recording;
  }

  void hold_pinned_sites() {
    for (std::size_t i = 0; i < beat_.stimuli.size(); ++i) {
      StimulusSpec& spec = beat_.stimuli[i];
      const EarlierSource* earlier = earlier_source(i);
      if (earlier == nullptr || !earlier->pinned) continue;
      spec.held = is_at_entrance(*earlier, spec.stimulus) ||
                  is_same_site(*earlier, spec.stimulus, problem_.grid);
    }
  }

  void add_found_sites(Notes& notes) {
    std::vector<Earliest> sites = find_earliest(points_);
    sites.resize(sites_wanted(beat_, sites, points_.size()));
    const std::optional<double> given_zero = claim_sites(beat_, sites);
    std::ranges::stable_sort(sites, {}, [](const Earliest& site) { return site.at.time; });
    std::vector<std::string> places;
    for (const Earliest& site : sites) {
      const double zero = known_zero().value_or(given_zero.value_or(sites.front().at.time));
      beat_.stimuli.push_back(source_at(site.at.position, std::max(site.at.time - zero, 0.0)));
      places.push_back(describe(site.at.position));
    }
    const std::string where = fmt::format(", near {} mm", fmt::join(places, ", "));
    const bool too_few = beat_.stimuli.size() < beat_.sites.value_or(0);
    notes.push_back(fmt::format("{}: the recording shows {} {}site{}{}{}", beat_.key, sites.size(),
                                given_zero ? "more " : "", sites.size() == 1 ? "" : "s",
                                sites.empty() ? "" : where,
                                too_few ? ", which is fewer than were asked for" : ""));
    pair_found_sites();
  }

  /// The sites are found anew, perhaps in another order or number. So each earlier one goes to the
  /// nearest, with the closest pairs first. Those that are left over come after the stimuli.
  void pair_found_sites() {
    auto& continued = file_.fit.continued_sources;
    std::vector<EarlierSource> left;
    std::erase_if(continued, [&](const auto& entry) {
      const bool is_found_here = entry.first.first == number_ && entry.second.found;
      if (is_found_here) left.push_back(entry.second);
      return is_found_here;
    });
    std::vector<std::tuple<double, std::size_t, std::size_t>> pairs;
    for (std::size_t from = 0; from < left.size(); ++from) {
      const Point site = left[from].entrance ? left[from].entrance->site : left[from].center();
      for (std::size_t to = 0; to < beat_.stimuli.size(); ++to) {
        const Point& center = beat_.stimuli[to].stimulus.center;
        const double apart =
            std::min(distance(center, site), distance(center, left[from].first_center));
        if (beat_.stimuli[to].found) pairs.emplace_back(apart, from, to);
      }
    }
    std::ranges::sort(pairs);
    std::vector<bool> paired(left.size());
    for (const auto& [apart, from, to] : pairs) {
      if (!paired[from]) paired[from] = continued.try_emplace({number_, to}, left[from]).second;
    }
    for (std::size_t from = 0, next = beat_.stimuli.size(); from < left.size(); ++from) {
      if (!paired[from]) continued[{number_, next++}] = left[from];
    }
  }

  void fence_sites(const std::optional<Field>& mask) {
    for (StimulusSpec& spec : beat_.stimuli) {
      if (!spec.pinned && !spec.held)
        spec.fence = fence_of(spec.stimulus, points_, problem_.grid, mask);
    }
  }

  void let_fronts_enter(Notes& notes) {
    const double slowness = apparent_slowness(beat_, points_);
    auto shares = shares_of(beat_, points_, slowness);
    for (StimulusSpec& spec : beat_.stimuli) {
      if (!spec.pinned && !spec.speed) spec.stimulus.smooth.value().speed = 1 / slowness;
    }
    for (std::size_t i = 0; i < shares.size(); ++i) {
      StimulusSpec& spec = beat_.stimuli[i];
      if (spec.held && !spec.speed) enter_as_earlier(spec, earlier_source(i));
    }
    const std::vector<StimulusSpec> inside = beat_.stimuli;
    for (std::size_t i = 0; i < shares.size(); ++i) {
      StimulusSpec& spec = beat_.stimuli[i];
      if (spec.pinned || spec.held || spec.speed) continue;
      if (!enter_as_earlier(spec, earlier_source(i))) enter_by_cone(spec, std::move(shares[i]));
      if (!spec.speed || file_.purpose == Purpose::misfit) continue;
      beat_.inside = inside;
      notes.push_back(fmt::format(
          "{}: the recorded front may enter from outside the grid, so the fit also starts from {} "
          "mm, and keeps the better result",
          spec.key, describe(spec.stimulus.center)));
    }
  }

 private:
  const EarlierSource* earlier_source(std::size_t stimulus) const {
    const auto found = file_.fit.continued_sources.find({number_, stimulus});
    return found == file_.fit.continued_sources.end() ? nullptr : &found->second;
  }

  /// The earlier fit's entrance leaves out the same points, which a new cone might not.
  bool enter_as_earlier(StimulusSpec& spec, const EarlierSource* earlier) const {
    if (earlier == nullptr || !earlier->entrance || earlier->numbers.size() <= model::source_speed)
      return false;
    const model::Entrance& entrance = *earlier->entrance;
    if (earlier->found && !is_at_entrance(*earlier, spec.stimulus)) return false;
    if (spec.found) spec.stimulus.radius = entrance.radius;
    // 0.2.0 raised no entering front's amplitude.
    if (earlier->amplitude == spec.stimulus.amplitude) spec.unpinned_by_default = false;
    spec.start = earlier->numbers[model::source_start];
    enter(spec, entrance.center, earlier->numbers[model::source_speed]);
    return true;
  }

  /// The cone depends on the tissue, so a function of the tissue would have a wrong gradient.
  void enter_by_cone(StimulusSpec& spec, std::vector<TimedPoint> points) const {
    if (file_.purpose == Purpose::misfit) return;
    const auto front =
        entering_front(spec.stimulus, std::move(points), front_shape(spec.stimulus.center),
                       diagonal_of(problem_.grid));
    if (!front || !is_within(spec.fence, front->center)) return;
    if (const auto zero = known_zero()) spec.start = std::max(front->time - *zero, 0.0);
    enter(spec, front->center, 1 / front->slowness);
  }

  /// Both starts have one amplitude, which is no number of a source.
  void enter(StimulusSpec& spec, const Point& center, double speed) const {
    if (std::exchange(spec.unpinned_by_default, false)) keep_charge(spec.stimulus, problem_.grid);
    spec.speed = speed;
    const Point site = std::exchange(spec.stimulus.center, center);
    model::Smooth& smooth =
        spec.stimulus.smooth.emplace(smooth_of(spec, problem_.grid, file_.grid.mask.has_value()));
    smooth.entrance = {center, spec.stimulus.radius, site};
    if (!spec.found) smooth.given = site;
  }

  /// The time that a site which starts with the run would have in the recording.
  std::optional<double> known_zero() const {
    if (!beat_.offset_given || beat_.fit_offset) return std::nullopt;
    return beat_.offset + found_duration / 2;
  }

  double value_at(const std::string& parameter, const Point& position) const {
    const Index cell = nearest_cell(problem_.grid, position);
    const Field field(file_.parameters.at(parameter), shelf_, problem_.grid);
    return field.read({cell, cell + Index{1, 1, 1}}).front();
  }

  double firing_time(const Point& position) const {
    const Values own = values_of(
        std::span(problem_.parameters).subspan(model::first_cell_parameter),
        [&](const model::Parameter& parameter) { return value_at(parameter.name, position); });
    const double rate = equation_of(problem_).scalar_cell()->stiffness(own.data());
    return rate > 0 ? time_to_fire / rate : 0;
  }

  StimulusSpec source_at(const Point& position, double start) const {
    const auto value = [&](const char* name) { return value_at(name, position); };
    const double diffusivity = value("sigma_l") / (value("chi") * value("cm"));
    const double time = std::max(found_duration, firing_time(position));
    const double spread = diffusivity > 0 ? std::sqrt(diffusivity * time) : 0;
    const double radius = std::max(found_radius * spread, 2 * widest_spacing(problem_.grid));
    const double rest = equation_of(problem_).info().states.front().initial;
    return found_source(file_, beat_, problem_.grid, {position, start}, radius,
                        value("threshold") - rest);
  }

  bool is_fitted(const std::string& name) const {
    return std::ranges::count(file_.fit.settings.unknowns, name, &fit::Unknown::name) > 0;
  }

  FrontShape front_shape(const Point& position) const {
    using enum FrontShape::Open;
    const double across = value_at("sigma_t", position) / value_at("sigma_l", position);
    const bool is_given = across > 0 && std::isfinite(across);
    const bool is_fixed = is_given && !is_fitted("sigma_l") && !is_fitted("sigma_t");
    if (is_fixed && across == 1) return {};
    FrontShape shape{.ratio = is_given ? across : 1, .open = is_fixed ? nothing : ratio};
    for (int axis = 0; axis < 3; ++axis) {
      const auto part =
          std::ranges::find(problem_.parameters, fibre_names[axis], &model::Parameter::name);
      if (!part->uniform) return {.open = direction};
      shape.fibre[axis] = *part->uniform;
    }
    const double length = distance(shape.fibre, {});
    for (double& part : shape.fibre) part /= length;
    return shape;
  }

  std::size_t number_;
  BeatSpec& beat_;
  const std::vector<TimedPoint>& points_;
  JobFile& file_;
  ArrayShelf& shelf_;
  const model::Problem& problem_;
};

}  // namespace

double widest_spacing(const Grid& grid) {
  double widest = 0;
  for (int axis = 0; axis < 3; ++axis) {
    if (!grid.thin(axis)) widest = std::max(widest, grid.spacing[axis]);
  }
  return widest > 0 ? widest : std::ranges::max(grid.spacing);
}

StimulusSpec found_source(const JobFile& file, const BeatSpec& beat, const Grid& grid,
                          const TimedPoint& site, double radius, double amplitude) {
  StimulusSpec spec{.key = fmt::format("{}'s site near {} mm", beat.key, describe(site.position)),
                    .stimulus = {.center = site.position, .radius = radius, .amplitude = amplitude},
                    .start = site.time,
                    .duration = found_duration,
                    .pinned = false,
                    .found = true};
  spec.stimulus.smooth = smooth_of(spec, grid, file.grid.mask.has_value());
  return spec;
}

bool take_sites_found_earlier(JobFile& file, std::size_t beat, ArrayShelf& shelf,
                              const model::Problem& problem) {
  auto& continued = file.fit.continued_sources;
  const auto of_beat = [&](const auto& entry) { return entry.first.first == beat; };
  const auto first = std::ranges::find_if(continued, of_beat);
  const auto count = static_cast<std::size_t>(std::ranges::count_if(continued, of_beat));
  if (file.purpose != Purpose::misfit && (count == 0 || !first->second.same_recording ||
                                          file.beats[beat].sites.value_or(count) != count)) {
    std::erase_if(continued, of_beat);
    return false;
  }
  const std::vector<TimedPoint> no_times;
  Placer placer(file, beat, no_times, shelf, problem);
  placer.add_sites_found_earlier();
  placer.hold_pinned_sites();
  return true;
}

void make_sources(BeatSpec& beat, const Grid& grid, bool masked) {
  for (StimulusSpec& spec : beat.stimuli) {
    if (!spec.pinned) spec.stimulus.smooth = smooth_of(spec, grid, masked);
  }
}

void keep_charge(model::Stimulus& source, const Grid& grid) {
  if (model::enters(source) || source.radius >= few_cells * widest_spacing(grid)) return;
  source.amplitude *= std::max(charge_ratio(source, grid), 1.0);
}

bool has_sources_to_place(const JobFile& file, const BeatSpec& beat) {
  const bool moves = file.kind == JobKind::fit && (beat.observed || beat.electrodes) &&
                     !std::ranges::all_of(beat.stimuli, &StimulusSpec::pinned);
  return moves || (beat.finds_sites && !beat.has_only_signals());
}

void place_sources(JobFile& file, std::size_t beat, std::vector<TimedPoint> points,
                   ArrayShelf& shelf, const model::Problem& problem,
                   const std::optional<Field>& mask, Notes& notes) {
  const BeatSpec& spec = file.beats[beat];
  if (points.empty() && spec.finds_sites)
    bad_input("{} has no recorded time in the tissue to find its sites from", spec.key);
  if (points.empty()) return;
  keep_telling(points);
  Placer placer(file, beat, points, shelf, problem);
  if (spec.finds_sites)
    file.purpose == Purpose::misfit || placer.keeps_sites_found_earlier()
        ? placer.add_sites_found_earlier()
        : placer.add_found_sites(notes);
  placer.hold_pinned_sites();
  placer.fence_sites(mask);
  placer.let_fronts_enter(notes);
}

}  // namespace adhex::setup
