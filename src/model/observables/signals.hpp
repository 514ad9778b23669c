// ECGs and electrograms: see model/leads.hpp.
//
// A block's samples are its cells' share of each electrode's sum, which is -z' K v with the z of
// model/lead_field.hpp and the K of model/diffusion.hpp. Sample::after has what rounding took from
// Sample::before, so a total is rounded only once. The leads follow from the totals.
#pragma once

#include "model/lead_field.hpp"
#include "model/observables/observable.hpp"

namespace adhex::model {

std::vector<PointElectrode> point_electrodes(const Problem& problem);

/// From an electrode's sum to its potential.
double millivolts_per_unit(const Problem& problem, int electrode);

/// What rounding took from each of a block's shares of the sums.
Values rests_of_shares(const Problem& problem, const Beat& beat, const Cells& cells,
                       std::span<const Sample> samples);

/// The Sample::cell of the first electrode. Crossings and receivers come before it.
inline std::uint32_t first_electrode_sample(const Beat& beat, const Cells& cells) {
  return static_cast<std::uint32_t>(cells.owned().size() + beat.receivers.size());
}

}  // namespace adhex::model
