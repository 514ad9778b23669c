// What is left of a beat once it has run.
#pragma once

#include <vector>

#include "fit/beat_outcome.hpp"
#include "fit/front.hpp"
#include "fit/unreached.hpp"
#include "model/band/arrivals.hpp"
#include "model/observables/sums.hpp"
#include "model/problem.hpp"

namespace adhex::fit {

/// A finished beat.
struct BeatState {
  BeatOutcome outcome;
  double weight = 0;
  double held_out_weight = 0;
  double unreached_weight = 0;
  std::optional<double> misfit_as_before;  ///< As in Evaluated.
  double trace_weight = 0;                 ///< The sum of the recorded traces' squares.
  model::Passage passage;                  ///< Of a beat that slept, if its gradient is handed out.
  std::vector<Front> sites;                ///< In a fit's search. See fit/site_fronts.hpp.
  double signal_weight = 0;                ///< As trace_weight, after smoothing.
  double repolarisation_weight = 0;        ///< As `weight`.
  Values terms;  ///< Unused. It keeps the places of the fields that are stored after it.
  UnreachedPart of_unreached;
  OffsetGap offset_gap;
  ADHEX_FIELDS(outcome, weight, held_out_weight, unreached_weight, misfit_as_before, trace_weight,
               passage, sites, signal_weight, repolarisation_weight, terms, of_unreached,
               offset_gap)
  std::uint32_t unwritten_fields() const {
    if (of_unreached.misfit != 0 || offset_gap != OffsetGap()) return 0;
    if (!terms.empty()) return 2;
    if (repolarisation_weight != 0) return 3;
    return signal_weight != 0 ? 4 : sites.empty() ? 6 : 5;
  }
};

/// For this offset, from the sums of any Measure.
OffsetGap offset_gap(const model::Beat& beat, const model::BeatSums& sums, double offset);

/// From the sums of a Measure with this alignment.
BeatState beat_state(const model::Beat& beat, const model::BeatSums& sums,
                     const model::Alignment& alignment);

/// Of all its recordings, as in fit/set_aside.hpp.
std::vector<std::uint64_t> points_set_aside(const BeatState& beat);

}  // namespace adhex::fit
