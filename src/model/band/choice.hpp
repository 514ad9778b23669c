// Chooses the narrowest band that a job can bear.
//
// A cell model declares a band that is wide enough even where a front stalls. The usual one keeps
// the dense run's very bits instead, if the model and the tolerance allow: see equal_bits.hpp.
// What a narrower band cuts off changes the front's speed by a small share, its drift, which
// follows from the band's edges by known laws. A beat whose residuals are large can bear some.
#pragma once

#include "model/band/bound.hpp"
#include "model/band/width.hpp"

namespace adhex::model {

/// For a problem that sleeps, whose results must keep its tolerance.
BandWidth width_for(const Problem& problem, const TissueSizes& tissue);

/// For a gradient in that band, if its reverse pass may leave out more.
std::optional<Core> core_for(const Problem& problem, const TissueSizes& tissue,
                             const BandWidth& width);

/// Its BandWidth::horizon, if the run is long enough to need one and may have it.
std::optional<double> horizon_of(const Problem& problem);

/// For a fit's trial steps. By a measured margin their loss is within this tolerance, as
/// dense_bound() widens it.
BandWidth width_for_trials(const Problem& problem, double tolerance);

/// The steps at which a beat that has not got the far edges yet is asked whether it can bear them.
/// They are the same for all beats, so that it does not matter which run side by side.
std::vector<int> looks_at_residuals(const Problem& problem, const BandWidth& width);

/// Whether a beat that has come to such a step can bear the far edges. `sums` are the
/// Arrivals' so far, and `amplification` is the rule's.
bool is_far_from_a_fit(const Problem& problem, const Beat& beat, std::span<const ExactSum> sums,
                       double amplification);

}  // namespace adhex::model
