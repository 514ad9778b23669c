// All that a fit was fitted to, as one list. A rule on trust or noise walks it, so that it holds
// for every kind of recording.
#pragma once

#include <span>
#include <vector>

#include "fit/beat_state.hpp"
#include "fit/trust.hpp"

namespace adhex::fit {

/// One beat's recording of one kind.
struct Recording {
  int beat = 0;
  model::Output kind = model::Output::times;
  double points = 0;  ///< Of equal weight; or its receivers, or its leads.
  double noise = 0;   ///< ms: how exactly each of those is timed.
  double weight = 0;  ///< As in its model::LossSums.
  bool is_noise_given = false;

  bool is_waveform() const {
    return kind == model::Output::traces || kind == model::Output::signals;
  }
  /// Whether it tells where a change of that phase lies. Neighbours repolarise together, so their
  /// times place no delay of the front.
  bool shows(Phase phase) const {
    return is_waveform() || (kind == model::Output::times) == (phase == Phase::front);
  }
};

/// In the beats' order.
std::vector<Recording> recordings_of(const model::Problem& problem, const Settings& settings,
                                     std::span<const BeatState> beats);

/// That through which these recordings show a heart's field.
Phase phase_of(const Unknown& unknown, std::span<const Recording> recordings);

}  // namespace adhex::fit
