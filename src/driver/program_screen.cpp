// Between a fit's forward and reverse passes: which recorded points count. See fit/screen.hpp.
//
// The points that an evaluation sets aside depend on its own residuals alone, so a block that
// repeats it finds the same. A trial is also measured without those of the last accepted iteration,
// since only then can their misfits be compared.
#include <algorithm>
#include <cmath>

#include "driver/measures.hpp"
#include "driver/program.hpp"
#include "fit/site_fronts.hpp"

namespace adhex::driver {
namespace {

/// ms. Residuals that were all further off than this have lost the digits of their spread.
constexpr double far_shift = 1000;

/// `sums` were taken with an offset that may not be the best one for the points that they count.
double least_misfit(const model::Beat& beat, std::span<const ExactSum> sums) {
  const BeatState state = saves::beat_state(beat, sums, 0);
  if (!beat.fit_offset || state.weight == 0) return state.outcome.misfit;
  const double mean = sums[model::sum_residual].value() / state.weight;
  return state.outcome.misfit - mean * mean / 2;
}

}  // namespace

// A wildly wrong annotation drags the offset along until it is set aside.
Routine Program::screen(const Batch& batch, int tick, sweep::Totals& measured,
                        std::vector<Screened>& screened) {
  double largest_shift = 0;
  co_await screen_once(batch, tick, measured, screened, largest_shift);
  if (largest_shift > far_shift)
    co_await screen_once(batch, tick, measured, screened, largest_shift);
}

Routine Program::screen_once(const Batch& batch, int tick, sweep::Totals& measured,
                             std::vector<Screened>& screened, double& largest_shift) {
  const auto beat_of = [&](int team) { return batch.first + batch.follows(team); };
  state_.set_aside.resize(problem_.beats.size());
  Values offsets;
  TeamOps ops;
  for (int team = 0; team < plan_.teams(); ++team) {
    const model::Beat& beat = problem_.beats[beat_of(team)];
    const double offset = offsets.emplace_back(final_offset(beat, sums_of(measured, team)));
    const double gain = final_gain(beat, sums_of(measured, team));
    ops.push_back({sweep::SetAside{state_.set_aside[beat_of(team)]}, sweep::Measure{offset, gain},
                   sweep::Screen{offset, gain}});
  }
  sweep::Totals before;
  co_await stage(std::move(ops), before, tick);

  before.screenings.resize(plan_.teams());
  ops.clear();
  for (int team = 0; team < plan_.teams(); ++team) {
    const model::Beat& beat = problem_.beats[beat_of(team)];
    fit::Screening& screening = before.screenings[team];
    screening.screen_gathered(fit::sets_aside(beat));
    ops.push_back(
        {sweep::SetAside{screening.set_aside()}, sweep::Measure{given_offset(beat), beat.gain}});
  }
  sweep::Totals after;
  co_await stage(std::move(ops), after, tick);
  measured.sums = std::move(after.sums);

  for (int team = 0; team < batch.beats; ++team) {
    const model::Beat& beat = problem_.beats[beat_of(team)];
    const double shift = final_offset(beat, sums_of(measured, team)) - offsets[team];
    largest_shift = std::max(largest_shift, std::abs(shift));
    screened[team].misfit_as_before.reset();
    screened[team].sites = fit::site_fronts(problem_, beat_of(team), before.maxima);
    const fit::Findings& found =
        screened[team].findings.emplace(before.screenings[team].findings(shift));
    if (found.set_aside == state_.set_aside[beat_of(team)]) continue;
    screened[team].misfit_as_before = least_misfit(beat, sums_of(before, team));
  }
}

void Program::accept_screening() {
  for (std::size_t beat = 0; beat < beats_.size(); ++beat) {
    const std::optional<fit::Findings>& found = beats_[beat].outcome.findings;
    if (found) state_.set_aside[beat] = found->set_aside;
  }
}

}  // namespace adhex::driver
