#include "halo/weights_fit.hpp"

#include <algorithm>

#include "halo/fours.hpp"

namespace adhex::halo {
namespace {

/// Factors on the sum of the squared misses, in which 4 is one bit for each value. A weight must
/// pay for its bytes, and for fitting the sample better than the rest. A round that is kept must
/// pay for its way through memory at both ends.
constexpr double price_of_round = 16;
double price_of_weight(std::size_t count) {
  const double root = 1 + 16 / static_cast<double>(count);  // To the fourth, about 40 bits in all.
  return 1.5 * (root * root) * (root * root);
}

double dot_of(const Sample& left, const Sample& right) {
  Four products[4];
#pragma GCC unroll 4
  for (std::size_t i = 0; i < 4; ++i) {
    Four other;
    load_four(products[i], &left[4 * i]);
    load_four(other, &right[4 * i]);
    products[i] *= other;
  }
  Four sum = (products[0] + products[1]) + (products[2] + products[3]);
  sum += __builtin_shufflevector(sum, sum, 2, 3, 0, 1);
  return sum[0] + sum[1];
}

void subtract_times(Sample& from, double factor, const Sample& other) {
#pragma GCC unroll 4
  for (std::size_t i = 0; i < group_size; i += 4) {
    Four kept;
    Four taken;
    load_four(kept, &from[i]);
    load_four(taken, &other[i]);
    store_four(&from[i], kept - factor * taken);
  }
}

/// Keeps as many of their bits as the guess gains, which is by this factor on the squares, and 5.
void shorten_weights(WeightsFit& fit, double gain) {
  constexpr int other_bits = 12 + 5;
  const int gained = (static_cast<int>(std::bit_cast<std::uint64_t>(gain) >> 52) - 1023) / 2;
  fit.weight_bytes = std::clamp((other_bits + gained + 7) / 8, 2, 8);
  const std::uint64_t last = 1ULL << (64 - 8 * fit.weight_bytes);
  for (double& weight : fit.weights)
    weight = std::bit_cast<double>((std::bit_cast<std::uint64_t>(weight) + last / 2) & -last);
}

}  // namespace

// Modified Gram-Schmidt, since the rounds are nearly parallel. Each step gives the next order's
// fit.
WeightsFit fit_weights(std::span<Sample> samples, int kept, double step, std::size_t count) {
  return with_fours([=, of_weight = price_of_weight(count)](auto /*fours*/) {
    Sample& miss = samples[0];
    const std::span<Sample> basis = samples.subspan(1);
    const double noise = 4 * step * step;
    const double unguessed = dot_of(miss, miss) + noise;
    WeightsFit fit;
    double missed = unguessed;
    std::array least{unguessed, unguessed};  // For the order, and for the rounds to keep.
    std::array prices{1.0, 1.0};
    std::array<double, most_order> weights{1};
    double in_rounds[most_order][most_order]{};  // What each of the basis is made of.
    // Fitting the change finds a steady decay to the last bit.
    if (!basis.empty()) subtract_times(miss, 1, basis[0]);
    for (int j = 0; j < std::ssize(basis); ++j) {
      const double square = dot_of(basis[j], basis[j]);
      if (!(square > 0x1p-12 * noise)) break;
      in_rounds[j][j] = 1;
      const auto project = [&, inverse = 1 / square](Sample& sample, double* parts, double sign) {
        const double share = dot_of(sample, basis[j]) * inverse;
        subtract_times(sample, share, basis[j]);
        for (int back = 0; back <= j; ++back) parts[back] += sign * share * in_rounds[j][back];
      };
      project(miss, weights.data(), 1);
      for (int i = j + 1; i < std::ssize(basis); ++i) project(basis[i], in_rounds[i], -1);
      const double left = dot_of(miss, miss) + noise;
      if (const double cost = left * (prices[0] *= of_weight); j < kept && cost < least[0]) {
        least[0] = cost;
        missed = left;
        fit.order = j + 1;
        fit.weights = weights;
      }
      if (const double cost = left * (prices[1] *= price_of_round); cost < least[1]) {
        least[1] = cost;
        fit.rounds_to_keep = j + 1;
      }
    }
    shorten_weights(fit, unguessed / missed);
    return fit;
  });
}

}  // namespace adhex::halo
