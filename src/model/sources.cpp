#include "model/sources.hpp"

#include <algorithm>
#include <cmath>

#include "base/error.hpp"

namespace adhex::model {
namespace {

/// A front that enters paces a layer that is thinner than the radius by about this share, and
/// harder by as much. In a thick one the inner cells would run ahead of those at the wall.
constexpr double thinning = 0.7;

/// A number with its derivatives by a source's numbers.
struct Sloped {
  double value = 0;
  SourceNumbers slopes{};

  static Sloped number(SourceNumber which, double value) {
    Sloped number{value};
    number.slopes[which] = 1;
    return number;
  }

  friend Sloped operator+(Sloped a, const Sloped& b) {
    a.value += b.value;
    for (int n = 0; n < source_numbers; ++n) a.slopes[n] += b.slopes[n];
    return a;
  }
  friend Sloped operator-(const Sloped& a, const Sloped& b) { return a + b.mapped(-b.value, -1); }
  friend Sloped operator*(const Sloped& a, const Sloped& b) {
    return a.mapped(a.value * b.value, b.value) + b.mapped(0, a.value);
  }
  friend Sloped operator/(const Sloped& a, const Sloped& b) {
    const double ratio = a.value / b.value;
    return a.mapped(ratio, 1 / b.value) + b.mapped(0, -ratio / b.value);
  }

  /// A function of it that has this value and this derivative.
  Sloped mapped(double result, double derivative) const {
    Sloped outcome{result, slopes};
    for (double& slope : outcome.slopes) slope *= derivative;
    return outcome;
  }
};

/// Of a vector whose parts each depend on one coordinate, with these derivatives.
Sloped length_of(const Point& parts, const Point& derivatives) {
  Sloped length{std::sqrt(parts[0] * parts[0] + parts[1] * parts[1] + parts[2] * parts[2])};
  for (int axis = 0; length.value > 0 && axis < 3; ++axis)
    length.slopes[axis] = parts[axis] * derivatives[axis] / length.value;
  return length;
}

/// Rises from 0 to 1 as x does.
Sloped smooth_step(const Sloped& x) {
  const double u = std::clamp(x.value, 0.0, 1.0);
  return x.mapped(u * u * (3 - 2 * u), 6 * u * (1 - u));
}

/// Its slope rises from 0 to 1 as x / width does.
double ramp_slope(double x, double width) { return std::clamp(x / width, 0.0, 1.0); }
double ramp(double x, double width) {
  return x < width ? x * ramp_slope(x, width) / 2 : x - width / 2;
}

/// How far the centre is beyond the window along each axis, and the derivatives of that.
struct Beyond {
  Point way{};
  Point slopes{};

