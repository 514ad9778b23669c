#include "model/band/premises.hpp"

#include <algorithm>
#include <cmath>

#include "model/band/lone_cell.hpp"
#include "model/tissue.hpp"

namespace adhex::model {
namespace {

/// ms. Below this residual, the bound against a dense run widens in proportion.
constexpr double least_residual = 0.1;

bool is_all_tissue(const Problem& problem) {
  std::uint64_t cells = 0;
  for (const BlockInfo& block : problem.blocks) cells += block.cells;
  return cells == problem.grid.box().size();
}

}  // namespace

std::optional<CellBand> band_of(const Problem& problem) {
  if (equation_of(problem).scalar_cell() == nullptr) return std::nullopt;
  const auto own = std::span(problem.parameters).subspan(threshold_parameter);
  if (!std::ranges::all_of(own, [](const Parameter& p) { return p.uniform && !p.differentiate; })) {
    return std::nullopt;
  }
  std::optional<CellBand> band = LoneCell(problem).band(own.front().uniform.value());
  if (band && problem.rough) {
    band->floor *= 1e10;
    band->wait *= 2;
    return band;
  }
  // A front that must go round a gap takes long to reach the cells just beyond it.
  if (band && !is_all_tissue(problem)) band->least_speed.reset();
  return band;
}

bool may_sleep(const Problem& problem) {
  for (int axis = 0; axis < 3; ++axis) {
    if (problem.grid.periodic[axis] && !problem.grid.thin(axis)) return false;
  }
  return band_of(problem) && std::ranges::none_of(problem.beats, &Beat::traced);
}

bool is_too_near_a_fit(const Problem& problem, const Beat& beat, double residual) {
  // Gradients were off by up to 7e-16 of the run's length over the residual.
  constexpr double longest_run = 1200;  // In residuals.
  if (!problem.sleeps || beat.observation == Observation::cotangent || !(residual > 0))
    return false;
  return problem.steps * problem.dt > longest_run * std::max(residual, least_residual);
}

double dense_bound(const Problem& problem, double loss) {
  constexpr double promised = 1e-12;
  if (std::ranges::count(problem.beats, Observation::cotangent, &Beat::observation) > 0) {
    return promised;
  }
  const double residual = std::sqrt(2 * loss / static_cast<double>(problem.beats.size()));
  return std::clamp(promised * least_residual / residual, promised, 1.0);
}

/// A time's slope by the conductivities' scale is half that time. A residual is off by the time's
/// last bit, and a slope by some of its own. See journal/bugs/numerics-5.md for the margins.
bool may_pass_bound(const Problem& problem, double loss, const Rounding& rounding) {
  constexpr double last_bit = 0x1p-53;
  constexpr double bits_of_a_slope = 4;
  const double error =
      last_bit * (rounding.squared_latest + bits_of_a_slope * rounding.weighted_times) / 2;
  return std::ranges::any_of(rounding.gradients, [&](const auto& gradient) {
    return gradient.second > 0 && error > dense_bound(problem, loss) * gradient.second;
  });
}

}  // namespace adhex::model
