// Chooses how a part's values are guessed from their earlier ones: by least squares, on a sample of
// sixteen. Only the sender does this. It notes the weights, so no bit of a result depends on them.
#pragma once

#include <array>
#include <span>

#include "halo/bit_packing.hpp"

namespace adhex::halo {

/// The most rounds that a guess looks back.
inline constexpr int most_order = 5;

using Sample = std::array<double, group_size>;

struct WeightsFit {
  int order = 0;
  std::array<double, most_order> weights{};  ///< The last round's first.
  int weight_bytes = 0;                      ///< All lower bytes of the weights are 0.
  int rounds_to_keep = 1;
};

/// `samples` are this round's, and then the earlier ones', and are used up. Only `kept` of those
/// rounds can serve a guess now; one more tells whether to keep more. `step` is the lattice's, and
/// `count` the part's.
WeightsFit fit_weights(std::span<Sample> samples, int kept, double step, std::size_t count);

}  // namespace adhex::halo
