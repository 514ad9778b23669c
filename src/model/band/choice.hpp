// Chooses the narrowest band that a job can bear.
//
// A cell model declares a band that is wide enough even where a front stalls. The usual one keeps
// the dense run's very bits instead, if the model and the tolerance allow: see equal_bits.hpp.
#pragma once

#include "model/band/bound.hpp"
#include "model/band/width.hpp"

namespace adhex::model {

/// For a problem that sleeps, whose results must keep its tolerance.
BandWidth width_for(const Problem& problem, const TissueSizes& tissue);

/// Its BandWidth::horizon, if the run is long enough to need one and may have it.
std::optional<double> horizon_of(const Problem& problem);

/// For a fit's trial steps. By a measured margin their loss is within this tolerance, as
/// dense_bound() widens it.
BandWidth width_for_trials(const Problem& problem, double tolerance);

/// For a run whose times need only four digits. There is none unless the front's drift follows a
/// known law. See journal/fine-runs.md.
std::optional<BandWidth> narrowest_width(const Problem& problem);

}  // namespace adhex::model
