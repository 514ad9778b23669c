// The course in time of a stencil model's source.
#pragma once

#include "formats/job_file.hpp"
#include "grid/cells.hpp"
#include "setup/formats.hpp"

namespace adhex::setup {

/// The values of a stimulus's `wavelet`. All are finite.
Values read_wavelet(const StimulusSpec& spec, const ArrayPtr& wavelet);

/// Gives a stimulus with a frequency or a `wavelet` its factors, and the steps at which it is on.
void shape_in_time(const StimulusSpec& spec, const ArrayPtr& wavelet, const model::Problem& problem,
                   model::Stimulus& stimulus);

}  // namespace adhex::setup
