#include "model/band/premises.hpp"

#include <algorithm>
#include <cmath>

#include "model/band/lone_cell.hpp"
#include "model/tissue.hpp"

namespace adhex::model {
namespace {

bool is_all_tissue(const Problem& problem) {
  std::uint64_t cells = 0;
  for (const BlockInfo& block : problem.blocks) cells += block.cells;
  return cells == problem.grid.box().size();
}

/// Of the powers of e by which a disturbance must fall at the least tolerance. A fifth of those
/// are a margin, which stays.
double share_of_decay(double tolerance) {
  return 1 + 0.8 * std::log(tolerance / least_tolerance) / std::log(least_tolerance);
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

CellBand narrowed(CellBand band, double tolerance) {
  band.floor *= tolerance / least_tolerance;
  band.lengths *= share_of_decay(tolerance);
  return band;
}

// A stimulus's voltage first spreads as a Gaussian.
double share_of_margin(double tolerance) { return std::sqrt(share_of_decay(tolerance)); }

double upstroke_of(const Problem& problem) {
  return std::max(band_of(problem).value().wait / 27, problem.dt);
}

bool may_sleep(const Problem& problem) {
  for (int axis = 0; axis < 3; ++axis) {
    if (problem.grid.periodic[axis] && !problem.grid.thin(axis)) return false;
  }
  return band_of(problem) && std::ranges::none_of(problem.beats, &Beat::has_waveforms);
}

}  // namespace adhex::model
