#include "setup/doubts/membrane.hpp"

#include <algorithm>
#include <cmath>

#include "model/tissue.hpp"
#include "setup/doubts/sketch.hpp"

namespace adhex::setup {
namespace {

/// No experiment takes more steps, but one that must run to its end.
constexpr int most_steps = 50'000;
constexpr int most_steps_to_end = 4'000'000;

// The foot of a front decays over D / speed, and passes in that length squared over D.
constexpr double cable_feet = 24;
constexpr double fine_cells_per_foot = 4;

/// How far above rest a cell is put to excite it, as a multiple of the threshold's height.
constexpr double kick = 1.3;

/// How far apart the cells are that carry most of a front. An oblique cable interleaves so many of
/// the grid's rows, whose lags even out only slowly. So a front is timed in all of them.
int apart_in_a_row(const Values& couplings) {
  std::pair<double, int> strongest{0, 1};
  for (int apart = 1; apart <= std::ssize(couplings); ++apart)
    strongest = std::max(strongest, std::pair(couplings[apart - 1] * apart * apart, apart));
  return strongest.second;
}

/// Sealed at both ends.
void diffuse(const Values& voltage, int apart, double rate, std::vector<Values>& cells) {
  const int last = static_cast<int>(voltage.size()) - 1;
  for (int i = 0; i <= last; ++i) {
    const double around = voltage[std::abs(i - apart)] + voltage[last - std::abs(last - i - apart)];
    cells[i].front() += rate * (around - 2 * voltage[i]);
  }
}

}  // namespace

Membrane::Membrane(const model::Equation& equation, const Values& parameters)
    : info_(equation.info()),
      cell_(*equation.scalar_cell()),
      parameters_(parameters.begin() + model::first_cell_parameter, parameters.end()),
      threshold_(info_.parameters[model::threshold_parameter].fallback.value_or(0)),
      stiffness_(cell_.stiffness(parameters_.data())) {
  for (const model::StateInfo& state : info_.states) rest_.push_back(state.initial);
  if (!(stiffness_ > 0)) stiffness_ = 1 / info_.longest_step;
}

Values Membrane::excited() const {
  Values state = rest_;
  state.front() += kick * (threshold_ - rest());
  return state;
}

bool Membrane::is_excited(double amplitude, int steps, double dt, double threshold) const {
  constexpr double longest_latency = 100;  // ms
  Values state = rest_;
  for (int step = 0; (step - steps) * dt < longest_latency; ++step) {
    const double before = state.front();
    cell_.step(state.data(), parameters_.data(), dt);
    if (step < steps) state.front() += dt * amplitude;
    if (step == most_steps || !(state.front() < threshold)) return true;
    if (step > steps && state.front() < before && before < (9 * rest() + threshold) / 10 &&
        before > rest()) {
      break;
    }
  }
  return false;
}

double Membrane::peak() const {
  constexpr double longest_rise = 100;  // ms
  const double dt = std::min(info_.longest_step, 1 / stiffness_);
  Values state = excited();
  double highest = state.front();
  for (int step = 0; step * dt < longest_rise && step < most_steps; ++step) {
    cell_.step(state.data(), parameters_.data(), dt);
    highest = std::max(highest, state.front());
  }
  return highest;
}

Values Membrane::largest_states() const {
  constexpr double longest = 1000;  // ms
  const double dt = std::min(info_.longest_step, 1 / stiffness_);
  Values state = excited();
  Values largest(state.size());
  const auto note = [&](const Values& values) {
    for (std::size_t i = 0; i < values.size(); ++i)
      largest[i] = std::max(largest[i], std::abs(values[i]));
  };
  note(rest_);
  for (int step = 0; step * dt < longest && step < most_steps; ++step) {
    note(state);
    cell_.step(state.data(), parameters_.data(), dt);
  }
  for (std::size_t i = 1; i < state.size(); ++i) {
    if (!(std::abs(state[i]) <= largest[i])) largest[i] = INFINITY;
  }
  return largest;
}

double Membrane::action_potential(double dt, double longest) const {
  dt = std::max(dt, std::min(info_.longest_step, 1 / stiffness_));
  Values state = excited();
  int step = 0;
  for (; step * dt < longest && step < most_steps; ++step) {
    if (state.front() < (rest() + threshold_) / 2) break;
    cell_.step(state.data(), parameters_.data(), dt);
  }
  return std::min(step * dt, longest);
}

/// A step multiplies a state's own error by 1 - rate * dt.
std::optional<Membrane::Instability> Membrane::instability_at(const Values& state,
                                                              double dt) const {
  Values unused(parameters_.size());
  for (std::size_t i = 0; i < state.size(); ++i) {
    Values adjoint(state.size());
    adjoint[i] = 1;
    cell_.reverse(state.data(), parameters_.data(), dt, adjoint.data(), unused.data());
    if (adjoint[i] < -1) return Instability{info_.states[i].name, (1 - adjoint[i]) / dt};
  }
  return std::nullopt;
}

std::optional<Membrane::Instability> Membrane::instability(double dt, int steps) const {
  if (auto found = instability_at(rest_, dt)) return found;
  Values state = excited();
  for (int step = 0, next = 0; step < std::min(steps, most_steps / 2); ++step) {
    if (step == next) {
      if (auto found = instability_at(state, dt)) return found;
      next += 1 + step / 8;
    }
    cell_.step(state.data(), parameters_.data(), dt);
  }
  return std::nullopt;
}

double Membrane::fine_step(double spacing) const {
  return std::min(0.2 * spacing * spacing, 0.1 / stiffness_);
}

Values Membrane::typical_unexcited(std::vector<Values> states) const {
  std::erase_if(states,
                [&](const Values& state) { return state.front() > (rest() + threshold_) / 2; });
  if (states.empty()) return rest_;
  const Values scales = largest_states();
  return quantile(states, 0.5, [&](const Values& state) {
    double distance = 0;
    for (std::size_t i = 0; i < state.size(); ++i)
      distance += scales[i] > 0 ? std::abs(state[i] - rest_[i]) / scales[i] : 0;
    return std::pair(distance, state);
  });
}

/// At times that grow threefold, and where the voltage is lowest and highest.
std::vector<Values> Membrane::idle_states(const Values& start, double first, double last,
                                          double dt) const {
  constexpr double usual_steps = 200'000;
  dt = std::max(dt, std::min({info_.longest_step, 1 / stiffness_, last / usual_steps}));
  const auto step_at = [&](double time) {
    return static_cast<int>(std::clamp<double>(time / dt, 0, most_steps_to_end));
  };
  Values state = start;
  cell_.step(state.data(), parameters_.data(), dt);
  if (state == start) return {start};
  state = start;
  for (int step = 0; step < step_at(first); ++step)
    cell_.step(state.data(), parameters_.data(), dt);
  std::vector<Values> states(3, state);
  double next = std::max(3 * first, 10.0);
  for (int step = step_at(first); step < step_at(last) && std::isfinite(state.front()); ++step) {
    cell_.step(state.data(), parameters_.data(), dt);
    if (state.front() < states[1].front()) states[1] = state;
    if (state.front() > states[2].front()) states[2] = state;
    if (step * dt < next) continue;
    states.push_back(state);
    next *= 3;
  }
  states.push_back(state);
  std::vector<Values> distinct;
  for (const Values& one : states) {
    if (std::ranges::count(distinct, one) == 0) distinct.push_back(one);
  }
  return distinct;
}

/// The error of a short step is in proportion to it, so two longer ones tell it.
double Membrane::front_speed(double foot, const Cable& cable, double dt) const {
  const double shortest = std::min(foot * foot / 400, 0.05 / stiffness_);
  const double speed = cable_speed(foot, cable, std::max(dt, shortest), most_steps_to_end);
  if (dt >= shortest || speed == 0) return speed;
  const double doubled = cable_speed(foot, cable, 2 * shortest, most_steps_to_end);
  return doubled == 0 ? speed : speed + (speed - doubled) * (1 - dt / shortest);
}

/// Holds the first fifth above the threshold for a while, and times the front in the second half.
double Membrane::cable_speed(double foot, const Cable& cable, double dt, int steps) const {
  const double spacing = cable.spacing;
  const Values& couplings = cable.couplings;
  const auto reach = static_cast<int>(couplings.size());
  const int row = apart_in_a_row(couplings);
  const int count =
      static_cast<int>(std::max({cable_feet * foot / spacing, 12.0 + 8 * reach, 16.0 * row}));
  const int start = count / 2;
  const int finish = start + (count * 5 / 6 - start) / row * row;
  const double patience = 20 * foot * foot + 8 * foot * spacing * reach;
  std::vector<Values> cells(count, cable.start.empty() ? rest_ : cable.start);
  Values voltage(count);
  Values crossed(finish + 1, NAN);
  int passed = 0;  // All cells before it have crossed.
  for (int step = 0; step < steps; ++step) {
    for (int i = 0; i < count; ++i) {
      voltage[i] = cells[i].front();
      if (!std::isfinite(voltage[i])) return 0;
      cell_.step(cells[i].data(), parameters_.data(), dt);
    }
    for (int i = 0; i < reach; ++i) {
      if (couplings[i] == 0) continue;
      diffuse(voltage, i + 1, couplings[i] * dt / (spacing * spacing), cells);
    }
    const double passages = step * dt / (foot * foot);
    const double held = rest() + std::min(passages / 2, 1.0) * kick * (threshold_ - rest());
    for (int i = 0; i < count / 5 && passages < 4; ++i) cells[i][0] = std::max(cells[i][0], held);
    for (int i = passed; i <= finish; ++i) {
      if (!std::isnan(crossed[i]) || !(cells[i].front() >= threshold_)) continue;
      const double part = (threshold_ - voltage[i]) / (cells[i].front() - voltage[i]);
      crossed[i] = dt * (step + (part > 0 ? std::min(part, 1.0) : 0));
    }
    while (passed <= finish && !std::isnan(crossed[passed])) ++passed;
    if (passed > finish) {
      double time = 0;
      for (int i = 0; i < row; ++i) time += (crossed[finish - i] - crossed[start - i]) / row;
      // Cells that fire by themselves cross all at once.
      return time > 0 ? (finish - start) * spacing / time : 0;
    }
    const double quiet = (9 * rest() + threshold_) / 10;
    if (passages > 4 && std::ranges::all_of(voltage, [&](double v) { return v < quiet; })) break;
    if (step * dt > (passed == 0 ? 0 : crossed[passed - 1]) + patience) break;
  }
  return 0;
}

/// The stiffness gives a first guess at the foot's length, and each speed a better one.
std::optional<double> Membrane::converged_speed() const {
  if (!(threshold_ > rest())) return std::nullopt;
  double foot = 2 / std::sqrt(stiffness_);
  for (int attempt = 0; attempt < 4 && std::isnormal(foot * foot); ++attempt) {
    const double spacing = foot / fine_cells_per_foot;
    // A front with this foot could not arrive in time.
    if (attempt > 0 && cable_feet / 2 * foot * foot > most_steps * fine_step(spacing)) break;
    const double speed = cable_speed(foot, {spacing}, fine_step(spacing), most_steps);
    if (std::abs(speed * foot - 1) < 0.3) return speed;
    foot = speed > 0 ? 1 / speed : 3 * foot;
  }
  return std::nullopt;
}

double Membrane::speed_error(double converged, double spacing, double dt) const {
  const double foot = 1 / converged;
  if (!(spacing < 40 * foot)) return -1;
  const double fine = foot / fine_cells_per_foot;
  spacing = std::max(spacing, fine);
  dt = std::min(std::max(dt, fine_step(fine)), 2 / (4 / (spacing * spacing) + stiffness_));
  return cable_speed(foot, {spacing}, dt, most_steps) / converged - 1;
}

}  // namespace adhex::setup
