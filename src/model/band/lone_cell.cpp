#include "model/band/lone_cell.hpp"

#include <algorithm>
#include <cmath>

#include "base/numerics.hpp"
#include "model/tissue.hpp"

namespace adhex::model {
namespace {

/// The plateau counts as over when its damping has fallen to this share of what it was at first.
constexpr double weakest_damping = 0.25;

/// The threshold, then the cell model's parameters. Nothing if any varies.
std::optional<Values> uniform_parameters(const Problem& problem) {
  Values values;
  for (const Parameter& parameter : std::span(problem.parameters).subspan(threshold_parameter)) {
    if (!parameter.uniform) return std::nullopt;
    values.push_back(*parameter.uniform);
  }
  return values;
}

/// Whether the tissue is so even, and the grid so fine, that no front should fall below `speed`.
bool keeps_speed(const Problem& problem, double speed) {
  constexpr double coarsest = 1.3;  // Screening lengths to a cell.
  const auto value = [&](std::string_view name) {
    return std::ranges::find(problem.parameters, name, &Parameter::name)->uniform.value_or(NAN);
  };
  std::uint64_t cells = 0;
  for (const BlockInfo& block : problem.blocks) cells += block.cells;
  bool keeps = cells == problem.grid.box().size();
  for (int axis = 0; axis < 3; ++axis) {
    const double spacing = problem.grid.thin(axis) ? 0 : problem.grid.spacing[axis];
    for (const char* sigma : {"sigma_l", "sigma_t"}) {
      keeps = keeps &&
              speed * spacing * std::sqrt(value("chi") * value("cm") / value(sigma)) <= coarsest;
    }
  }
  return keeps;
}

class Cell {
 public:
  explicit Cell(const Problem& problem)
      : model_(*equation_of(problem).scalar_cell()),
        parameters_(uniform_parameters(problem).value()),
        dt_(problem.dt) {
    for (const StateInfo& info : equation_of(problem).info().states) state.push_back(info.initial);
  }

  void run_period() {
    for (int step = 0; step < band::period_steps; ++step) {
      model_.step(state.data(), &parameters_[1], dt_);
    }
  }

  double damping() const {
    Values adjoint(state.size());
    Values unused(parameters_.size());
    adjoint[0] = 1;
    model_.reverse(state.data(), &parameters_[1], dt_, adjoint.data(), unused.data());
    return (1 - adjoint[0]) / dt_;
  }

  Values state;

 private:
  const ScalarCell& model_;
  Values parameters_;
  double dt_;
};

Values resting_states(Cell cell, int periods) {
  Values states = cell.state;
  for (int period = 0; period < periods; ++period) {
    const Values before = cell.state;
    cell.run_period();
    if (cell.state == before) break;
    states.insert(states.end(), cell.state.begin(), cell.state.end());
  }
  return states;
}

Values plateau_damping(Cell cell, double peak, int periods) {
  cell.state[0] = peak;
  const double first = cell.damping();
  Values rates;
  for (double least = first; least > weakest_damping * first && std::ssize(rates) <= periods;) {
    rates.push_back(least);
    cell.run_period();
    least = std::min(least, cell.damping());
  }
  return rates;
}

}  // namespace

std::optional<CellBand> declared_band(const Problem& problem) {
  const ScalarCell* cell = equation_of(problem).scalar_cell();
  if (cell == nullptr) return std::nullopt;
  const std::optional<Values> values = uniform_parameters(problem);
  auto band = values ? cell->band(values->data() + 1, values->front()) : std::nullopt;
  if (band && band->least_speed && !keeps_speed(problem, *band->least_speed))
    band->least_speed.reset();
  return band;
}

LoneCell::LoneCell(const Problem& problem, const CellBand& band)
    : states_(equation_of(problem).info().states.size()) {
  const FlushSubnormals flush;
  const int periods = band::period_of(problem.steps) + 1;
  rest_ = resting_states(Cell(problem), periods);
  if (band.peak) damping_ = plateau_damping(Cell(problem), *band.peak, periods);
}

std::span<const double> LoneCell::rest(int period) const {
  return std::span(rest_).subspan(std::min(period * states_, rest_.size() - states_), states_);
}

}  // namespace adhex::model
