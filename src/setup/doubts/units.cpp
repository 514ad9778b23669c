#include "setup/doubts/units.hpp"

#include <cmath>
#include <set>

#include "model/tissue.hpp"
#include "setup/cutters/distances.hpp"

namespace adhex::setup {
namespace {

/// mm/ms along the fibres. The atrioventricular node has 0.05, and Purkinje fibres up to 4.
constexpr double slowest_front = 0.04;
constexpr double quickest_front = 5;
/// Recordings this many times off the tissue's speed are in other units, whatever the tissue.
constexpr double wild_ratio = 25;
/// This many times will do if they also make twice the speed of the quickest front.
constexpr double odd_ratio = 8;
/// ms. A few steps of this length or more are a trial run, and not seconds.
constexpr double shortest_usual_step = 1e-3;

/// mm^2/ms. Working muscle has 0.05 to 0.3, and ten times 0.13 S/m makes 0.95.
constexpr double most_diffusivity = 0.85;
/// mm/ms. A slow model, or a coarse grid, may need a high conductivity to reach it.
constexpr double quickest_muscle = 0.8;
/// mm/ms. A fit may find such a speed, as in an atrium or beside a fast layer.
constexpr double quickest_fitted_muscle = 1.5;

double widest_spacing(const Grid& grid) {
  double widest = 0;
  for (int axis = 0; axis < 3; ++axis) {
    if (!grid.thin(axis)) widest = std::max(widest, grid.spacing[axis]);
  }
  return widest;
}

const char* unit_of_spacing(double spacing) {
  if (spacing >= 10) return "micrometres";
  if (spacing == 0 || spacing > 0.1) return nullptr;
  return spacing < 0.002 ? "metres" : "cm";
}

std::optional<Doubt> doubt_size(const Grid& grid, const TypicalTissue& tissue) {
  const double spacing = widest_spacing(grid);
  const char* unit = unit_of_spacing(spacing);
  const double size = diagonal_of(grid);
  const double foot = tissue.slowest() * tissue.upstroke();
  // A grid much finer than a front, with room for only a few, was meant to be larger.
  const bool cramped = size < 12 * foot && spacing < foot / 5 && std::ranges::max(grid.shape) > 8;
  if (unit == nullptr || (spacing < 10 && !cramped && spacing > foot / 100)) return std::nullopt;
  return Doubt{"units",
               fmt::format("grid.spacing = {:g} looks like {}: the grid is {:.3g} mm across, and a "
                           "front about {:.2g} mm wide",
                           spacing, unit, size, 4 * foot),
               "Give all lengths in mm"};
}

std::optional<Doubt> doubt_membrane(const TypicalTissue& tissue) {
  const double chi = tissue.parameters()[at_chi];
  const double cm = tissue.parameters()[at_cm];
  const double diffusivity = diffusivity_of(tissue.parameters(), at_sigma_l);
  // Other units do no harm where the conductivity's make up for them.
  if (chi * cm < 7 || diffusivity > 0.08) return std::nullopt;
  return Doubt{"units",
               fmt::format("chi = {:g} and cm = {:g} look like values per cm or per metre: they "
                           "make a diffusivity of only {:.2g} mm^2/ms, and a speed of {:.2g} m/s",
                           chi, cm, diffusivity, tissue.quickest()),
               "Give chi in 1/mm and cm in uF/mm^2: 1400/cm is 140, and 1 uF/cm^2 is 0.01"};
}

std::optional<Doubt> doubt_speed(const TypicalTissue& tissue) {
  const bool slow = tissue.quickest() * tissue.leeway()[1] < slowest_front;
  if (!slow && tissue.quickest() * tissue.leeway()[0] < quickest_front) return std::nullopt;
  const Values& typical = tissue.parameters();
  return Doubt{"units",
               fmt::format("a front would travel at {:.2g} m/s, where a heart's have 0.05 to 4: "
                           "sigma_l is typically {:.3g}, chi {:g} and cm {:g}",
                           tissue.quickest(), typical[at_sigma_l], typical[at_chi], typical[at_cm]),
               fmt::format("Their units are S/m (not {}), 1/mm and uF/mm^2",
                           slow ? "S/cm or S/mm" : "mS/m or mS/cm")};
}

/// Whether the points, with their positions times `factor`, would still lie in the grid.
bool fit_when_scaled(const std::vector<Point>& points, const Grid& grid, double factor) {
  return share_of(points, [&](const Point& at) {
           return std::ranges::all_of(Index{0, 1, 2}, [&](int axis) {
             const double place = factor * at[axis] - grid.origin[axis];
             const double length = grid.shape[axis] * grid.spacing[axis];
             return place > -0.1 * length - 1 && place < 1.1 * length + 1;
           });
         }) > 0.95;
}

/// mm across most of the points.
double width_of(const std::vector<Point>& points) {
  Point sides{};
  for (int axis = 0; axis < 3; ++axis)
    sides[axis] = robust_span(values_of(points, [&](const Point& at) { return at[axis]; }));
  return distance_between(sides, {}, {});
}

/// The unit in which points that crowd round 0 would fill the grid, or null.
const char* unit_of_crowd(const std::vector<Point>& points, const Grid& grid) {
  constexpr std::size_t least_crowd = 4;
  if (points.size() < least_crowd) return nullptr;
  for (const auto& [factor, unit] : {std::pair{10.0, "cm"}, {1000.0, "metres"}}) {
    if (fit_when_scaled(points, grid, factor) && 4 * factor * width_of(points) > diagonal_of(grid))
      return unit;
  }
  return nullptr;
}

/// mm between the limbs' electrodes of a twelve-lead ECG, or nothing without such.
std::optional<double> span_of_limbs(const model::Signals& signals) {
  const auto lead = std::ranges::find(signals.leads, "aVR", &model::Lead::name);
  if (lead == signals.leads.end() || lead->parts.size() != 3) return std::nullopt;
  double span = 0;
  for (const model::Lead::Part& one : lead->parts) {
    for (const model::Lead::Part& other : lead->parts) {
      if (std::max(one.electrode, other.electrode) >= std::ssize(signals.positions))
        return std::nullopt;
      span = std::max(span, distance_between(signals.positions[one.electrode],
                                             signals.positions[other.electrode], {}));
    }
  }
  return span;
}

/// The way that a front takes between the points can't be far longer than their cloud is wide.
std::optional<Doubt> doubt_slow_recording(const Pacing& pacing) {
  const auto [first, last] = std::ranges::minmax(values_of(pacing.sites, &Site::start));
  const double span = robust_span(values_of(pacing.arrivals, &Arrival::time));
  std::vector<Point> points;
  std::ranges::transform(pacing.arrivals, std::back_inserter(points), &Arrival::position);
  const auto fit_times = [&](double factor) {
    return pacing.beat.observation == model::Observation::electrodes &&
           fit_when_scaled(points, pacing.problem.grid, factor);
  };
  const double width = width_of(points);
  const double unexplained = span - (last - first) - 2 * pacing.tissue.upstroke();
  const double ratio = pacing.tissue.slowest() * unexplained / width;
  const bool in_cm = ratio > 2 && fit_times(10);
  if (width == 0 || !(in_cm || ratio * pacing.tissue.leeway()[0] > wild_ratio)) return std::nullopt;
  const char* suspect = "the times look like microseconds";
  if (in_cm && ratio < 8 * wild_ratio) suspect = "the positions look like cm";
  if (ratio > wild_ratio && fit_times(1000)) suspect = "the positions look like metres";
  return Doubt{
      "units",
      fmt::format("{}: {}: points within {:.3g} mm differ by {:.4g} ms, but a front "
                  "travels at {:.2g} mm/ms or more",
                  pacing.cutter.observed_name(), suspect, width, span, pacing.tissue.slowest()),
      "Give positions in mm, and times in ms"};
}

/// mm: a sphere's radius, or a box's least depth in the grid along an axis that has room.
double depth_of(const Site& site, const Grid& grid) {
  const model::Stimulus& stimulus = site.stimulus;
  if (stimulus.shape == model::Stimulus::Shape::sphere) return stimulus.radius;
  double depth = INFINITY;
  for (int axis = 0; axis < 3; ++axis) {
    const auto [lo, hi] =
        std::ranges::minmax(values_of(site.cells, [&](const Point& cell) { return cell[axis]; }));
    const double length = (grid.shape[axis] - 1) * grid.spacing[axis];
    if (hi - lo < length / 2) depth = std::min(depth, hi - lo);
  }
  return depth;
}

bool suits_voltage(const Spread& traces, const model::Beat& beat, double rest, double threshold) {
  const auto suits = [&](double gain, double lowest) {
    // Here 0 is rest and 1 the threshold. A beat peaks near 2, and noise may add as much again.
    const auto [least, most] = std::minmax({(traces.least / gain - rest) / (threshold - rest),
                                            (traces.most / gain - rest) / (threshold - rest)});
    return least > lowest && least < 0.9 && most > 0.5 && most < 8;
  };
  if (!beat.fit_gain) return suits(beat.gain, -4);
  // A gain can make up for the traces' size, but not for their baseline.
  const double gain = (traces.most - traces.least) / (2 * (threshold - rest));
  const bool millivolts = rest > -40 && traces.least < -40 && traces.least > -110 &&
                          traces.most > 10 && traces.most < 60;
  return !millivolts && (suits(gain, -1.5) || suits(-gain, -1.5));
}

/// Whether most cells have a sigma_l of their own, as a fit's have. A user's numbers are few.
bool looks_fitted(const std::vector<Values>& sample) {
  std::set<double> values;
  for (const Values& cell : sample) values.insert(cell[at_sigma_l]);
  return 2 * values.size() > sample.size();
}

/// The most by which a fit may lower sigma_t against sigma_l.
double room_to_uncross(const Job& job, const Values& cell) {
  double room = 1;
  for (const fit::Unknown& unknown : job.fit.unknowns) {
    if (unknown.name == "sigma_l") room *= unknown.bounds[1] / cell[at_sigma_l];
    if (unknown.name == "sigma_t") room *= cell[at_sigma_t] / unknown.bounds[0];
  }
  return room;
}

}  // namespace

bool is_from_fit(const JobFile& file, const std::string& parameter) {
  const std::string* array = file.parameters.at(parameter).array();
  return file.from_fit.contains(parameter) ||
         (array != nullptr && file.fit.replaced.contains(*array));
}

bool gives_conductivity(const JobFile& file) {
  return !file.tuned_along && !is_from_fit(file, "sigma_l") &&
         !file.parameters.at("sigma_l").is_velocity;
}

Notes hints_on_units(const Grid& grid, const TimeSpec& time) {
  Notes hints;
  const double spacing = widest_spacing(grid);
  const char* unit = unit_of_spacing(spacing);
  if (unit != nullptr && (spacing < 0.04 || spacing >= 10)) {
    hints.push_back(fmt::format("grid.spacing is in mm, but {} looks like {}", spacing, unit));
  }
  if (time.dt && (*time.dt >= 1 || *time.dt <= 2e-4)) {
    hints.push_back(fmt::format("time.dt is in ms, but {} looks like {}", *time.dt,
                                *time.dt >= 1 ? "microseconds" : "seconds"));
  }
  return hints;
}

std::optional<std::string> hint_on_conductivity(const JobFile& file, const Spread& sigma_l) {
  if (sigma_l.most < 1 || !gives_conductivity(file)) return std::nullopt;
  return fmt::format("sigma_l is in S/m, but values up to {:.3g} look like {}", sigma_l.most,
                     sigma_l.most < 30 ? "mS/cm (divide by 10)" : "mS/m (divide by 1000)");
}

std::optional<Doubt> doubt_scales(const model::Problem& problem, const TimeSpec& time,
                                  const TypicalTissue& tissue) {
  if (auto doubt = doubt_membrane(tissue)) return doubt;
  if (auto doubt = doubt_speed(tissue)) return doubt;
  if (auto doubt = doubt_size(problem.grid, tissue)) return doubt;
  const double duration = problem.dt * problem.steps;
  const bool counted = time.steps && problem.dt >= shortest_usual_step;
  if (counted || duration > std::min(tissue.upstroke(), 1.0)) return std::nullopt;
  return Doubt{"units",
               fmt::format("the run lasts {:.3g} ms, less than a cell's upstroke, so its times "
                           "look like seconds",
                           duration),
               "Give all times in ms"};
}

std::optional<Doubt> doubt_threshold(const TypicalTissue& tissue) {
  const double threshold = tissue.parameters()[model::threshold_parameter];
  const double rest = tissue.membrane().rest();
  const double peak = tissue.membrane().peak();
  // A front's peak may lie a little above a lone cell's.
  if (threshold > rest && threshold < peak + (peak - rest) / 10) return std::nullopt;
  return Doubt{"units",
               fmt::format("no front would cross threshold = {:g}: this model's voltage rests at "
                           "{:g}, and rises to about {:.2g}",
                           threshold, rest, peak),
               "Give a threshold between the two, or leave it out"};
}

std::optional<Doubt> doubt_anisotropy(const JobFile& file, const Job& job,
                                      const std::vector<Values>& sample) {
  if (is_from_fit(file, "sigma_l") || is_from_fit(file, "sigma_t")) return std::nullopt;
  // Equal velocities need unequal conductivities where the spacings differ.
  const auto along = file.parameters.at("sigma_l").tuning;
  const auto across = file.parameters.at("sigma_t").tuning;
  const auto ratio_of = [&](const Values& cell) {
    if (!along || !across) return cell[at_sigma_t] / cell[at_sigma_l];
    const double speeds = across->speed(cell[at_sigma_t]) / along->speed(cell[at_sigma_l]);
    return std::isfinite(speeds) ? speeds * speeds : 1;
  };
  const Values typical = quantile(sample, 0.5, ratio_of);
  const double ratio = ratio_of(typical);
  // Fields that were fitted have a ratio for each cell, which noise may take above 1. So may the
  // data, if the job left the fibres along x.
  const bool chosen = share_of(sample, [&](const Values& cell) {
                        return std::abs(ratio_of(cell) / ratio - 1) < 1e-6;
                      }) > 0.5;
  if (!chosen && job.problem.parameters[at_fibre].uniform == 1) return std::nullopt;
  if (ratio < (chosen ? 1.2 : 2) * room_to_uncross(job, typical)) return std::nullopt;
  if (along && across) {
    return Doubt{
        "units",
        fmt::format("velocity_t is typically {:.2g} times velocity_l: the two look swapped",
                    std::sqrt(ratio)),
        "Give velocity_l the larger, and `fibres` along the fast direction"};
  }
  return Doubt{"units",
               fmt::format("sigma_t is typically {:.3g} and sigma_l {:.3g}, so a front would be "
                           "{:.2g} times as fast across the fibres as along them: the two look "
                           "swapped, or sigma_t looks like mS/cm",
                           typical[at_sigma_t], typical[at_sigma_l], std::sqrt(ratio)),
               "Give both in S/m, with sigma_l the larger and `fibres` along the fast direction"};
}

std::optional<Doubt> doubt_conductivity(const Pacing& pacing, const std::vector<Values>& sample) {
  const TypicalTissue& tissue = pacing.tissue;
  const Grid& grid = pacing.problem.grid;
  // A strand may be a Purkinje fibre, and recordings may bear the speed out.
  const bool strand = std::ranges::count_if(grid.shape, [](int cells) { return cells > 3; }) < 2;
  const double least = tissue.leeway()[0];
  const double diffusivity = diffusivity_of(tissue.parameters(), at_sigma_l) * least * least;
  if (strand || diffusivity < most_diffusivity) return std::nullopt;
  const double speed = tissue.quickest() * (1 + tissue.speed_error().along.value_or(0));
  const double unknown = pacing.arrivals.empty() ? 0 : 1;
  const double recorded = pacing.apparent_speed(pacing.arrivals).value_or(unknown);
  const double quickest = looks_fitted(sample) ? quickest_fitted_muscle : quickest_muscle;
  if (speed * least < quickest || recorded > 0.7 * least) return std::nullopt;
  const double sigma = tissue.parameters()[at_sigma_l];
  return Doubt{"units",
               fmt::format("sigma_l is typically {:.3g}, which looks like mS/cm: a front would "
                           "travel at {:.2g} m/s, where working muscle's have 0.3 to 0.8",
                           sigma, speed),
               fmt::format("Give conductivities in S/m: {:.3g} mS/cm is {:.3g}. If they are a "
                           "fit's, name that as fit.continue_from",
                           sigma, sigma / 10)};
}

std::optional<Doubt> doubt_lengths(const Pacing& pacing) {
  const Grid& grid = pacing.problem.grid;
  const double spacing = widest_spacing(grid);
  // Recordings speak for themselves, and traces are a reason for a long run.
  if (spacing > 0.05 || pacing.sites.empty() || !pacing.arrivals.empty() ||
      pacing.beat.has_waveforms()) {
    return std::nullopt;
  }
  const double depth = std::ranges::max(
      values_of(pacing.sites, [&](const Site& site) { return depth_of(site, grid); }));
  const double crossing = diagonal_of(grid) / pacing.tissue.slowest();
  const double left = pacing.problem.dt * pacing.problem.steps -
                      std::ranges::max(values_of(pacing.sites, &Site::end));
  if (depth > 0.35 || left < 4 * crossing) return std::nullopt;
  return Doubt{
      "units",
      fmt::format("grid.spacing = {:g} looks like cm: the stimuli of {} are only {:.2g} mm "
                  "deep, and the run goes on for {:.3g} ms where a front crosses the grid "
                  "in {:.3g}",
                  spacing, pacing.spec.key, depth, left, crossing),
      "Give all lengths in mm"};
}

std::optional<Doubt> doubt_radius(const Pacing& pacing) {
  constexpr double widest_heart = 200;
  const double diagonal = diagonal_of(pacing.problem.grid);
  // Traces are a reason to pace all cells at once.
  if (pacing.beat.has_waveforms() || diagonal == 0) return std::nullopt;
  for (const Site& site : pacing.sites) {
    const model::Stimulus& stimulus = site.stimulus;
    if (stimulus.shape != model::Stimulus::Shape::sphere) continue;
    if (stimulus.radius < std::max(widest_heart, 2 * diagonal)) continue;
    return Doubt{"units",
                 fmt::format("{}.radius = {:g} looks like micrometres: it paces all of a grid that "
                             "is {:.3g} mm across, so no front travels",
                             site.key, stimulus.radius, diagonal),
                 "Give all lengths in mm"};
  }
  return std::nullopt;
}

std::optional<Doubt> doubt_recorded_units(const Pacing& pacing) {
  if (pacing.arrivals.size() < 3) return std::nullopt;
  if (auto doubt = doubt_slow_recording(pacing)) return doubt;
  const TypicalTissue& tissue = pacing.tissue;
  const double speed = pacing.apparent_speed(pacing.arrivals).value_or(1) * tissue.slowest();
  const double ratio = speed / (tissue.quickest() * tissue.leeway()[1]);
  if (ratio < (speed > 2 * quickest_front ? odd_ratio : wild_ratio)) return std::nullopt;
  const Spread times = pacing.cutter.times();
  return Doubt{"units",
               fmt::format("{}: the times look like seconds: they span {:.3g}, which makes a speed "
                           "of {:.3g} mm/ms where the tissue has {:.2g}",
                           pacing.cutter.observed_name(), times.most - times.least, speed,
                           tissue.quickest()),
               "Give the times in ms"};
}

std::optional<Doubt> doubt_repolarisation_units(const Pacing& pacing) {
  // In ms. No action potential is as short as the first, in a run that needs as long as the second.
  constexpr double shortest = 2;
  constexpr double long_run = 20;
  constexpr double longest = 10'000;
  const model::Beat& beat = pacing.beat;
  if (!beat.has_recorded_repolarisation()) return std::nullopt;
  const RepolarisationCutter& cutter = pacing.cutter.repolarisation().value();
  const double offset = beat.shifts_repolarisation() && !beat.fit_offset ? beat.offset : 0;
  const Spread all = cutter.times().fitted();
  const double run = pacing.problem.dt * pacing.problem.steps;
  const bool in_seconds = all.least - offset > 0 && all.most - offset < shortest && run > long_run;
  if (in_seconds || (!beat.shifts_repolarisation() && all.least > std::max(longest, run))) {
    return Doubt{"units",
                 fmt::format("{} looks like {}: its largest value is {:.3g}", cutter.name(),
                             in_seconds ? "seconds" : "microseconds", all.most),
                 "Give it in ms"};
  }
  const Grid& grid = pacing.problem.grid;
  const char* unit = unit_of_crowd(cutter.moves().given, grid);
  // Activation times at such places have been judged by their speed.
  if (unit == nullptr || unit_of_crowd(pacing.cutter.electrodes().moves.given, grid) != nullptr)
    return std::nullopt;
  return Doubt{"units",
               fmt::format("{}: the positions look like {}: most lie within {:.3g} mm of each "
                           "other, near 0, in a grid that is {:.3g} mm across",
                           cutter.name(), unit, width_of(cutter.moves().given), diagonal_of(grid)),
               "Give positions in mm"};
}

std::optional<Doubt> doubt_lead_positions(const model::Problem& problem, const Survey& survey) {
  constexpr double farthest_electrode = 2000;  // mm
  if (!problem.signals || problem.signals->positions.empty()) return std::nullopt;
  const model::Signals& signals = *problem.signals;
  std::vector<Point> cells;
  for (const auto& cell : survey.placed_tissue()) cells.push_back(cell.first);
  const double nearest = std::ranges::min(values_of(
      signals.positions, [&](const Point& at) { return distance_between(at, cells.front(), {}); }));
  if (nearest > farthest_electrode + diagonal_of(problem.grid)) {
    return Doubt{"units",
                 fmt::format("signals.positions look like micrometres: the nearest is {:.3g} m "
                             "from the tissue",
                             nearest / 1000),
                 "Give positions in mm"};
  }
  const double limbs = span_of_limbs(signals).value_or(INFINITY);
  if (limbs >= width_of(cells)) return std::nullopt;
  return Doubt{"units",
               fmt::format("signals.positions look like cm or metres: the limbs' electrodes are "
                           "{:.3g} mm apart, and the tissue is {:.3g} mm across",
                           limbs, width_of(cells)),
               "Give positions in mm"};
}

std::optional<Doubt> doubt_voltage(const Pacing& pacing) {
  const Spread traces = pacing.cutter.traces();
  const double rest = pacing.tissue.membrane().rest();
  const double threshold = pacing.tissue.parameters()[model::threshold_parameter];
  if (traces.count == 0 || suits_voltage(traces, pacing.beat, rest, threshold)) return std::nullopt;
  return Doubt{"units",
               fmt::format("{}: recorded traces run from {:.3g} to {:.3g}, but this model's "
                           "voltage rests at {} and activates at {}",
                           pacing.spec.key, traces.least, traces.most, rest, threshold),
               "Scale them to it"};
}

std::optional<Doubt> doubt_initial_states(const Pacing& pacing) {
  // A strong stimulus overshoots, and a concentration may build up over many beats.
  constexpr double leeway_of_voltage = 3;
  constexpr double leeway_of_others = 10;
  if (pacing.spec.states.initial.empty()) return std::nullopt;
  const std::vector<model::StateInfo>& states = equation_of(pacing.problem).info().states;
  const Values largest = pacing.tissue.membrane().largest_states();
  for (std::size_t i = 0; i < states.size(); ++i) {
    if (!pacing.spec.states.initial.contains(states[i].name)) continue;
    const Spread given = pacing.cutter.states().spread_of(states[i].name);
    const double limit =
        (i == 0 ? leeway_of_voltage : leeway_of_others) * std::max(largest[i], 1.0);
    if (std::max(-given.least, given.most) <= limit) continue;
    return Doubt{
        "units",
        fmt::format("{}: the initial state {} runs from {:.3g} to {:.3g}, but in this "
                    "model's action potential its size is at most {:.3g}",
                    pacing.spec.key, states[i].name, given.least, given.most, largest[i]),
        fmt::format("Scale it to the model, in which it rests at {:g}", states[i].initial)};
  }
  return std::nullopt;
}

}  // namespace adhex::setup
