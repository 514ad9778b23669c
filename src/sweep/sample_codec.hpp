// Lossless coding of samples. Each member is sent as its difference from the sample before: steps
// and cells rise slowly, and at a crossing the two values are both near the threshold.
#pragma once

#include <span>
#include <vector>

#include "model/equation.hpp"

namespace adhex::sweep {

Bytes encode_samples(std::span<const model::Sample> samples);
/// Appends them. Throws halo::Unsound if `coded` is no such code.
void decode_samples(const Bytes& coded, std::vector<model::Sample>& samples);

}  // namespace adhex::sweep
