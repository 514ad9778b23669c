#include "model/band/leaking.hpp"

#include <algorithm>
#include <cmath>

#include "base/planted.hpp"
#include "model/grain.hpp"
#include "model/kernel/rates.hpp"
#include "model/tissue.hpp"

namespace adhex::model {
namespace {

/// Of the voltage's range. A tile whose own cells are level may still differ from its neighbours.
constexpr double least_spread = 1e-4;
/// In upstrokes. A resting tile is taken to lose its adjoint once in this time.
constexpr double life_at_rest = 30;

}  // namespace

// Signals seed the adjoint in resting tissue too, and nothing freezes with them. Its voltage counts
// as 0 under a last bit of the range, though its slopes do not, and sleepers drop those.
bool is_leaking(Index tile, int period, const Problem& problem, const TileTable& tiles) {
  if (planted("tile-freezes-early")) return false;  // So only a dense run shows it.
  const band::Life& life = tiles.mask[tile];
  if (!problem.signals) return life.freezes == period + 1;
  return life.awake(period) && tiles[tile].first_stirred > period + 1;
}

Leak leak_of(Index tile, int period, std::span<const double> adjoint, const Problem& problem,
             double upstroke, const TileTable& tiles) {
  const double unit = 1 / (diffusion_rate(problem.dt, 8) * thin_factor(problem.grid));
  double sum = 0;
  double most = 0;
  for (const double value : adjoint) {
    sum += unit * std::abs(value);
    most = std::max(most, unit * std::abs(value));
  }
  const double range = voltage_range(problem);
  if (problem.signals) {
    const double lost =
        0x1p-53 * range * band::period_steps * problem.dt / (life_at_rest * upstroke);
    return {.sum = lost * sum, .peak = lost * most};
  }
  // A time's slopes divide by the rise within its step, so they change by its error over a step.
  const double change = std::max<double>(tiles[tile].spread, least_spread * range) / problem.dt;
  // The slopes of a time by the conductivities' logarithms add up to half that time.
  const double time = period * band::period_steps * problem.dt;
  return {.sum = change * sum * time / 2, .peak = change * most * upstroke};
}

}  // namespace adhex::model
