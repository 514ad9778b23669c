#include "model/band/equal_bits.hpp"

#include <algorithm>
#include <cmath>

#include "band/tiles.hpp"
#include "model/band/bound.hpp"
#include "model/band/premises.hpp"
#include "model/grain.hpp"
#include "model/numbers/math.hpp"

namespace adhex::model {
namespace {

/// With no more e-folds of screening, one crossing is likely to meet a flip.
constexpr double folds_to_a_flip = 28.5;
/// So many more if its front has stalled. Fronts that waited at a gap met flips that much sooner.
constexpr double folds_at_a_stall = 7;
/// The e-folds of the tail by which such a front is late. One that only turns across the fibres is
/// late by one or two, and counts in proportion.
constexpr double folds_of_a_stall = 4;
/// More of them, so that all crossings that are on time run a tenth of the bearable risk.
constexpr double spare_folds = 9.2;
/// Of the tail. They screen a front that stalls as well as the declared lengths do.
constexpr double least_folds = 30;
/// The share of the way from a front to the frozen tiles that must have the coarse grain.
constexpr double coarse_share = 0.6;
/// In upstrokes. No plateau is followed for longer.
constexpr double longest_plateau = 2000;

/// Of what a front at this speed leaves behind or pushes ahead, where cells damp it at this rate.
double steepness(double speed, double damping) {
  return (speed + std::sqrt(speed * speed + 4 * damping)) / 2;
}

}  // namespace

double short_folds_for_equal_bits(const Problem& problem) {
  // A tile that freezes leaves far less in them than in smooth ones.
  constexpr double weaker = 8;
  return folds_to_a_flip - weaker + spare_folds + log(static_cast<double>(tissue_cells(problem)));
}

Screen::Screen(const Problem& problem)
    : period_(band::period_steps * problem.dt), cells_(static_cast<double>(tissue_cells(problem))) {
  const CellBand band = band_of(problem).value();
  const LoneCell cell(problem);
  const VoltageGrain grain = voltage_grain(problem);
  speed_ = band.speed.value();
  height_ = band.peak.value() - cell.initial_state()[0];
  cut_ = grain.cut;
  grain_ = 0x1p-53 * grain.shift;
  tail_ = steepness(speed_, cell.damping(cell.initial_state()));
  const double periods = std::min(longest_plateau * upstroke_of(problem) / period_,
                                  band::period_of(problem.steps) + 1.0);
  plateau_ = plateau_of(problem, *band.peak, static_cast<int>(periods));
  const auto coarse = std::ranges::count_if(
      plateau_.voltage, [&](double voltage) { return voltage >= grain.plateau; });
  coarse_until_ =
      coarse > band::period_of(problem.steps) ? INFINITY : static_cast<double>(coarse) * period_;
}

double Screen::folds_to(double floor, bool is_cut) const {
  return log(height_ / std::max({floor, grain_, is_cut ? cut_ : 0}));
}

double Screen::damping_at(double age) const {
  if (plateau_.damping.empty()) return 0;
  const auto last = static_cast<double>(plateau_.damping.size() - 1);
  return plateau_.damping[static_cast<std::size_t>(std::min(age / period_, last))];
}

double Screen::gain_on_the_move(double age) const {
  return steepness(speed_, damping_at(age)) / tail_;
}

std::optional<double> Screen::folds_for_equal_bits() const {
  const double needed = folds_to_a_flip + spare_folds + log(cells_);
  const double folds =
      std::max(needed / gain_on_the_move(least_folds * fold_time() / 2), least_folds);
  if (cut_ == 0 || coarse_until_ < coarse_share * folds * fold_time()) return std::nullopt;
  return folds;
}

double Screen::screening(const Pace& pace, double wait, double late) const {
  const double folds = wait / pace.fold_time;
  const double on_the_move = gain_on_the_move(wait / 2) * (folds - late / pace.fold_time);
  const double standing = folds * std::sqrt(damping_at(late + wait / 2)) / tail_;
  return std::max(on_the_move, standing);
}

Risk Screen::risk(const BandWidth& width, double late, bool is_slow) const {
  const double wait = width.edges.wait;
  if (late + coarse_share * wait > coarse_until_) return certain_risk;
  if (is_slow) return 0;
  const double stalled = std::min(late / (folds_of_a_stall * width.pace.fold_time), 1.0);
  const double needed = folds_to_a_flip + stalled * folds_at_a_stall;
  const double chance = exp(std::min(needed - screening(width.pace, wait, late), 0.0));
  return static_cast<Risk>(std::ceil(chance * certain_risk));
}

}  // namespace adhex::model
