#include "driver/phases/fit.hpp"

#include <algorithm>

#include "driver/phases/signals.hpp"
#include "fit/sampler.hpp"
#include "model/band/choice.hpp"
#include "model/observables/observable.hpp"

namespace adhex::driver {

std::map<std::string, std::string> StandIns::made_up(const model::Problem& problem) const {
  std::map<std::string, std::string> by = others;
  for (const sweep::Rerecord& op : recordings) {
    const model::Beat& beat = problem.beats[op.beat];
    for (const model::Observable& output : observables_of(beat)) {
      const std::string& name = op.into[output.kind()];
      if (!name.empty()) by[output.input_names(beat, op.beat).front()] = name;
    }
  }
  return by;
}

Fit::Fit(Runner& of)
    : runner(of),
      problem(of.problem),
      settings(of.assignment.job.fit),
      saved(of.state.fit),
      coarse(of),
      lacks_room(of.assignment.withholds_steps) {}

Evaluator::Request Fit::trial(bool reverse) {
  Evaluator::Request request{std::exchange(ops, {}), reverse};
  if (saved.ending) request.leeway = leeway_of(saved.ending->reading);
  request.trial_width = trial_width();
  return request;
}

Evaluator::Request Fit::rough_run() {
  Evaluator::Request request = trial(false);
  request.trial_width = rough_width();
  return request;
}

std::optional<model::BandWidth> Fit::trial_width() const {
  const std::optional<double> tolerance = settings.trial_tolerance(problem.tolerance);
  if (!tolerance || !problem.sleeps || problem.signals) return std::nullopt;
  return model::width_for_trials(problem, *tolerance);
}

std::optional<model::BandWidth> Fit::rough_width() const {
  const std::optional<model::BandWidth> usual = trial_width();
  if (!usual || settings.tolerance) return usual;
  return model::narrowest_width(problem).value_or(*usual);
}

Routine Fit::add_up(Ops more, Values& sums) {
  std::ranges::move(more, std::back_inserter(ops));
  return runner.add_up(std::exchange(ops, {}), sums);
}

Routine Fit::settle(Ops more) {
  Values none;
  co_await add_up(std::move(more), none);
}

Routine Fit::substitute(StandIns stand_ins) {
  const std::map<std::string, std::string> made_up = stand_ins.made_up(problem);
  sweep::Substitute op{made_up, std::move(stand_ins.sites), stand_ins.gain};
  for (const int beat : stand_ins.inside) {
    for (const std::string& input : fit::inputs_of_start(beat)) {
      if (runner.assignment.job.inputs.contains(input))
        op.by.try_emplace(input, fit::inside_name(input));
    }
  }
  for (const auto& [input, pieces] : runner.assignment.job.inputs) {
    if (!goes_on() && runner.assignment.job.inputs.contains(fit::own_name(input)))
      op.by.try_emplace(input, fit::own_name(input));
  }
  TeamOps all = runner.stages.for_first_team(std::exchange(ops, {}));
  for (Ops& own : all) {
    for (const auto& [input, name] : made_up) own.emplace_back(sweep::HandOut{name});
    own.emplace_back(op);
  }
  sweep::Totals totals;
  co_await runner.stages.run(std::move(all), totals, runner.saves.first_tick());
}

bool Fit::goes_on() const {
  const auto* searching = std::get_if<saves::Searching>(&saved.phase);
  return settings.continuation && searching != nullptr && searching->tried.empty();
}

fit::Settings Fit::started_settings(const Start& start) const {
  fit::Settings started =
      fit::started_from(goes_on() ? going_on(settings) : afresh(settings), start.inside);
  mirror_sites(problem, start.reading.mirrored, started);
  if (start.sample) {
    const saves::Ending& ending = saved.ending.value();
    fit::settle_member(*start.sample, problem, ending.history,
                       freedom_of(problem, settings, ending.beats), started);
  }
  return started;
}

sweep::Names Fit::fitted_registers() const {
  sweep::Names names = outputs_of_beats(problem);
  std::ranges::copy(differentiated(problem), std::back_inserter(names));
  return names;
}

double Fit::if_evaluating(double run) const { return runner.state.evaluation.prepared ? run : 0; }

void add_all(const fit::AnyOps& more, Ops& ops) {
  for (const fit::AnyOp& op : more)
    std::visit([&](const auto& known) { ops.emplace_back(known); }, op);
}

}  // namespace adhex::driver
