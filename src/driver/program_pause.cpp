// The pause between a gradient's two passes. See protocol/pause.hpp.
#include "driver/measures.hpp"
#include "driver/program.hpp"

namespace adhex::driver {

/// Hands out what a forward job would give, and measures the beat again with the true cotangent.
Routine Program::pause(sweep::Totals& measured) {
  const model::Beat& beat = problem_.beats.front();
  const sweep::Names outputs = readout_names(1);
  Ops showing{saves_.show(outputs), sweep::Seal{outputs}};
  sweep::Totals sealed;
  co_await stage(std::move(showing), sealed, problem_.rounds());

  AwaitCotangents need;
  Outcome& shown = need.shown;
  shown.beats.push_back(saves::beat_state(beat, sums_of(measured, 0), 0).outcome);
  shown.loss = shown.misfit = shown.beats.front().misfit;
  shown.digest = digest_of(sealed, shown);
  for (const std::string& name : outputs) shown.outputs.push_back({name, name});
  co_await port_.ask(&need);

  Ops seeding{sweep::Replace{std::move(need.cotangents)},
              sweep::Measure{given_offset(beat), beat.gain}};
  co_await stage(std::move(seeding), measured, problem_.rounds());
}

}  // namespace adhex::driver
