#include "kriging/delays.hpp"

#include <sleef.h>

#include <algorithm>
#include <cmath>
#include <numbers>

#include "base/hash.hpp"
#include "fit/fibre.hpp"
#include "model/numbers/math.hpp"

namespace adhex::kriging {
namespace {

constexpr double most_contrast = 1000;

double contrast(double fitted, double guess) {
  const double ratio = fitted / guess;
  return std::isnan(ratio) ? 1 : std::clamp(ratio, 1 / most_contrast, most_contrast);
}

double towards(const Node::Tissue& tissue, const Point& normal) {
  const double cosine = fit::dot(tissue.fibre, normal);
  return tissue.across + (tissue.along - tissue.across) * cosine * cosine;
}

/// Nearly so: the sum of four uniform numbers.
double seeded_normal(std::uint64_t seed, std::uint64_t place) {
  double sum = 0;
  for (int i = 0; i < 4; ++i) sum += seeded_uniform(seed, 4 * place + i);
  return sum * std::sqrt(0.75);
}

/// From the spectrum of Matern's covariance of order 3/2.
Point wave_vector(std::uint64_t wave, double length) {
  double square = 0;
  Point vector;
  for (int axis = 0; axis < 3; ++axis) {
    vector[axis] = seeded_normal(wave, axis);
    square += seeded_normal(wave, 3 + axis) * seeded_normal(wave, 3 + axis) / 3;
  }
  for (double& part : vector) part /= length * std::sqrt(square);
  return vector;
}

}  // namespace

Vector delays_without_detail(const Lattice& lattice) {
  double along = 0;
  double across = 0;
  for (int i = 0; i < lattice.size(); ++i) {
    along += model::log(contrast(lattice[i].fitted.along, lattice[i].guess.along));
    across += model::log(contrast(lattice[i].fitted.across, lattice[i].guess.across));
  }
  along = model::exp(along / lattice.size());
  across = model::exp(across / lattice.size());
  Vector delays(lattice.size());
  for (int i = 0; i < lattice.size(); ++i) {
    const Node::Tissue& guess = lattice[i].guess;
    const Node::Tissue plain{along * guess.along, across * guess.across, guess.fibre};
    const Point normal = lattice.normal(i);
    delays[i] = std::sqrt(contrast(towards(lattice[i].fitted, normal), towards(plain, normal))) - 1;
  }
  lattice.carry(delays.data(), 1);
  return delays;
}

NodeTable random_delays(const Lattice& lattice, std::span<const double> lengths, int count) {
  std::vector<Point> waves;
  for (const double length : lengths) {
    for (int i = 0; i < count / 2; ++i) waves.push_back(wave_vector(waves.size(), length));
  }
  NodeTable delays(lattice.size(), uniform_delays + 2 * std::ssize(waves));
  const double height = std::sqrt(2.0 / std::max(count, 1));
  for (int i = 0; i < lattice.size(); ++i) {
    double* next = &delays(i, 0);
    const Point normal = lattice.normal(i);
    for (int a = 0; a < 3; ++a) {
      for (int b = a; b < 3; ++b)
        *next++ = normal[a] * normal[b] * (a == b ? 1 : std::numbers::sqrt2);
    }
    const Point place = lattice.position(i);
    for (const Point& wave : waves) {
      const Sleef_double_2 both = Sleef_cinz_sincosd1_u35purec(fit::dot(wave, place));
      *next++ = height * both.x;
      *next++ = height * both.y;
    }
  }
  lattice.carry(delays.data(), static_cast<int>(delays.cols()));
  return delays;
}

}  // namespace adhex::kriging
