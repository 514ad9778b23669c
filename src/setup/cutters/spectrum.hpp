// How a source's energy is spread over frequencies. Its bits are the same on every processor, since
// a job's step is chosen from it.
#pragma once

#include <vector>

#include "grid/cells.hpp"
#include "setup/formats.hpp"

namespace adhex::setup {

struct SpectralLine {
  double omega;  ///< 1/ms, above 0.
  double energy;
};
using Spectrum = std::vector<SpectralLine>;

/// Of values at this interval in a run of `duration`, gathered into at most 12 lines an octave.
Spectrum spectrum_of(const Values& values, double interval, double duration);

double cosine(double angle);

}  // namespace adhex::setup
