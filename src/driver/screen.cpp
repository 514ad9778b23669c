#include "driver/screen.hpp"

#include <algorithm>
#include <cmath>

#include "driver/measures.hpp"
#include "fit/set_aside.hpp"
#include "fit/site_fronts.hpp"
#include "saves/job_state.hpp"

namespace adhex::driver {
namespace {

/// ms. Residuals that were all further off than this have lost the digits of their spread.
constexpr double far_shift = 1000;

/// `sums` were taken with an offset that may not be the best one for the points that they count.
double least_misfit(const model::Beat& beat, const BeatSums& sums) {
  const saves::BeatState state = fit::beat_state(beat, sums, {});
  const auto [first, second] = offset_slopes(beat, sums);
  if (!beat.fit_offset || second == 0) return state.outcome.misfit;
  return state.outcome.misfit - first * first / second / 2;
}

}  // namespace

// A wildly wrong annotation drags the offset along until it is set aside.
Routine Screener::run(sweep::Totals& measured, std::vector<Screened>& screened) const {
  const auto best_of = [&](int team) {
    const model::Beat& beat = problem.beats[batch.first + batch.follows(team)];
    return final_alignment(beat, sums_of(measured, team), leeway);
  };
  std::vector<model::Alignment> alignments;
  for (int team = 0; team < stages.teams(); ++team) alignments.push_back(best_of(team));
  co_await run_once(measured, screened, alignments);
  // The other beats keep their alignments, so their bits don't depend on which beats run together.
  bool has_moved = false;
  for (int team = 0; team < batch.beats; ++team) {
    const double offset = final_offset(problem.beats[batch.first + team], sums_of(measured, team));
    if (!(std::abs(offset - alignments[team].offset) > far_shift)) continue;
    alignments[team] = best_of(team);
    has_moved = true;
  }
  if (has_moved) co_await run_once(measured, screened, alignments);
}

Routine Screener::seek_company(std::vector<model::Alignment> alignments,
                               sweep::Totals& found) const {
  found.screenings.resize(stages.teams());
  found.repolarisation_screenings.resize(stages.teams());
  for (std::vector<model::ByOutput<fit::Vicinity>> near(stages.teams());;) {
    TeamOps ops;
    bool lacks_any = false;
    const auto widen = [&](const fit::Screening& screening, fit::Vicinity& vicinity) {
      if (vicinity.radius > 0 && vicinity.places.empty()) return;
      vicinity = screening.lacking(vicinity.radius, problem.grid);
      lacks_any = lacks_any || !vicinity.places.empty();
    };
    for (int team = 0; team < stages.teams(); ++team) {
      widen(found.screenings[team], near[team].times);
      widen(found.repolarisation_screenings[team], near[team].repolarisation);
      ops.push_back({sweep::Screen{alignments[team], near[team]}});
    }
    if (!lacks_any) co_return;
    sweep::Totals company;
    co_await stages.run(std::move(ops), company, tick);
    for (const auto kind :
         {&sweep::Totals::screenings, &sweep::Totals::repolarisation_screenings}) {
      for (std::size_t team = 0; team < (company.*kind).size(); ++team)
        (found.*kind)[team].add((company.*kind)[team]);
    }
  }
}

Routine Screener::run_once(sweep::Totals& measured, std::vector<Screened>& screened,
                           const std::vector<model::Alignment>& alignments) const {
  const auto beat_of = [&](int team) { return batch.first + batch.follows(team); };
  TeamOps ops;
  for (int team = 0; team < stages.teams(); ++team) {
    const model::Alignment& best = alignments[team];
    ops.push_back({sweep::SetAside{left_out.set_aside[beat_of(team)]}, sweep::Measure{best},
                   sweep::Screen{best}});
  }
  sweep::Totals before;
  co_await stages.run(std::move(ops), before, tick);
  co_await seek_company(alignments, before);

  std::vector<fit::PointList> lists;
  ops.clear();
  for (int team = 0; team < stages.teams(); ++team) {
    const model::Beat& beat = problem.beats[beat_of(team)];
    fit::Screening& screening = before.screenings[team];
    screening.screen_gathered(fit::sets_aside(beat));
    fit::Screening& later = before.repolarisation_screenings[team];
    later.screen_gathered(fit::sets_aside(beat));
    lists.push_back(
        fit::joined_points(screening.findings(0).left_out(), later.findings(0).left_out()));
    ops.push_back({sweep::SetAside{lists.back()}, sweep::Measure{given_alignment(beat, leeway)}});
  }
  sweep::Totals after;
  co_await stages.run(std::move(ops), after, tick);
  measured.sums = std::move(after.sums);

  for (int team = 0; team < batch.beats; ++team) {
    const model::Beat& beat = problem.beats[beat_of(team)];
    const double offset = final_offset(beat, sums_of(measured, team));
    const double shift = offset - alignments[team].offset;
    screened[team].misfit_as_before.reset();
    screened[team].sites = fit::site_fronts(problem, beat_of(team), before.maxima);
    screened[team].findings.emplace(
        before.screenings[team].findings(shift, problem.dt * problem.steps + offset));
    if (beat.has_recorded_repolarisation()) {
      screened[team].of_repolarisation =
          before.repolarisation_screenings[team].findings(beat.shifts_repolarisation() ? shift : 0);
    }
    const BeatSums as_before = sums_of(before, team);
    const fit::OffsetGap& accepted = left_out.offset_gaps[beat_of(team)];
    const double wider = fit::offset_gap(beat, as_before, accepted.offset).misfit - accepted.misfit;
    if (lists[team] == left_out.set_aside[beat_of(team)] && wider == 0) continue;
    screened[team].misfit_as_before = least_misfit(beat, as_before) + wider;
  }
}

}  // namespace adhex::driver
