#include "model/reference/beat_run.hpp"

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/error.hpp"
#include "base/exact_sum.hpp"
#include "model/observables/names.hpp"

namespace adhex::model::reference {

BeatRun::BeatRun(const Problem& problem, int number, const Cells& cells,
                 const ReferenceInputs& inputs, Simulation& simulation, Recorder& recorder,
                 Electrodes& electrodes)
    : problem_(problem),
      number_(number),
      beat_(problem.beats[number]),
      ends_(beat_.states.value_or(EndStates())),
      cells_(cells),
      inputs_(inputs),
      simulation_(simulation),
      recorder_(recorder),
      electrodes_(electrodes),
      segment_(static_cast<int>(std::sqrt(problem.steps)) + 1) {}

std::size_t BeatRun::place_of(const std::string& name) const {
  const std::vector<StateInfo>& states = equation_of(problem_).info().states;
  return std::ranges::find(states, name, &StateInfo::name) - states.begin();
}

Values BeatRun::field_of(const State& state, std::size_t place) const {
  Values field(cells_.owned_count());
  for (std::size_t i = 0; i < field.size(); ++i) field[i] = state[simulation_.voltage(i) + place];
  return field;
}

void BeatRun::set_field(const std::string& name, const std::string& input, State& state) const {
  const Values field = input_field(inputs_, input, cells_);
  const std::size_t place = place_of(name);
  for (std::size_t i = 0; i < field.size(); ++i) state[simulation_.voltage(i) + place] = field[i];
}

void BeatRun::note_frames(int step, const State& state) {
  for (std::size_t frame = 0; frame < beat_.frames.size(); ++frame) {
    if (beat_.frames[frame] == step) outputs_[frame_name(number_, frame)] = field_of(state, 0);
  }
}

bool BeatRun::forward(ReferencePass pass, Sleep* sleep) {
  rises_.assign(cells_.owned_count(), {});
  falls_.assign(beat_.repolarisation ? rises_.size() : 0, {});
  checkpoints_.clear();
  cell_steps_ = 0;
  State state = simulation_.start(beat_, sleep != nullptr ? &sleep->rule() : nullptr);
  for (const std::string& name : ends_.initial) set_field(name, initial_name(name, number_), state);
  for (int step = 0; step < problem_.steps; ++step) {
    if (sleep != nullptr) sleep->look(step, state);
    if (sleep != nullptr && !sleep->rule().holds()) return false;
    const State before = state;
    if (pass == ReferencePass::gradient && step % segment_ == 0) checkpoints_.push_back(state);
    recorder_.read(step, state);
    note_frames(step, state);
    simulation_.advance(state, step);
    electrodes_.read(step, simulation_.last_product());
    cell_steps_ += simulation_.awake_cells();
    note_crossings(step, before, state, sleep);
  }
  if (!std::ranges::all_of(state, [](double x) { return std::isfinite(x); })) {
    refuse("the simulation blew up: some values are no longer finite");
  }
  if (sleep != nullptr) sleep->finish(state);
  if (sleep != nullptr && !sleep->rule().holds()) return false;
  note_frames(problem_.steps, state);
  for (const std::string& name : ends_.written)
    outputs_[final_name(name, number_)] = field_of(state, place_of(name));
  constexpr double none = std::numeric_limits<double>::quiet_NaN();
  outputs_[activation_name(number_)] = times(none);
  if (beat_.repolarisation) outputs_[repolarisation_name(number_)] = repolarisation(none);
  return true;
}

void BeatRun::note_crossings(int step, const State& before, const State& after, Sleep* sleep) {
  const double low = beat_.repolarisation.value_or(Repolarisation()).threshold;
  const NearThreshold near = sleep != nullptr ? sleep->rule().near_threshold() : NearThreshold();
  for (std::size_t i = 0; i < rises_.size(); ++i) {
    const double from = before[simulation_.voltage(i)];
    const double to = after[simulation_.voltage(i)];
    const double high = simulation_.threshold(i);
    const bool is_fresh = rises_[i].step < 0 || rises_[i].step == step - 1;
    if (sleep != nullptr && is_fresh && near.is_grazed(from, to)) sleep->rule().note_graze();
    if (rises_[i].step >= 0) {
      if (!falls_.empty() && falls_[i].step < 0 && from >= low && low > to)
        falls_[i] = {step, from, to, low};
    } else if (from < high && high <= to) {
      rises_[i] = {step, from, to, high};
      if (sleep != nullptr) sleep->note_crossing(i, step);
    }
  }
}

Values BeatRun::times_of(const Crossings& crossings, double missing) const {
  Values times(crossings.size(), missing);
  for (std::size_t i = 0; i < times.size(); ++i) {
    const auto [step, before, after, threshold] = crossings[i];
    if (step >= 0) times[i] = problem_.dt * (step + (threshold - before) / (after - before));
  }
  return times;
}

Values BeatRun::rises() const {
  Values rises;
  for (const Crossing& rise : rises_)
    rises.push_back(rise.step < 0 ? 0 : problem_.dt / (rise.after - rise.before));
  return rises;
}

void BeatRun::count_cells(ReferenceBeat& summary) const {
  summary.computed_share =
      static_cast<double>(cell_steps_) / static_cast<double>(rises_.size() * problem_.steps);
  for (const Crossing& crossing : rises_) {
    if (crossing.step < 0) ++summary.unactivated;
    if (crossing.step >= std::int64_t{problem_.steps} * 19 / 20) ++summary.late;
  }
  if (beat_.repolarisation) summary.unrepolarised = std::ranges::count(falls_, -1, &Crossing::step);
}

double BeatRun::term_of_final_states() const {
  ExactSum sum;
  for (const std::string& name : ends_.weighed) {
    const Values cotangent = input_field(inputs_, final_cotangent_name(name, number_), cells_);
    const Values& state = outputs_.at(final_name(name, number_));
    for (std::size_t i = 0; i < state.size(); ++i) sum.add(cotangent[i] * state[i]);
  }
  return sum.value();
}

Leak BeatRun::reverse(const Misfit& misfit) {
  Leak leak;
  State adjoint(simulation_.voltage(rises_.size()));
  for (const std::string& name : ends_.weighed)
    set_field(name, final_cotangent_name(name, number_), adjoint);
  const Values by_sums = electrodes_.by_sums(misfit.by_signal);
  for (; !checkpoints_.empty(); checkpoints_.pop_back()) {
    const int first = static_cast<int>(checkpoints_.size() - 1) * segment_;
    const int last = std::min(first + segment_, problem_.steps) - 1;
    std::vector<State> states{checkpoints_.back()};
    for (int step = first; step < last; ++step) {
      states.push_back(states.back());
      simulation_.advance(states.back(), step);
    }
    for (int step = last; step >= first; --step) {
      seed(step, End::after, misfit, adjoint);
      simulation_.reverse(states[step - first], step, electrodes_.by_product(step, by_sums),
                          adjoint);
      seed(step, End::before, misfit, adjoint);
      recorder_.seed(step, misfit.by_trace, adjoint);
      leak.add(simulation_.leak(step, adjoint));
    }
  }
  for (const std::string& name : ends_.differentiated)
    outputs_[gradient_name(initial_name(name, number_))] = field_of(adjoint, place_of(name));
  return leak;
}

void BeatRun::seed(int step, End end, const Misfit& misfit, State& adjoint) const {
  const auto add = [&](const Crossings& crossings, const Values& by_time) {
    for (std::size_t i = 0; i < crossings.size(); ++i) {
      const auto [crossed, before, after, threshold] = crossings[i];
      if (crossed != step) continue;
      const double slope = end == End::before ? threshold - after : before - threshold;
      adjoint[simulation_.voltage(i)] +=
          by_time[i] * problem_.dt * slope / ((after - before) * (after - before));
    }
  };
  add(rises_, misfit.by_time);
  add(falls_, misfit.by_repolarisation);
}

}  // namespace adhex::model::reference
