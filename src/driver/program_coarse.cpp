// A fit's evaluations on its coarse grid. See fit/two_grids.hpp.
//
// They are too short to save within, and run on the first team alone. Their tapes take memory
// that the job's own grid needs only for exact gradients.
#include "driver/measures.hpp"
#include "driver/pooling.hpp"
#include "driver/program.hpp"
#include "fit/coarse_grid.hpp"
#include "fit/registers.hpp"

namespace adhex::driver {
namespace {

/// Each pass corrects the coarse grid's times, so they need few digits. Its blocks are small, and
/// on a cluster their ghosts take most of its time.
constexpr model::BandWidth coarse_width{.floor = 30, .grain = 1e11};

}  // namespace

Routine Program::coarsen() {
  if (coarse_) co_return;
  const fit::Coarsening& coarsening = assignment_.job.fit.coarse.value();
  Ops ops{sweep::SurveyCoarse{coarsening}};
  sweep::Totals totals;
  co_await stages_.run(std::move(ops), totals, saves_.first_tick());
  const CoarsePlan& plan = coarse_.emplace(assignment_, totals.sums, plan_.whole().shape);
  ops = {sweep::Coarsen{coarsening, plan.problem.blocks, plan.hosts}};
  co_await stages_.run(std::move(ops), totals, saves_.first_tick());
}

void Program::add_ops(const fit::Request& request, Ops& ops) {
  if (!request.coarse_ops.empty()) {
    ops.emplace_back(sweep::OnGrid{true});
    ops.insert(ops.end(), request.coarse_ops.begin(), request.coarse_ops.end());
    ops.emplace_back(sweep::OnGrid{false});
  }
  for (const std::string& name : request.prolonged) ops.emplace_back(sweep::Prolong{name});
  ops.insert(ops.end(), request.ops.begin(), request.ops.end());
  if (request.then == fit::Request::Then::evaluate && std::exchange(coarse_, std::nullopt))
    ops.emplace_back(sweep::Coarsen{});
}

/// Ends on the coarse grid, with the beat's recording in place.
void Program::add_coarse_forward(const fit::Request& request, int beat, Ops& ops) const {
  ops.emplace_back(sweep::Forward{.beat = beat,
                                  .shape = coarse_.value().shape,
                                  .reversed = true,
                                  .coarse = true,
                                  .width = coarse_width});
  if (request.anchors) {
    const BeatState& exact = beats_[beat];
    ops.insert(ops.end(),
               {sweep::OnGrid{false},
                sweep::Anchor{beat, exact.outcome.offset - problem_.beats[beat].clock,
                              exact.weight > 0 ? exact.weight : 1, state_.set_aside[beat]},
                sweep::OnGrid{true}});
  }
  for (const std::string& name : {model::observed_name(beat), model::weights_name(beat)}) {
    const std::string kept = fit::anchored_name(name, request.pass);
    ops.emplace_back(request.anchors ? sweep::Copy{name, kept} : sweep::Copy{kept, name});
  }
}

/// `sums` are those of the beat's Measure. It ends on the coarse grid.
Ops Program::coarse_reverse(int beat, const model::BeatSums& sums) const {
  const model::Problem& coarse = coarse_.value().problem;
  const double pull =
      final_pull(coarse.beats[beat], sums) / std::sqrt(static_cast<double>(tissue_cells(coarse)));
  return {sweep::OnGrid{true}, sweep::Pull{{final_offset(coarse.beats[beat], sums)}, pull_name(0)},
          sweep::Reverse{pull_name(0), coarse.sleeps ? coarse_width.grain * pull : 0}};
}

/// Leaves in `ops` the last reverse pass, which can share a stage with what follows.
Routine Program::evaluate_coarse(const fit::Request& request, Ops& ops) {
  stages_.position = {state_.evaluations, 0, Phase::coarse};
  evaluator_.plan_ahead(false);
  fit::Evaluated found;
  ops.insert(ops.end(), {sweep::OnGrid{true}, sweep::Prepare{state_.evaluations}});
  const std::vector<model::Beat>& beats = coarse_.value().problem.beats;
  for (int beat = 0; beat < std::ssize(beats); ++beat) {
    add_coarse_forward(request, beat, ops);
    ops.insert(ops.end(), {sweep::Measure{}, sweep::OnGrid{false}});
    sweep::Totals measured;
    co_await stages_.run(std::move(ops), measured);
    const auto sums = sums_of(measured, 0);
    const double offset = final_offset(beats[beat], sums);
    found.misfit += (sums.times.square.value() + offset * sums.times.residual.value()) / 2;
    found.count += sums.times.weight.value() * fit::coarse_response * fit::coarse_response /
                   static_cast<double>(beats.size());
    found.fronts.push_back(front_of(coarse_.value().problem, beat,
                                    saves::beat_state(beats[beat], sums, {offset}).outcome));
    ops = coarse_reverse(beat, sums);
  }
  ops.emplace_back(sweep::OnGrid{false});
  optimiser_->tell(found);
  ++state_.coarse_evaluations;
}

}  // namespace adhex::driver
