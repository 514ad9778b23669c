#include "model/band/waking.hpp"

#include <algorithm>

#include "model/band/pace.hpp"
#include "model/band/share_tiles.hpp"

namespace adhex::model {
namespace {

/// Cells round a stimulus that wake with it. Its voltage spreads by a cell a step at first, which
/// is faster than tiles can wake each other.
constexpr int usual_margin = 48;
/// The same while another stimulus is still to come, and the floor is lower.
constexpr int wider_margin = 64;
constexpr int rough_margin = 8;
/// For so long after a stimulus, its voltage spreads too fast for an octant's lead of four cells.
constexpr int fast_periods = 32;

/// The square of the distance between two boxes, in cells.
int squared_gap(const Box& a, const Box& b) {
  int sum = 0;
  for (int axis = 0; axis < 3; ++axis) {
    const int gap = std::max({0, a.lo[axis] - b.hi[axis] + 1, b.lo[axis] - a.hi[axis] + 1});
    sum += gap * gap;
  }
  return sum;
}

Octants bit_of(Index octant) { return 1U << octants.index(octant); }

bool is_ever_on(const Stimulus& stimulus) { return stimulus.first_step < stimulus.end_step; }

int first_period(const Stimulus& stimulus) {
  return band::period_of(std::max(stimulus.first_step, 0));
}

void plan_for(const Stimulus& stimulus, int margin, const Cells& cells, TileTable& tiles) {
  const Grid& grid = cells.grid();
  const Box covered = stimulus.bounds(grid, grid.pad(cells.owned(), margin + band::tile_side));
  if (covered.empty()) return;
  const Box near = band::tiles_of(grid.pad(covered, margin));
  near.intersect(tiles.around).for_each([&](Index at) {
    if (squared_gap(band::cells_of(at), covered) > margin * margin) return;
    TileRecord& tile = tiles[at];
    tile.due = std::min(tile.due, first_period(stimulus));
    tile.busy_until = std::max(tile.busy_until, band::period_of(stimulus.end_step));
  });
}

}  // namespace

int plan_stimuli(const Beat& beat, bool rough, double share_of_margin, const Cells& cells,
                 TileTable& tiles) {
  int last = 0;
  for (const Stimulus& stimulus : beat.stimuli) {
    if (is_ever_on(stimulus)) last = std::max(last, first_period(stimulus));
  }
  for (const Stimulus& stimulus : beat.stimuli) {
    const auto margin = static_cast<int>(
        share_of_margin * (first_period(stimulus) < last ? wider_margin : usual_margin));
    if (is_ever_on(stimulus)) plan_for(stimulus, rough ? rough_margin : margin, cells, tiles);
  }
  return rough ? -fast_periods : last;
}

void stir(Index tile, Octants stirred, int period, TileTable& tiles) {
  const Octants fresh = stirred & ~tiles[tile].stirred;
  if (fresh == 0) return;
  tiles[tile].stirred |= fresh;
  tiles[tile].first_stirred = std::min(tiles[tile].first_stirred, period);
  octants.for_each([&](Index octant) {
    if ((fresh & bit_of(octant)) == 0) return;
    const Box touched = octants.shifted(tile + octant - Index{1, 1, 1});
    touched.intersect(tiles.around).for_each([&](Index other) {
      tiles[other].due = std::min(tiles[other].due, period + 1);
    });
  });
}

void find_stirred(int period, const Calm& calm, const Departure& departure, const Cells& cells,
                  TileTable& tiles) {
  const auto has_left_rest = [&](const Box& box) {
    return departure(box.intersect(cells.owned()), calm.voltage) > calm.floor;
  };
  const auto is_watched = [&](Index at) {
    return tiles.mask[at].wakes < period && tiles[at].stirred != all_octants;
  };
  const auto stirred_in = [&](Index at) -> Octants {
    const TileRecord& tile = tiles[at];
    if (tile.stirred == 0 && !has_left_rest(band::cells_of(at))) return 0;
    // A crossing ends the search in octants that have no tissue.
    const bool whole = calm.since_stimulus < fast_periods || tile.first_crossing != band::never;
    Octants stirred = whole ? all_octants : tile.stirred;
    octants.for_each([&](Index octant) {
      if ((stirred & bit_of(octant)) == 0 && has_left_rest(cells_of(at, octant, calm.lead))) {
        stirred |= bit_of(octant);
      }
    });
    return stirred;
  };
  for (const auto& [at, stirred] : judge_tiles(tiles.owned, is_watched, stirred_in))
    stir(at, stirred, period, tiles);
  if (calm.periods_to_cross > 0) set_deadlines(period, calm.periods_to_cross, has_left_rest, tiles);
}

void wake_those_due(int period, TileTable& tiles) {
  tiles.owned.for_each([&](Index at) {
    if (tiles[at].due == period && tiles[at].cells > 0) tiles.mask[at].wakes = period;
  });
}

double departure_at_rims(int period, int rim, double rest, const Departure& departure,
                         const Cells& cells, const TileTable& tiles) {
  const auto wakes = [&](Index at) { return tiles.mask[at].wakes == period; };
  const auto at_rim = [&](Index waking) {
    double most = 0;
    const Box beside = band::cells_of(waking).grown({rim, rim, rim}).intersect(cells.owned());
    band::tiles_of(beside).for_each([&](Index at) {
      if (tiles[at].stirred == 0 || !tiles.mask[at].awake(period)) return;
      most = std::max(most, departure(beside.intersect(band::cells_of(at)), rest));
    });
    return most;
  };
  double most = 0;
  for (const auto& [at, own] : judge_tiles(tiles.mask.tiles, wakes, at_rim))
    most = std::max(most, own);
  return most;
}

}  // namespace adhex::model
