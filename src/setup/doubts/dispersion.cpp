#include "setup/doubts/dispersion.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numbers>

namespace adhex::setup {
namespace {

using std::numbers::pi;

/// The root of the mean of loss(omega) over the energy.
double root_mean(const Spectrum& spectrum, const auto& loss) {
  double lost = 0;
  double all = 0;
  for (const auto& [omega, energy] : spectrum) {
    lost += energy * loss(omega);
    all += energy;
  }
  return all > 0 ? std::sqrt(lost / all) : 0;
}

/// |exp(i phase) - 1|^2 for a small phase, and its mean for large ones.
double loss_of(double phase) { return 2 - 4 / (2 + phase * phase); }

/// The wavenumber that the stencil takes a wave's for. A wave too short for the cells stands still.
double felt_wavenumber(double k, const Point& direction, const Grid& grid,
                       const std::vector<model::Tap>& taps) {
  Point turn{};
  for (int axis = 0; axis < 3; ++axis) {
    turn[axis] = k * direction[axis] * grid.spacing[axis];
    if (!(std::abs(turn[axis]) <= pi)) return 0;
  }
  double square = 0;
  for (const auto& [offset, weight] : taps) {
    const double angle = turn[0] * offset[0] + turn[1] * offset[1] + turn[2] * offset[2];
    const double half_sine = cosine(angle / 2 - pi / 2);
    square += 2 * weight * half_sine * half_sine;
  }
  return std::sqrt(std::max(square, 0.0));
}

}  // namespace

void Speeds::add(double speed, std::uint64_t cells) {
  if (!(speed > 0 && std::isfinite(speed))) return;
  Bin& bin = bins_[std::bit_cast<std::uint64_t>(speed) >> 47];
  bin = {std::min(bin.speed, speed), bin.cells + cells};
}

void Speeds::add(const Speeds& other) {
  for (const auto& [key, bin] : other.bins_) add(bin.speed, bin.cells);
}

double Speeds::along_path(const std::function<double(double)>& of) const {
  double sum = 0;
  double cells = 0;
  for (const auto& [key, bin] : bins_) {
    sum += static_cast<double>(bin.cells) * of(bin.speed) / bin.speed;
    cells += static_cast<double>(bin.cells);
  }
  return sum / cells;
}

Spectrum radiated(Spectrum spectrum, const Grid& grid, double half_width, double slowness) {
  for (auto& [omega, energy] : spectrum) {
    for (int axis = 0; axis < 3; ++axis) energy /= grid.thin(axis) ? omega : 1;
    const double phase = omega * slowness * half_width;
    energy /= 1 + phase * phase / 3;
  }
  return spectrum;
}

double step_error(const Wave& wave, double dt) {
  return root_mean(wave.spectrum, [&](double omega) {
    return loss_of(wave.time * omega * (omega * dt) * (omega * dt) / 24);
  });
}

double grid_error(const Wave& wave, const Grid& grid, const std::vector<model::Tap>& taps,
                  double scale) {
  const double distance = wave.time / wave.speeds.slowness();
  return root_mean(wave.spectrum, [&](double omega) {
    const auto lag = [&](double speed) {
      const double k = felt_wavenumber(scale * omega / speed, wave.direction, grid, taps) / scale;
      return omega - speed * k;
    };
    return loss_of(distance * wave.speeds.along_path(lag));
  });
}

double undersampled(const Spectrum& spectrum, double dt) {
  return root_mean(spectrum, [&](double omega) { return omega * dt > pi / 2 ? 1.0 : 0.0; });
}

double shrink_until(double from, double allowed, const std::function<double(double)>& error) {
  double value = from;
  for (int i = 0; i < 400 && error(value) > allowed; ++i) value *= 0.95;
  return value;
}

}  // namespace adhex::setup