  explicit Beyond(const Stimulus& source) {
    const Smooth& smooth = source.smooth.value();
    for (int axis = 0; axis < 3; ++axis) {
      const double below = smooth.lo[axis] - source.center[axis];
      const double out = std::max({below, source.center[axis] - smooth.hi[axis], 0.0});
      way[axis] = ramp(out, smooth.edge);
      slopes[axis] = (below > 0 ? -1 : 1) * ramp_slope(out, smooth.edge);
    }
  }
  Sloped distance() const { return length_of(way, slopes); }
};

/// The length of the ray to a cell outside the window, over its length inside.
Sloped odds_outside(const Smooth& smooth, Beyond beyond, const Point& position) {
  for (int axis = 0; axis < 3; ++axis) {
    if (beyond.way[axis] == 0) continue;
    const double inward = beyond.slopes[axis] < 0 ? position[axis] - smooth.lo[axis]
                                                  : smooth.hi[axis] - position[axis];
    const double depth = std::max(inward, 0.0) + smooth.edge / 2;
    beyond.way[axis] /= depth;
    beyond.slopes[axis] /= depth;
  }
  return beyond.distance();
}

/// A narrower one would pace more or less as it passes between cells.
Sloped radius_of(const Stimulus& source) {
  const double edge = source.smooth.value().edge;
  return source.radius < edge ? Sloped{edge} : Sloped::number(source_radius, source.radius);
}

/// ms over which a leaking pulse rises, and falls.
double rise_time(const Smooth& smooth, double dt) { return std::max(smooth.duration / 4, 2 * dt); }

/// What a pulse of amplitude 1 has given by some time, and the amplitude that it then has.
struct Charge {
  double given = 0;
  double rate = 0;
};

Charge leaking_charge(const Smooth& smooth, double since_onset, double dt) {
  const double rise = rise_time(smooth, dt);
  const double time = since_onset + rise / 2;
  if (time <= 0) return {};
  if (time >= smooth.duration + rise) return {smooth.duration, 0};
  return {ramp(time, rise) - ramp(time - smooth.duration, rise),
          ramp_slope(time, rise) - ramp_slope(time - smooth.duration, rise)};
}

/// It overshoots while it rises, and so catches up with a sharp pulse. It falls as it rose.
Charge contained_charge(const Smooth& smooth, double since_onset, double dt) {
  const double half = smooth.duration / 2;
  const double rise = std::min(std::max(smooth.duration / 8, 2 * dt), half);
  const double from_end = std::max(std::min(since_onset, smooth.duration - since_onset), 0.0);
  const double risen = std::min(from_end / rise, 1.0);
  const double part = from_end * risen * (2 - risen);
  return {since_onset <= half ? part : smooth.duration - part, risen * (4 - 3 * risen)};
}

/// A time, as whole steps and the ms that are left.
struct OnSteps {
  double steps;
  double rest;
};

/// The rest of a time with few decimals loses that time's rounding. So it is the same in a run that
/// continues another, whose clock starts at 0 again.
OnSteps on_steps(double time, double dt) {
  const double steps = std::floor(time / dt + 1e-6);
  const double rest = time - steps * dt;
  const double written = std::round(rest * 1e9) / 1e9;
  return {steps, std::abs(rest - written) <= 0x1p-50 * std::abs(time) ? written : rest};
}

double farthest_corner(const Grid& grid, const Point& from) {
  const Point last = grid.position(grid.shape - Index{1, 1, 1});
  Point way{};
  for (int axis = 0; axis < 3; ++axis)
    way[axis] = std::max(from[axis] - grid.origin[axis], last[axis] - from[axis]);
  return length_of(way, {}).value;
}

}  // namespace

Values numbers_of(const Problem& problem) {
  Values numbers;
  for (const Beat& beat : problem.beats) {
    for (const Stimulus& source : beat.stimuli) {
      if (!source.smooth) continue;
      numbers.insert(numbers.end(), source.center.begin(), source.center.end());
      numbers.insert(numbers.end(), {source.smooth->start, source.radius, source.smooth->speed});
    }
  }
  return numbers;
}

std::size_t first_number(const Problem& problem, int beat) {
  std::size_t sources = 0;
  for (const Beat& earlier : std::span(problem.beats).first(beat)) {
    for (const Stimulus& stimulus : earlier.stimuli) sources += stimulus.smooth ? 1 : 0;
  }
  return sources * source_numbers;
}

bool has_sources(const Problem& problem) {
  return first_number(problem, static_cast<int>(problem.beats.size())) > 0;
}

void place_sources(std::span<const double> numbers, Problem& problem) {
  for (Beat& beat : problem.beats) {
    for (Stimulus& source : beat.stimuli) {
      if (!source.smooth) continue;
      if (numbers.size() < source_numbers) bad_input("the job has more sources than numbers");
      std::copy_n(numbers.begin(), 3, source.center.begin());
      source.smooth->start = numbers[source_start];
      source.radius = numbers[source_radius];
      source.smooth->speed = numbers[source_speed];
      lay_source_on_steps(problem, source);
      numbers = numbers.subspan(source_numbers);
    }
  }
}

// The steps are those of a leaking pulse, which include those of a contained one. While the centre
// is just beyond the window, such a pulse's onset may lie a little before the start.
void lay_source_on_steps(const Problem& problem, Stimulus& source) {
  const Smooth& smooth = source.smooth.value();
  double first = smooth.start - rise_time(smooth, problem.dt) / 2;
  double last = smooth.start + smooth.duration + rise_time(smooth, problem.dt) / 2;
  if (enters(source)) {
    const double longest = std::min(reach_of(source), farthest_corner(problem.grid, source.center));
    first -= smooth.edge / smooth.speed;
    last += (longest - Beyond(source).distance().value) / smooth.speed;
  }
  const auto in_run = [&](double step) {
    return static_cast<int>(std::clamp(step, 0.0, 1.0 * problem.steps));
  };
  source.first_step = in_run(std::floor(first / problem.dt));
  source.end_step = in_run(std::ceil(last / problem.dt));
}

// A front that came through a slab's face could give electrodes on it any times, whatever the
// tissue; and a whole heart has no outside.
bool has_edges(const Grid& grid, int axis, bool masked) {
  if (grid.thin(axis) || grid.periodic[axis]) return false;
  Point extent = grid.position(grid.shape - Index{1, 1, 1});
  for (int other = 0; other < 3; ++other) extent[other] -= grid.origin[other];
  const double thickness = std::ranges::min(extent);
  return thickness == 0 || (!masked && extent[axis] >= 2 * thickness);
}

bool enters(const Stimulus& source) { return source.smooth && Beyond(source).distance().value > 0; }

double reach_of(const Stimulus& source) {
  const double edge = source.smooth.value().edge;
  return (radius_of(source).value + edge) * (1 + 2 * Beyond(source).distance().value / edge);
}

Paced paced_at(const Stimulus& source, const Point& position) {
  const Smooth& smooth = source.smooth.value();
  const Beyond beyond(source);
  const Sloped radius = radius_of(source);
  Point way{};
  for (int axis = 0; axis < 3; ++axis) way[axis] = source.center[axis] - position[axis];
  const Sloped ray = length_of(way, {1, 1, 1});
  const Sloped inside = ray / (Sloped{1} + odds_outside(smooth, beyond, position));
  const Sloped outside = smooth_step(beyond.distance() / radius);
  const Sloped depth = radius - Sloped{thinning} * outside * (radius - Sloped{smooth.edge});
  if (inside.value >= depth.value + smooth.edge) return {};

  const Sloped weight = (Sloped{1} + Sloped{thinning} * outside) *
                        smooth_step(Sloped{0.5} + (depth - inside) / Sloped{2 * smooth.edge});
  const Sloped at_once = (Sloped{1} - outside) * inside;
  Sloped delay = (ray - at_once - beyond.distance()) / Sloped::number(source_speed, smooth.speed);
  // It can be slightly negative while the centre is just beyond the window.
  if (smooth.pulse == Pulse::contained && delay.value < 0) delay = {};
  const Sloped onset = Sloped::number(source_start, smooth.start) + delay;
  return {weight.value, delay.value, weight.slopes, onset.slopes};
}

Course course_at(const Stimulus& source, double delay, int step, double dt) {
  if (step < source.first_step || step >= source.end_step) return {};
  const Smooth& smooth = source.smooth.value();
  const OnSteps start = on_steps(smooth.start, dt);
  const auto charge_before = [&](int end) -> Charge {
    if (end == 0) return {};  // The first step also takes what came before it.
    const double since_onset = (end - start.steps) * dt - (start.rest + delay);
    return smooth.pulse == Pulse::leaking ? leaking_charge(smooth, since_onset, dt)
                                          : contained_charge(smooth, since_onset, dt);
  };
  const Charge before = charge_before(step);
  const Charge after = charge_before(step + 1);
  return {source.amplitude * (after.given - before.given) / dt,
          source.amplitude * (before.rate - after.rate) / dt};
}

}  // namespace adhex::model
