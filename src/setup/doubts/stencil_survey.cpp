#include "setup/doubts/stencil_survey.hpp"

#include <algorithm>

#include "protocol/doubt.hpp"

namespace adhex::setup {
namespace {

/// Shares of a trace's norm: what a chosen step keeps to, what a cure does, and what is refused.
constexpr double chosen_error = 0.02;
constexpr double advised_error = 0.05;
constexpr double doubted_error = 0.15;

/// Of an equation that is not known to be a wave's, a step is taken to be of the first order.
constexpr double share_of_stable = 0.25;
constexpr double fewest_steps = 1000;
constexpr double steps_in_period = 50;

std::string describe_error(const std::string& key, const Wave& wave, double error) {
  return fmt::format("after {:.3g} ms of travel, the wave of {} is about {:.0f}% off", wave.time,
                     key, 100 * error);
}

}  // namespace

StencilSurvey::StencilSurvey(const JobFile& file, ArrayShelf& shelf, const model::Problem& problem)
    : file_(file),
      problem_(problem),
      info_(equation_of(problem).info()),
      taps_(taps_of(*equation_of(problem).scalar_stencil(), info_.radius, problem.grid)),
      pulses_(file, shelf, problem.grid) {
  if (info_.wave_speed.empty()) return;
  const FieldSpec& speed = file.parameters.at(info_.wave_speed);
  if (speed.number() != nullptr) {
    speeds_.add(*speed.number());
  } else {
    speed_.emplace(speed, file, shelf, problem.grid);
  }
}

void StencilSurvey::cut(const Block& block) {
  Speeds speeds;
  if (speed_) {
    for (const double speed : speed_->field().read(block.cells, block.cells.owned()))
      speeds.add(speed);
  }
  if (!info_.wave_speed.empty()) pulses_.cut(block);
  const ThinWalls walls =
      file_.grid.mask ? find_thin_walls(block.cells, info_.radius) : ThinWalls();
  const std::lock_guard lock(mutex_);
  speeds_.add(speeds);
  walls_.add(walls);
}

double StencilSurvey::grid_error_of(const Wave& wave, double scale) const {
  return grid_error(wave, problem_.grid, taps_, scale);
}

/// Echoes travel for the whole run. A step gains nothing by being far better than the grid.
double StencilSurvey::step_for_waves(const Pulse& pulse, double longest) const {
  const Grid& grid = problem_.grid;
  const double duration = *file_.time.duration;
  Wave wave{radiated(pulse.spectrum(duration, 0), grid, pulse.half_width, speeds_.slowness()),
            {},
            std::max(duration - pulse.start, 0.0),
            speeds_};
  wave.direction[std::ranges::min(Index{0, 1, 2}, {}, [&](int axis) {
    return std::pair(grid.thin(axis), grid.spacing[axis]);
  })] = 1;
  const double allowed = std::clamp(grid_error_of(wave) / 2, chosen_error, 2 * advised_error);
  // From a start that no speed or bound moves, so that a fit gets its forward job's step.
  const double step =
      shrink_until(duration, allowed, [&](double dt) { return step_error(wave, dt); });
  return std::min(longest, step);
}

/// It may be a wave equation that does not say so.
double StencilSurvey::step_for_others(const Pulse& pulse, double longest) const {
  if (!pulse.oscillates()) return longest;
  const double duration = *file_.time.duration;
  const Wave wave{pulse.spectrum(duration, 0), {}, duration};
  const double of_wave =
      shrink_until(longest, chosen_error, [&](double dt) { return step_error(wave, dt); });
  const StimulusSpec& spec = *pulse.first;
  return std::min(std::max(of_wave, longest / 16), spec.frequency
                                                       ? 1 / (steps_in_period * *spec.frequency)
                                                       : *spec.wavelet_interval);
}

double StencilSurvey::accurate_step(double stable_step) const {
  const double longest =
      speeds_.empty() ? std::min(share_of_stable * stable_step, *file_.time.duration / fewest_steps)
                      : stable_step;
  double step = longest;
  for (const Pulse& pulse : pulses_.all()) {
    if (pulse.first->wavelet && !pulse.first->wavelet_interval) {
      bad_input(
          "{}: a wavelet has a value for each step, but the job leaves dt open; give the ms "
          "between its values as wavelet_interval, or give time.dt",
          pulse.first->key);
    }
    step = std::min(
        step, speeds_.empty() ? step_for_others(pulse, longest) : step_for_waves(pulse, longest));
  }
  return step;
}

std::optional<Wave> StencilSurvey::wave_along(const Way& way, double time) const {
  const double length = way.length();
  if (!(length > 0 && std::isfinite(length) && time > 0)) return std::nullopt;
  Wave wave{};
  if (speed_) wave.speeds = speed_->along(way, time);
  if (wave.speeds.empty()) wave.speeds = speeds_;
  for (int axis = 0; axis < 3; ++axis) wave.direction[axis] = way.extent(axis) / length;
  wave.time = std::min(length * wave.speeds.slowness(), time);
  return wave;
}

/// The leading term of the phase that it loses, for a stencil whose order is twice its radius.
double StencilSurvey::coarseness(const Wave& wave) const {
  const auto lag = [&](double speed) {
    double sum = 0;
    for (int axis = 0; axis < 3; ++axis) {
      const double crossing = wave.direction[axis] * problem_.grid.spacing[axis] / speed;
      double term = wave.direction[axis] * wave.direction[axis];
      for (int i = 0; i < info_.radius; ++i) term *= crossing * crossing;
      sum += term;
    }
    return sum;
  };
  return wave.time / wave.speeds.slowness() * wave.speeds.along_path(lag);
}

std::vector<Wave> StencilSurvey::arrivals(const Pulse& pulse) const {
  const double duration = problem_.dt * problem_.steps;
  const auto waves_along = [&](std::span<const Way> ways) {
    std::vector<Wave> waves;
    for (const Way& way : ways) {
      if (auto wave = wave_along(way, duration - pulse.start)) waves.push_back(std::move(*wave));
    }
    return waves;
  };
  std::vector<Wave> waves = waves_along(pulse.longest);
  if (const std::vector<Wave> others = waves_along(pulse.others); !others.empty()) {
    waves.push_back(std::ranges::max(others, {}, [&](const Wave& w) { return coarseness(w); }));
    waves.push_back(std::ranges::max(others, {}, &Wave::time));
  }
  const Spectrum spectrum = pulse.spectrum(duration, problem_.dt);
  for (Wave& wave : waves) {
    wave.spectrum = radiated(spectrum, problem_.grid, pulse.half_width, wave.speeds.slowness());
  }
  return waves;
}

void StencilSurvey::doubt_grid(const std::string& key, const Wave& wave, Notes& notes) const {
  const double error = grid_error_of(wave);
  if (!(error > advised_error)) return;
  const std::string finding =
      "the grid is coarse for the wavelength: " + describe_error(key, wave, error);
  if (error <= doubted_error) return notes.push_back(finding);
  const double scale =
      shrink_until(1, advised_error, [&](double s) { return grid_error_of(wave, s); });
  double coarsest = 0;
  for (int axis = 0; axis < 3; ++axis) {
    if (wave.direction[axis] > 0) coarsest = std::max(coarsest, problem_.grid.spacing[axis]);
  }
  notes.push_back(raise_doubt(
      file_.accepted,
      {"coarse-grid", finding,
       fmt::format("Use a spacing of {:.2g} mm, or a smoother source", scale * coarsest)}));
}

void StencilSurvey::doubt_step(const std::string& key, const Wave& wave, Notes& notes) const {
  const double error = step_error(wave, problem_.dt);
  if (!(error > advised_error)) return;
  const std::string finding = fmt::format("time.dt = {} ms is long for the wave's period: {}",
                                          problem_.dt, describe_error(key, wave, error));
  if (error <= doubted_error) return notes.push_back(finding);
  const double needed =
      shrink_until(problem_.dt, advised_error, [&](double dt) { return step_error(wave, dt); });
  notes.push_back(raise_doubt(
      file_.accepted, {"coarse-step", finding,
                       fmt::format("Use a dt of {:.2g} ms, or give time.duration alone", needed)}));
}

void StencilSurvey::doubt_waves(Notes& notes) {
  pulses_.find_ways(problem_.beats, speed_ ? &*speed_ : nullptr);
  struct Worst {
    double error = 0;
    const Pulse* pulse = nullptr;
    Wave wave;
  };
  Worst by_grid;
  Worst by_step;
  for (const Pulse& pulse : pulses_.all()) {
    for (const Wave& wave : arrivals(pulse)) {
      if (const double e = grid_error_of(wave); e > by_grid.error) by_grid = {e, &pulse, wave};
      if (const double e = step_error(wave, problem_.dt); e > by_step.error)
        by_step = {e, &pulse, wave};
    }
  }
  if (by_grid.pulse != nullptr) doubt_grid(by_grid.pulse->first->key, by_grid.wave, notes);
  if (by_step.pulse != nullptr) doubt_step(by_step.pulse->first->key, by_step.wave, notes);
}

void StencilSurvey::doubt_sampling(Notes& notes) const {
  for (const Pulse& pulse : pulses_.all()) {
    const StimulusSpec& spec = *pulse.first;
    if (!spec.frequency && spec.wavelet_interval.value_or(INFINITY) >= problem_.dt) continue;
    const double lost =
        undersampled(pulse.spectrum(problem_.dt * problem_.steps, problem_.dt), problem_.dt);
    if (!(lost > doubted_error)) continue;
    return notes.push_back(raise_doubt(
        file_.accepted,
        {"coarse-step",
         fmt::format("with time.dt = {} ms, {:.0f}% of {} has fewer than four steps in a period",
                     problem_.dt, 100 * lost, spec.key),
         "Give time.duration alone"}));
  }
}

void StencilSurvey::doubt_walls(Notes& notes) const {
  if (walls_.cells == 0) return;
  notes.push_back(raise_doubt(
      file_.accepted,
      {"thin-tissue",
       fmt::format(
           "the stencil reaches {} cells, and so through a thin wall of the mask at {} cells; "
           "after {} it is {} thick",
           info_.radius, walls_.cells, describe(problem_.grid, walls_.first), walls_.thickness),
       fmt::format("Make each wall at least {} cells thick, or use a finer grid", info_.radius)}));
}

/// A run of a few steps is a trial, in which no wave is expected.
void StencilSurvey::doubt_sources(Notes& notes) const {
  constexpr int trial = 50;
  const double duration = problem_.dt * problem_.steps;
  const auto is_idle = [&](const StimulusSpec& spec) {
    return spec.start >= duration ||
           (spec.frequency && (duration - spec.start) * *spec.frequency < 0.05);
  };
  for (const BeatSpec& beat : file_.beats) {
    if (problem_.steps < trial || beat.stimuli.empty()) continue;
    if (!std::ranges::all_of(beat.stimuli, is_idle)) continue;
    return notes.push_back(raise_doubt(
        file_.accepted,
        {"units",
         fmt::format("the run ends after {:.3g} ms, before any source of {} has sent out a wave",
                     duration, beat.key),
         "Give times in ms, and frequencies in kHz"}));
  }
}

void StencilSurvey::doubt(Notes& notes) {
  doubt_walls(notes);
  if (!speeds_.empty()) {
    doubt_sources(notes);
    doubt_waves(notes);
  }
  doubt_sampling(notes);
}

}  // namespace adhex::setup
