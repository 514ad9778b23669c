#include "model/band/lone_cell.hpp"

#include <algorithm>

#include "base/fingerprint.hpp"
#include "base/numerics.hpp"
#include "model/guarded.hpp"
#include "model/tissue.hpp"

namespace adhex::model {

LoneCell::LoneCell(const Problem& problem)
    : model_(*equation_of(problem).scalar_cell()), dt_(problem.dt) {
  for (const Parameter& parameter : std::span(problem.parameters).subspan(first_cell_parameter)) {
    parameters_.push_back(parameter.uniform.value());
  }
  for (const StateInfo& state : equation_of(problem).info().states)
    initial_.push_back(state.initial);
}

void LoneCell::run_period(Values& state) const {
  const FlushSubnormals flush;
  for (int step = 0; step < band::period_steps; ++step) {
    model_.step(state.data(), parameters_.data(), dt_);
  }
}

double LoneCell::damping(const Values& state) const {
  const FlushSubnormals flush;
  Values adjoint(state.size());
  Values unused(parameters_.size());
  adjoint[0] = 1;
  model_.reverse(state.data(), parameters_.data(), dt_, adjoint.data(), unused.data());
  return (1 - adjoint[0]) / dt_;
}

RestingCell::RestingCell(const Problem& problem) : cell_(problem), now_{0, cell_.initial_state()} {
  now_.fingerprint = present_fingerprint();
  marks_.push_back(now_);
}

Fingerprint RestingCell::present_fingerprint() const {
  return fingerprint(cell_, now_.period, now_.state);
}

void RestingCell::check() const {
  if (now_.fingerprint != present_fingerprint()) throw_corrupted("resting cell");
}

std::span<const double> RestingCell::at(int period) {
  constexpr int interval = 64;
  const Moment& mark = marks_[std::min<std::size_t>(period / interval, marks_.size() - 1)];
  if (period < now_.period || now_.period < mark.period) now_ = mark;
  check();
  while (now_.period < period) {
    cell_.run_period(now_.state);
    ++now_.period;
    now_.fingerprint = present_fingerprint();
    if (now_.period == std::ssize(marks_) * interval) marks_.push_back(now_);
  }
  return now_.state;
}

Plateau plateau_of(const Problem& problem, double peak, int periods) {
  constexpr double weakest = 0.25;  // Of the damping at first.
  const LoneCell cell(problem);
  Values state = cell.initial_state();
  state[0] = peak;
  const double first = cell.damping(state);
  Plateau plateau;
  double lowest = peak;
  for (double least = first; least > weakest * first && std::ssize(plateau.damping) < periods;) {
    plateau.damping.push_back(least);
    plateau.voltage.push_back(lowest);
    cell.run_period(state);
    least = std::min(least, cell.damping(state));
    lowest = std::min(lowest, state[0]);
  }
  return plateau;
}

}  // namespace adhex::model
