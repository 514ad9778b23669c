// The constants were measured: see journal/bugs/numerics-9.md.
#include "model/band/lingering.hpp"

#include <algorithm>
#include <cmath>

#include "model/band/premises.hpp"
#include "model/tissue.hpp"

namespace adhex::model {
namespace {

// These times are in upstrokes.
constexpr double watch_after_stimulus = 10;
constexpr double between_looks = 15;  ///< At a tile that is not watched closely.
constexpr double slowest_foot = 5;    ///< Ahead of a sound front, a voltage grows e-fold in less.
constexpr double harmless_lingering = 5;
constexpr double doubling_of_errors = 4.5;
/// After these even a map could pass its bound. A cell that a front drives is seldom balanced.
constexpr double longest_at_stimulus = 60;
constexpr double longest_elsewhere = 170;

/// Of the way from rest to the threshold. No cell is balanced at less.
constexpr double least_lingering_height = 0.02;

double upstrokes_in_a_period(const Problem& problem) {
  return band::period_steps * problem.dt / upstroke_of(problem);
}

/// The largest departure from rest that is under `reach`.
double highest_under(double reach, const Box& box, double rest, const Departure& departure) {
  const double of_all = departure(box, rest);
  if (of_all < reach) return of_all;
  double highest = 0;
  box.for_each([&](Index cell) {
    const double height = departure({cell, cell + Index{1, 1, 1}}, rest);
    if (height < reach) highest = std::max(highest, height);
  });
  return highest;
}

/// Away from the stimuli, a gradient's paths weigh each wait by how much of the loss lies beyond.
double amplification_of(const Lingering& tile, double upstrokes) {
  if (upstrokes > (tile.at_stimulus != 0 ? longest_at_stimulus : longest_elsewhere))
    return INFINITY;
  if (tile.at_stimulus == 0) return 1;
  // Linear between the powers of 2, so that all machines agree to the last bit.
  const double doublings = std::max(upstrokes - harmless_lingering, 0.0) / doubling_of_errors;
  return std::ldexp(1 + doublings - std::floor(doublings), static_cast<int>(doublings));
}

}  // namespace

void watch_stimuli(const Problem& problem, const Beat& beat, const Cells& cells, TileTable& tiles) {
  const auto after = static_cast<int>(
      std::min<double>(watch_after_stimulus / upstrokes_in_a_period(problem), problem.steps));
  for (const Stimulus& stimulus : beat.stimuli) {
    const Box covered = stimulus.bounds(cells.grid(), cells.owned());
    if (covered.empty() || stimulus.first_step >= stimulus.end_step) continue;
    const int end = band::period_of(std::clamp(stimulus.end_step, 0, problem.steps));
    band::tiles_of(covered).for_each([&](Index at) {
      Lingering& tile = tiles[at].lingering;
      tile.watched_until = std::max(tile.watched_until, end + 1 + after);
    });
  }
}

bool find_lingering(const Problem& problem, int period, double rest, const Departure& departure,
                    const Cells& cells, TileTable& tiles) {
  const double upstrokes = upstrokes_in_a_period(problem);
  const double reach = problem.parameters[threshold_parameter].uniform.value() - rest;
  const bool is_last = period == band::period_of(problem.steps - 1);
  bool has_waited = false;
  tiles.owned.for_each([&](Index at) {
    TileRecord& record = tiles[at];
    Lingering& tile = record.lingering;
    const auto restart = [&](bool fires) {
      if (fires) {
        has_waited = has_waited || tile.periods * upstrokes >= between_looks;
        tiles.amplification =
            std::max(tiles.amplification, amplification_of(tile, tile.periods * upstrokes));
      }
      tile = {.watched_until = tile.watched_until,
              .looked = period,
              .uncrossed = record.uncrossed,
              .at_stimulus = period <= tile.watched_until || tile.at_stimulus != 0 ? 1 : 0};
    };
    if (record.stirred == 0 || record.uncrossed + tile.periods == 0) return;
    if (record.uncrossed != tile.uncrossed) return restart(true);
    const int passed = period - tile.looked;
    if (tile.at_stimulus == 0 && passed * upstrokes < between_looks && !is_last) return;

    const Box box = band::cells_of(at).intersect(cells.owned());
    const double height = highest_under(reach, box, rest, departure) / reach;
    const double half_growth = 1 + passed * upstrokes / slowest_foot / 2;
    if (height < least_lingering_height) {
      tile.at_stimulus = 0;
      restart(false);
    } else if (is_last && height > 0.5 && height > 1.02 * tile.height) {
      restart(true);  // It may cross in the last period, after which nothing is decided.
    } else if (height < tile.height * half_growth * half_growth) {
      tile.periods += passed;
    }
    tile.looked = period;
    tile.height = static_cast<float>(height);
  });
  return has_waited;
}

}  // namespace adhex::model
