#include "setup/doubts/pulses.hpp"

#include <algorithm>
#include <tuple>

#include "base/hash.hpp"
#include "setup/cutters/wavelets.hpp"

namespace adhex::setup {
namespace {

using Form = model::Stimulus::Shape;

/// Of a beat with more, only this many stimuli are paired with its receivers.
constexpr std::size_t most_paired = 16;
/// Of a job's pairs, about this many are sampled.
constexpr std::size_t most_sampled = 1024;

std::vector<Point> places_of(const SharedList<model::Receiver>& receivers, const Grid& grid) {
  std::vector<Point> places;
  for (const auto& [element, fraction] : receivers) {
    Point& place = places.emplace_back(grid.position(element));
    for (int axis = 0; axis < 3; ++axis) place[axis] += fraction[axis] * grid.spacing[axis];
  }
  return places;
}

std::size_t slowest_of(const std::vector<Point>& places, const SpeedMap& speeds) {
  std::pair<double, std::size_t> slowest{INFINITY, 0};
  for (std::size_t i = 0; i < places.size(); ++i) {
    if (const double speed = speeds.at(places[i]); speed < slowest.first) slowest = {speed, i};
  }
  return slowest.second;
}

double half_width_of(const model::Stimulus& stimulus, const Grid& grid) {
  if (stimulus.shape != Form::box) return stimulus.radius;
  double least = INFINITY;
  for (int axis = 0; axis < 3; ++axis) {
    if (!grid.thin(axis)) least = std::min(least, (stimulus.hi[axis] - stimulus.lo[axis]) / 2);
  }
  return least;
}

}  // namespace

Spectrum Pulse::spectrum(double duration, double dt) const {
  constexpr int count = 256;
  if (first->wavelet) return spectrum_of(wavelet, first->wavelet_interval.value_or(dt), duration);
  if (!first->frequency) {
    return spectrum_of(Values(count, 1.0), std::min(first->duration, duration) / count, duration);
  }
  const model::Ricker ricker{1, 0, 2 * model::Ricker::delay / count};
  Values values;
  for (int i = 0; i < count; ++i) values.push_back(ricker.at(i));
  return spectrum_of(values, ricker.dt / *first->frequency, duration);
}

Pulses::Pulses(const JobFile& file, ArrayShelf& shelf, const Grid& grid)
    : file_(file), grid_(grid) {
  std::map<std::tuple<double, double, std::string, double>, Pulse*> by_course;
  for (const BeatSpec& beat : file.beats) {
    for (const StimulusSpec& spec : beat.stimuli) {
      if (spec.stimulus.amplitude == 0) continue;
      Pulse*& pulse = by_course[{spec.duration, spec.frequency.value_or(0),
                                 spec.wavelet ? *spec.wavelet->array() : "",
                                 spec.wavelet_interval.value_or(0)}];
      if (pulse == nullptr) {
        pulse = &pulses_.emplace_back(Pulse{&spec});
        if (spec.wavelet) pulse->wavelet = read_wavelet(spec, shelf.get(*spec.wavelet));
      }
      pulse->start = std::min(pulse->start, std::max(spec.start, 0.0));
      pulse->half_width = std::min(pulse->half_width, half_width_of(spec.stimulus, grid));
      pulse_of_[&spec] = pulse;
      if (spec.region)
        regions_.try_emplace(*spec.region->array(), Field(*spec.region, shelf, grid));
    }
  }
}

void Pulses::cut(const Block& block) {
  for (auto& entry : regions_) {
    Region& region = entry.second;
    const Values values = region.field.read(block.cells, block.cells.owned());
    std::array<Spread, 3> positions;
    block.cells.for_each(block.cells.owned(), [&](Index cell, std::size_t i) {
      for (int axis = 0; axis < 3 && is_set(values[i]); ++axis) {
        positions[axis].add(grid_.origin[axis] + cell[axis] * grid_.spacing[axis]);
      }
    });
    for (int axis = 0; axis < 3; ++axis) region.positions[axis].add(positions[axis]);
  }
}

std::pair<Point, Point> Pulses::corners(const StimulusSpec& spec) const {
  const model::Stimulus& stimulus = spec.stimulus;
  std::pair corners{stimulus.lo, stimulus.hi};
  for (int axis = 0; axis < 3 && stimulus.shape != Form::box; ++axis) {
    const Spread span = spec.region ? regions_.at(*spec.region->array()).positions[axis].total()
                                    : Spread{1, stimulus.center[axis] - stimulus.radius,
                                             stimulus.center[axis] + stimulus.radius};
    corners.first[axis] = span.least;
    corners.second[axis] = span.most;
  }
  return corners;
}

Way Pulses::way_from(const std::pair<Point, Point>& corners, const Point& receiver) const {
  Way way{receiver, receiver};
  for (int axis = 0; axis < 3; ++axis) {
    if (grid_.thin(axis)) continue;
    way.from[axis] = std::min(std::max(receiver[axis], corners.first[axis]), corners.second[axis]);
  }
  return way;
}

std::vector<const StimulusSpec*> Pulses::paired_stimuli(std::size_t beat) const {
  const std::vector<StimulusSpec>& stimuli = file_.beats[beat].stimuli;
  const std::size_t stride = (stimuli.size() + most_paired - 1) / most_paired;
  std::vector<const StimulusSpec*> paired;
  for (std::size_t i = 0; i < stimuli.size(); ++i) {
    const auto pulse = pulse_of_.find(&stimuli[i]);
    if (pulse != pulse_of_.end() && (i % stride == 0 || pulse->second->first == &stimuli[i]))
      paired.push_back(&stimuli[i]);
  }
  return paired;
}

void Pulses::find_ways(const std::vector<model::Beat>& beats, const SpeedMap* speeds) {
  std::size_t pairs = 0;
  for (std::size_t beat = 0; beat < beats.size(); ++beat) {
    pairs += paired_stimuli(beat).size() * beats[beat].receivers.size();
  }
  const std::size_t one_in = pairs / most_sampled + 1;
  for (std::size_t beat = 0; beat < beats.size(); ++beat) {
    const std::vector<Point> receivers = places_of(beats[beat].receivers, grid_);
    const std::size_t slowest = speeds != nullptr ? slowest_of(receivers, *speeds) : 0;
    for (const StimulusSpec* spec : paired_stimuli(beat)) {
      Pulse& pulse = *pulse_of_.at(spec);
      const auto source = corners(*spec);
      for (std::size_t i = 0; i < receivers.size(); ++i) {
        const Way way = way_from(source, receivers[i]);
        for (int axis = 0; axis < 3; ++axis) {
          if (way.extent(axis) > pulse.longest[axis].extent(axis)) pulse.longest[axis] = way;
        }
        if (speeds != nullptr && (mix(--pairs) % one_in == 0 || i == slowest))
          pulse.others.push_back(way);
      }
    }
  }
}

}  // namespace adhex::setup
