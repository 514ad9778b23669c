// Whether a recorder has filtered a beat's signals.
//
// A simulated signal has sharp corners where a front starts or meets a wall. If the recording lacks
// them, a fit rounds them off with slow tissue, and leaves a small residual. But it can't remove
// them. So the rival explanation is tried on the fitted signals: each of a ladder of low-pass
// filters. They are flat below their cutoff, where the fit has already matched the recording.
#pragma once

#include <optional>

#include "base/exact_sum.hpp"
#include "fit/field_op.hpp"

namespace adhex::fit {

class Registers;

/// The TryFilters::widths for samples that are so many ms apart.
Values filter_widths(double interval);

std::vector<ExactSum> try_filters(const TryFilters& op, const Registers& registers);

/// A filter that explains a recording clearly better, and that is low enough to bend a field.
struct LowPass {
  double cutoff = 0;  ///< Hz
  double saved = 0;   ///< The share of the signals' misfit.
};

/// `sums` are those of the op, whose samples are `interval` ms apart.
std::optional<LowPass> low_pass_of(const TryFilters& op, const Values& sums, double interval);

}  // namespace adhex::fit
