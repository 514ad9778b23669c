// A fit's first phases: its searches from one start or several. See fit/starts.hpp.
#include <algorithm>
#include <cmath>
#include <numeric>

#include "driver/measures.hpp"
#include "driver/phases/own_search.hpp"
#include "driver/phases/planted.hpp"
#include "driver/phases/side_search.hpp"
#include "fit/judgement.hpp"
#include "fit/pooling.hpp"

namespace adhex::driver {
namespace {

double sum_of(const Values& misfits) {
  return std::accumulate(misfits.begin(), misfits.end(), 0.0);
}

/// With the job's own loss, which the last iteration's is not if that smoothed its signals.
fit::Tried on_own_points(const saves::Ending& search) {
  fit::Tried tried{search.history.back().inside, search.loss.value_or(search.history.back().loss)};
  for (const saves::BeatState& beat : search.beats) tried.misfits.push_back(beat.outcome.misfit);
  return tried;
}

void add_set_aside(const saves::BeatState& beat, std::vector<std::uint64_t>& points) {
  if (const std::optional<fit::Findings>& found = beat.outcome.findings)
    std::ranges::copy(found->left_out(), std::back_inserter(points));
}

/// From a search's own points to those of `at`. Of the first unknown that is no fibre, if any.
double growth_of_weight(const fit::Settings& settings, const saves::Ending& search,
                        const fit::Evaluated& at) {
  const fit::Objective objective(settings, 1, {.radius = search.radius});
  const fit::Unknown& unknown = weighed(settings);
  const double own = objective.weight(unknown, search.history.back().evaluated);
  return own > 0 ? objective.weight(unknown, at) / own : 1;
}

/// The searches from all starts go on with the reading of the fit that they continue.
saves::SignalReading first_reading(const fit::Settings& settings) {
  const fit::Continuation earlier = settings.continuation.value_or(fit::Continuation());
  return {.frees_offsets = earlier.frees_offsets, .filter_forms = earlier.filter_forms};
}

class Starting : public FitPhase {
 public:
  using FitPhase::FitPhase;

  Routine run() override {
    if (fit_.settings.planted) co_await record_planted(fit_.runner);
    fit_.become(saves::Searching{});
  }
  Part part() const override { return Part::search; }
  bool reverses() const override { return !fit_.settings.coarse && !fit_.settings.planted; }
};

class Searching : public FitPhase {
 public:
  Searching(Fit& fit, saves::Searching& saved)
      : FitPhase(fit),
        saved_(saved),
        search_(fit,
                {fit::next_start(fit.settings, saved.tried).value(), first_reading(fit.settings)},
                saved.search) {}

  Routine run() override {
    SideEnd end = SideEnd::not_yet;
    Routine step = saved_.best ? step_aside(fit_, search_, end) : search_.step();
    co_await step;
    if (end == SideEnd::failed) {
      search_.drop_registers();
      co_return co_await award(saved_, end);
    }
    if (!search_.has_ended()) co_return;
    co_await search_.end();
    if (fit_.settings.inside.empty()) co_return co_await begin_signal_trial(fit_);
    co_await weigh_start();
  }
  sweep::Names kept_registers() const override {
    return saved_.best ? podium_of(saved_.tried).registers() : sweep::Names();
  }
  Part part() const override { return Part::search; }
  double fraction(double run) const override {
    const double searches = static_cast<double>(saved_.tried.size()) + search_.fraction(run);
    return fit::searches_counted(fit_.settings, searches) /
           fit::searches_counted(fit_.settings, INFINITY);
  }
  const Search* search() const override { return &search_; }
  Preview preview() const override {
    return saved_.best ? podium_of(saved_.tried).preview(*saved_.best) : FitPhase::preview();
  }

 private:
  Podium podium_of(const std::vector<fit::Tried>& tried) const {
    return {fit_, "", fit::best_of(fit_.settings, tried)};
  }
  /// Of the best Ending or the last, whose readouts have these names, on the points of both.
  Routine measure_shared(const saves::Ending& search, sweep::Names maps, fit::Tried& measured);
  /// Adds the last Ending to those `tried`.
  Routine enter_contest(std::vector<fit::Tried>& tried);
  Routine weigh_start();
  /// Makes the best search the fit's Ending.
  Routine award(const saves::Searching& contest, SideEnd end);

