// Chooses the narrowest band that a job can bear.
//
// What the band cuts off changes the front's speed by a small share, its drift. A cell model
// declares a band that is wide enough even where a front stalls. But in whole, even tissue the
// front is steady, and its drift follows from the band's edges by known laws. Those are then set
// for a drift that is lost in the rounding, or for a larger one if the residuals are large too.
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

/// Whether a beat that has come to its BandWidth::far_step can bear the far edges. `sums` are the
/// Arrivals' so far.
bool is_far_from_a_fit(const Problem& problem, const Beat& beat, std::span<const ExactSum> sums);

}  // namespace adhex::model
