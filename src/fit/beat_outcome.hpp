// What a result says of one beat.
#pragma once

#include <cstdint>
#include <optional>

#include "fit/screen.hpp"
#include "model/problem.hpp"

namespace adhex {

/// How far a beat's fronts came. See BeatOutcome.
struct Capture {
  std::uint64_t unactivated = 0;
  std::uint64_t late = 0;
  ADHEX_FIELDS(unactivated, late)
  bool operator==(const Capture&) const = default;
};

/// Its members are as those of a BeatOutcome for activation times.
struct RepolarisationOutcome {
  std::uint64_t unrepolarised = 0;
  std::optional<double> rms;  ///< Set if times or durations were recorded.
  std::optional<double> held_out_rms;
  double unreached = 0;
  std::optional<fit::Findings> findings;
  double usual = 0;  ///< ms. The RMS of the simulated times or durations, where they were recorded.
  ADHEX_FIELDS(unrepolarised, rms, held_out_rms, unreached, findings, usual)
  bool operator==(const RepolarisationOutcome&) const = default;
};

struct BeatOutcome {
  double misfit = 0;
  double offset = 0;
  double rms = 0;
  std::optional<double> held_out_rms;
  std::uint64_t unactivated = 0;
  std::uint64_t late = 0;  ///< Cells that crossed the threshold in the last 5% of the steps.
  std::optional<double> trace_rms;  ///< Relative. Set if traces were recorded.
  std::optional<double> held_out_trace_rms;
  double gain = 1;                        ///< The recorded traces over the simulated ones.
  double unreached = 0;                   ///< The share of the observations that no front reached.
  std::optional<fit::Findings> findings;  ///< In a fit.
  double computed_share = 1;  ///< Of the forward pass's cell-steps, those that were awake.
  bool ran_densely = false;   ///< Whether it was run again with every tile awake.
  /// With the first guess. Set in a fit whose residuals do not look like noise.
  std::optional<Capture> at_guess;
  std::optional<double> signal_rms;  ///< These three are as those of the traces.
  std::optional<double> held_out_signal_rms;
  double signal_gain = 1;
  std::optional<RepolarisationOutcome> repolarisation;
  double signal_offset = 0;  ///< As model::Term::offset.
  model::Filter signal_filter;
  std::optional<double> chest_gain;  ///< Set if its chest leads have a further gain.
  ADHEX_FIELDS(misfit, offset, rms, held_out_rms, unactivated, late, trace_rms, held_out_trace_rms,
               gain, unreached, findings, computed_share, ran_densely, at_guess, signal_rms,
               held_out_signal_rms, signal_gain, repolarisation, signal_offset, signal_filter,
               chest_gain)
};

}  // namespace adhex
