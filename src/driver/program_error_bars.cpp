// A fit's ensemble. See fit/error_bars.hpp.
//
// The members run one after another, each as the fit itself did. While one searches, the job has an
// optimiser again. Its truth's recordings are kept, and stand in for the job's.
#include <algorithm>
#include <cmath>

#include "driver/freedom.hpp"
#include "driver/program.hpp"

namespace adhex::driver {
namespace {

/// Fewer residuals that the fit has left free say next to nothing of the noise.
constexpr double least_freedom = 3;

}  // namespace

std::vector<fit::ErrorBar> Program::error_bars() {
  const fit::Settings& settings = assignment_.job.fit;
  ending().textures.resize(settings.unknowns.size());
  std::vector<fit::ErrorBar> bars;
  for (std::size_t u = 0; u < settings.unknowns.size(); ++u) {
    if (!settings.unknowns[u].is_fibre())
      bars.emplace_back(settings, settings.unknowns[u], problem_.grid, ending().textures[u]);
  }
  return bars;
}

/// Of a time of weight 1. A fit shrinks its residuals, and most of all at the points that count
/// most, so they are pooled.
double Program::member_noise(const Recording& of) const {
  const BeatOutcome& fitted = ending().beats[of.beat].outcome;
  const model::Beat& given = problem_.beats[of.beat];
  const bool is_late = of.kind == model::Output::repolarisation;
  // An earlier release's pixel is many residuals, with a weight each.
  const bool by_cell = problem_.upgraded && given.recording && given.recording->pixelated;
  if (of.is_waveform() || by_cell) return 0;
  const auto& found = is_late ? fitted.repolarisation.value().findings : fitted.findings;
  const double rms = is_late ? fitted.repolarisation.value().rms.value_or(0) : fitted.rms;
  const Freedom freedom = freedom_of(problem_, started_settings(), ending().beats);
  const double guessed = rms * std::sqrt(freedom.points / std::max(freedom.left(), 1.0));
  const double noise = of.is_noise_given ? of.noise : guessed;
  return std::max(noise, rms) * std::sqrt(of.weight / found.value().fitted());
}

std::vector<sweep::Rerecord> Program::member_recordings() const {
  std::vector<sweep::Rerecord> recordings;
  for (int beat = 0; beat < std::ssize(problem_.beats); ++beat)
    recordings.push_back(rerecording(beat, fmt::format("member.{}", ending().members)));
  for (const Recording& of : all_recordings())
    recordings[of.beat].noise[of.kind] = member_noise(of);
  return recordings;
}

Routine Program::measure_textures() {
  for (fit::ErrorBar& bar : error_bars()) {
    Values sums;
    co_await add_up(ops_of(bar.survey()), sums);
    bar.take_survey(sums, ending().radius);
    co_await add_up(ops_of(bar.measure_detail()), sums);
    bar.take_detail(sums);
  }
  fit::share_textures(ending().textures);
}

/// Its stages settle no ledger before the evaluation does, since a recovery repeats them.
Routine Program::plant_member(bool restored) {
  Ops ops;
  if (!restored) co_await commit(ops);
  add_fitted(ops);
  co_await substitute(std::exchange(ops, {}), {});
  for (const fit::ErrorBar& bar : error_bars()) {
    add_all(bar.draw_detail(ending().members), ops);
    sweep::Totals drawn;
    co_await stages_.run(std::move(ops), drawn, saves_.first_tick());
    ops = ops_of(bar.plant(ending().members, values_of(drawn.sums)));
  }
  co_await evaluate(std::exchange(ops, {}), false);
  std::ranges::copy(member_recordings(), std::back_inserter(ops));
  Values none;
  co_await add_up(std::move(ops), none);
  state_.set_aside.clear();
}

Routine Program::fit_member(bool restored) {
  const std::vector<sweep::Rerecord> recordings = member_recordings();
  optimiser_ = fit::make_optimiser(started_settings(), state_.optimiser);
  co_await substitute(Ops(), recordings);
  co_await iterate(restored);
  Ops ops;
  end_search(ops);
  for (const fit::ErrorBar& bar : error_bars()) add_all(bar.add_error(ending().members), ops);
  Values none;
  co_await add_up(std::move(ops), none);
  ++ending().members;
}

/// A fit that is stopped has none.
Routine Program::find_error_bars(bool restored, sweep::Names& outputs) {
  const int members = assignment_.job.fit.members;
  if (members == 0) co_return;
  if (!restored) co_await measure_textures();
  // A saved evaluation is finished first, as in a search.
  for (; ending().members < members && (restored || !stopping_); restored = false) {
    const bool searching = !state_.optimiser.empty();
    if (!searching) co_await plant_member(restored);
    co_await fit_member(searching);
  }
  if (stopping_) {
    ending().verdict += " It was stopped before it had error bars.";
    co_return;
  }
  if (ending().ended_early)
    ending().verdict +=
        " Its error bars are too narrow, since it was still gaining: give it more iterations.";
  const double left = freedom_of(problem_, started_settings(), ending().beats).left();
  const bool guesses_noise = is_heart() && !assignment_.job.fit.noise;
  const double widening = guesses_noise ? fit::widening_for(std::max(left, 1.0)) : 1;
  if (guesses_noise && left < least_freedom) {
    ending().verdict +=
        " Its error bars may be far too narrow, since too few points are left to show the noise: "
        "give fit.noise.";
  }
  Ops ops;
  add_fitted(ops);
  for (const fit::ErrorBar& bar : error_bars()) add_all(bar.write_ends(members, widening), ops);
  Values none;
  co_await add_up(std::move(ops), none);
  for (const fit::Unknown& unknown : assignment_.job.fit.unknowns) {
    for (const std::string& target : unknown.targets) {
      if (!unknown.is_fibre())
        outputs.insert(outputs.end(), {fit::low_name(target), fit::high_name(target)});
    }
  }
}

}  // namespace adhex::driver
