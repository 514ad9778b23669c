#include "model/band/core.hpp"

#include <algorithm>
#include <cmath>

#include "model/band/share_tiles.hpp"
#include "model/kernel/rates.hpp"
#include "model/tissue.hpp"

namespace adhex::model {
namespace {

/// A stimulus takes a tile from rest to its upstroke within a period, and a later one fires cells
/// whose adjoint has had no time to fade. So until this many periods after the last, all enter.
constexpr int periods_of_a_stimulus = 4;

/// The adjoint behind the core is only turned back, and not dropped. So far less of it is lost in
/// the sum than where a cell's own slopes are missing.
constexpr double turned_back = 1.0 / 6;

/// The voltage falls steeply from one face of an octant, so about that many cells count.
double cells_of_a_face(const Grid& grid) {
  constexpr int side = band::tile_side / 2;
  return std::max(static_cast<double>(grid.box().intersect({{}, {side, side, side}}).size()) / side,
                  1.0);
}

}  // namespace

void enter_core(int period, double floor, const Calm& calm, const Departure& departure,
                const Cells& cells, TileTable& tiles) {
  const bool all_enter = calm.since_stimulus < periods_of_a_stimulus;
  const auto is_watched = [&](Index at) {
    const bool is_under_floor = tiles[at].stirred == 0 && calm.floor <= floor;
    return tiles.mask[at].awake(period) && tiles.core[at].wakes == band::never &&
           (all_enter || !is_under_floor);
  };
  const auto of = [&](const Box& box) {
    return departure(box.intersect(cells.owned()), calm.voltage);
  };
  const auto at_entry = [&](Index at) -> std::optional<double> {
    if (!all_enter && of(band::cells_of(at)) <= floor) return std::nullopt;
    double sum = 0;
    octants.for_each([&](Index octant) { sum += of(cells_of(at, octant)); });
    return sum;
  };
  for (const auto& [at, sum] : judge_tiles(tiles.owned, is_watched, at_entry)) {
    if (!sum) continue;
    tiles.core[at].wakes = period;
    tiles[at].at_entry = static_cast<float>(*sum);
  }
}

Leak leak_of(Index tile, int period, std::span<const double> adjoint, const Problem& problem,
             const Core& core, const TileTable& tiles) {
  const double unit = 1 / (diffusion_rate(problem.dt, 8) * thin_factor(problem.grid));
  double sum = 0;
  double most = 0;
  for (const double value : adjoint) {
    sum += unit * std::abs(value);
    most = std::max(most, unit * std::abs(value));
  }
  const band::Life& life = tiles.core[tile];
  const double ahead = life.wakes == period ? core.weight_ahead * tiles[tile].at_entry : 0;
  const double behind = life.freezes == period + 1 ? core.weight_behind : 0;
  // The slopes of a time by the conductivities' logarithms add up to half that time.
  const double time = period * band::period_steps * problem.dt;
  return {
      .sum = (ahead * cells_of_a_face(problem.grid) * most + turned_back * behind * sum) * time / 2,
      .peak = (ahead + behind) * most * core.upstroke};
}

}  // namespace adhex::model
