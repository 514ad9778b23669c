#include "setup/cutters/spectrum.hpp"

#include <algorithm>
#include <bit>
#include <complex>
#include <numbers>

#include "model/numbers/math.hpp"

namespace adhex::setup {
namespace {

using std::numbers::pi;

/// Stockham's radix-2 transform. The size is a power of two.
std::vector<std::complex<double>> fourier(std::vector<std::complex<double>> values) {
  std::vector<std::complex<double>> next(values.size());
  const std::size_t half = values.size() / 2;
  for (std::size_t stride = 1; stride <= half; stride *= 2) {
    for (std::size_t first = 0; first < half; first += stride) {
      const double angle = pi * static_cast<double>(first) / static_cast<double>(half);
      const std::complex turn(cosine(angle), cosine(angle + pi / 2));
      for (std::size_t i = first; i < first + stride; ++i) {
        next[first + i] = values[i] + values[i + half];
        next[first + i + stride] = (values[i] - values[i + half]) * turn;
      }
    }
    values.swap(next);
  }
  return values;
}

double energy_of(std::complex<double> amplitude) {
  return (amplitude * std::conj(amplitude)).real();
}

/// An octave at a time below the transform's first frequency. On a line or a sheet, most of a short
/// push is there.
Spectrum slow_lines(double at_zero, SpectralLine first, double duration) {
  Spectrum lines;
  for (double top = 0.5; top * first.omega > 2 * pi / duration && top > 1e-9; top /= 2) {
    const double middle = top / std::numbers::sqrt2;
    const double density = at_zero + (first.energy - at_zero) * middle * middle;
    lines.push_back({middle * first.omega, density * top / 2});
  }
  return lines;
}

}  // namespace

double cosine(double angle) { return Sleef_cinz_cosd1_u10purec(angle); }

Spectrum spectrum_of(const Values& values, double interval, double duration) {
  double peak = 0;
  for (const double value : values) peak = std::max(peak, std::abs(value));
  if (peak == 0) return {};
  std::vector<std::complex<double>> padded(
      std::bit_ceil(std::max<std::size_t>(2 * values.size(), 1024)));
  std::ranges::transform(values, padded.begin(), [&](double value) { return value / peak; });
  const auto amplitudes = fourier(std::move(padded));
  const double lowest = 2 * pi / (interval * static_cast<double>(amplitudes.size()));
  Spectrum lines =
      slow_lines(energy_of(amplitudes[0]), {lowest, energy_of(amplitudes[1])}, duration);
  for (std::size_t i = 1; i <= amplitudes.size() / 2;) {
    double energy = 0;
    double moment = 0;
    for (const std::size_t end = std::min(i + i / 17, amplitudes.size() / 2); i <= end; ++i) {
      const double part = energy_of(amplitudes[i]);
      energy += part;
      moment += part * static_cast<double>(i);
    }
    if (energy > 0) lines.push_back({lowest * moment / energy, energy});
  }
  return lines;
}

}  // namespace adhex::setup