  saves::Searching& saved_;
  OwnSearch search_;
};

Routine Searching::measure_shared(const saves::Ending& search, sweep::Names maps,
                                  fit::Tried& measured) {
  measured = on_own_points(search);
  const double regulariser = measured.loss - sum_of(measured.misfits);
  const saves::Ending& best = saved_.best.value();
  const saves::Ending& last = fit_.saved.ending.value();
  std::vector<BeatState> beats = search.beats;
  for (int number = 0; number < std::ssize(beats); ++number) {
    const model::Beat& beat = fit_.problem.beats[number];
    BeatOutcome& outcome = beats[number].outcome;
    if (beats[number].weight == 0 || !beat.timed()) continue;
    sweep::MeasureShared op{number, maps[number], measured.start.contains(number),
                            outcome.offset - beat.clock};
    add_set_aside(best.beats[number], op.set_aside);
    add_set_aside(last.beats[number], op.set_aside);
    Ops ops{sweep::Substitute{}, std::move(op)};
    Values list;
    co_await fit_.add_up(std::move(ops), list);
    const model::LossSums sums =
        model::BeatSums::from(std::vector<ExactSum>(list.begin(), list.end())).times;
    const double weight = sums.weight.value();
    if (weight == 0) continue;
    const double share = beat.fit_offset ? shifted_share(beat, sums) : 0;
    const double shift = share > 0 ? sums.residual.value() / weight / share : 0;
    const double square = std::max(sums.square.value() / weight - shift * shift * share, 0.0);
    measured.misfits[number] += (square - outcome.rms * outcome.rms) / 2;
    // What neither search can move is no part of the loss of which one must save a share.
    measured.misfits[number] -=
        std::min(best.beats[number].of_unreached.misfit, last.beats[number].of_unreached.misfit);
    beats[number].of_unreached.square = sums.unreached_square.value() / weight;
    outcome.rms = std::sqrt(square);
  }
  // The regulariser's weight follows the points too.
  fit::Evaluated shared = best.history.back().evaluated;
  const fit::Evaluated own = pooled(beats);
  shared.rms = own.rms;
  shared.of_unreached.square = own.of_unreached.square;
  const double growth = growth_of_weight(fit_.settings, search, shared);
  measured.loss = sum_of(measured.misfits) + growth * regulariser;
}

Routine Searching::enter_contest(std::vector<fit::Tried>& tried) {
  const saves::Ending& ending = fit_.saved.ending.value();
  if (!saved_.best) co_return tried.push_back(on_own_points(ending));
  sweep::Names best_maps;
  sweep::Names last_maps;
  for (int beat = 0; beat < std::ssize(fit_.problem.beats); ++beat) {
    const std::string name = model::activation_name(beat);
    best_maps.push_back(podium_of(tried).name(name));
    last_maps.push_back(sweep::fitted_name(name));
  }
  fit::Tried best;
  fit::Tried last;
  co_await measure_shared(*saved_.best, std::move(best_maps), best);
  co_await measure_shared(ending, std::move(last_maps), last);
  fit::add_rival(fit_.settings, best, std::move(last), tried);
}

Routine Searching::weigh_start() {
  saves::Searching next{.tried = saved_.tried};
  co_await enter_contest(next.tried);
  const bool has_won = fit::best_of(fit_.settings, next.tried) == saved_.tried.size();
  next.best = has_won ? fit_.saved.ending : saved_.best;
  if (has_won && saved_.best) podium_of(saved_.tried).clear();
  if (has_won) podium_of(next.tried).fill();

  const bool goes_on = fit::next_start(fit_.settings, next.tried).has_value();
  if (goes_on && !fit_.is_stopping) co_return search_again(fit_, std::move(next));
  const bool was_stopped = search_.optimiser().reason().kind == fit::Reason::Kind::request;
  co_await award(next, goes_on || was_stopped ? SideEnd::stopped : SideEnd::decided);
}

Routine Searching::award(const saves::Searching& contest, SideEnd end) {
  saves::Ending best = contest.best.value();
  const Question entering{fit::Concern::start, "a front enters from outside the grid",
                          "pin the site"};
  if (end != SideEnd::decided) {
    leave_open(entering, end, best);
  } else if (best.ended_early) {
    best.verdict.fail(entering.concern,
                      fmt::format("It ended before it knew whether {}: continue it, or {}.",
                                  entering.whether, entering.cure));
  }
  podium_of(contest.tried).award(std::move(best));
  co_await begin_signal_trial(fit_);
}

}  // namespace

PhasePointer make_phase(Fit& fit, saves::Starting& /*saved*/) {
  return std::make_unique<Starting>(fit);
}

PhasePointer make_phase(Fit& fit, saves::Searching& saved) {
  return std::make_unique<Searching>(fit, saved);
}

}  // namespace adhex::driver
