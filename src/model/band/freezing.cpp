// A disturbance that has travelled the distance d in the time t is at most exp(-d^2 / 4Dt - rt) of
// what it was, where cells damp it at the rate r. For any speed c that is at most
// exp(-c d / sqrt(D) + (c^2 - r) t). A plateau that damps gives c^2 = r, and time drops out. One
// that doesn't needs a front that moves off faster than c.
#include "model/band/freezing.hpp"

#include <algorithm>
#include <atomic>
#include <cmath>

#include "base/fingerprint.hpp"
#include "base/planted.hpp"
#include "model/band/pace.hpp"
#include "model/band/share_tiles.hpp"
#include "model/tissue.hpp"

namespace adhex::model {
namespace {

/// A depth rises a tile at a time, so it may lag behind a front by this many screening lengths.
constexpr double depth_lag = 8;
/// The share of the declared lengths for which the edges' wait stands in, beside a steady front.
constexpr double lengths_of_wait = 0.75;
/// A front may fall below its least speed where a cell is wider than this, in screening lengths.
constexpr double coarsest_cell = 1.3;
/// Periods between two looks at the voltages of the tiles that count as excited.
constexpr int look_interval = 16;
/// A voltage that is this many times as far from rest as the threshold has blown up.
constexpr double farthest_voltage = 8;
/// What an upstroke may still lack after the wait, as a share of its height.
constexpr double upstroke_slack = 2e-4;
/// Flips beside each other partly cancel, so they still die out at a little over 1: see
/// journal/measured-band.md.
constexpr double harmless_growth = 1.05;

using Strides = std::array<std::ptrdiff_t, directions>;

Strides strides_in(const Box& box) {
  Strides strides{};
  for (int d = 0; d < directions; ++d) {
    const auto [x, y, z] = neighbourhood.cell(d);
    strides[d] = (std::ptrdiff_t{x} * box.extent(1) + y) * box.extent(2) + z;
  }
  return strides;
}

/// From a tile's near side to an uncrossed cell, and from its far side.
struct Distances {
  int gap = deepest;
  int depth = deepest;
  int short_gap = deepest;
};

Distances relaxed(const TileRecord* tile, const Strides& strides, const Thickness& thickness) {
  Distances least;
  for (int d = 0; d < directions; ++d) {
    const int nearer = std::min(tile[strides[d]].depth, tile[-strides[d]].depth);
    least = {
        std::min(least.gap, nearer), std::min(least.depth, nearer + thickness.parts[d]),
        std::min({least.short_gap, tile[strides[d]].short_depth, tile[-strides[d]].short_depth})};
  }
  return least;
}

/// A warning travels a tile in each period, far faster than any front.
void spread_warnings(int period, const Strides& strides, TileTable& tiles) {
  tiles.owned.for_each([&](Index at) {
    TileRecord* tile = &tiles[at];
    const auto warns = [&](auto stride) {
      return std::min(tile[stride].warned, tile[-stride].warned) <= period;
    };
    if (tile->warned == band::never && std::ranges::any_of(strides, warns))
      tile->warned = period + 1;
  });
}

}  // namespace

Freezing::Freezing(const Problem& problem, const Cells& cells, const CellBand& band,
                   const BandWidth& width)
    : problem_(problem),
      cells_(cells),
      band_(band),
      width_(width),
      rest_(equation_of(problem).info().states.front().initial),
      threshold_(problem.parameters[threshold_parameter].uniform.value()),
      wait_periods_(static_cast<int>(
          std::min<double>(std::ceil(band.wait / time_between(0, 1)), problem.steps))) {
  if (!band.peak) return;
  plateau_ = plateau_of(problem, *band.peak, band::period_of(problem.steps) + 1 + wait_periods_);
}

Fingerprint Freezing::constants_fingerprint() const {
  return fingerprint(band_.peak, band_.least_speed, band_.wait, band_.lengths, rest_, threshold_,
                     wait_periods_, plateau_.damping, plateau_.voltage);
}

void Freezing::check_tissue() const {
  if (screening_) screening_->guarded().check();
  Parity parity = 0;
  for (const std::optional<Thickness>& known : thicknesses_)
    parity ^= known ? fingerprint(*known) : 0;
  if (parity != thicknesses_parity_) throw_corrupted("tiles");
}

void Freezing::set_parameters(const Fields& padded) {
  if (problem_.rough || problem_.signals) return;
  if (band_.peak || band_.least_speed) screening_.emplace(problem_, cells_, padded);
}

void Freezing::start(const Beat& beat, TileTable& tiles) {
  // A negative stimulus can end a plateau early, and signals come from the plateau too.
  const auto excites = [](const Stimulus& stimulus) { return stimulus.amplitude >= 0; };
  const bool freezes = (band_.peak || band_.least_speed) && !problem_.signals &&
                       std::ranges::all_of(beat.stimuli, excites);
  thicknesses_.assign(freezes ? tiles.owned.size() : 0, std::nullopt);
  thicknesses_parity_ = 0;
  if (!freezes || problem_.rough) return;
  tiles.owned.for_each([&](Index at) {
    const auto is_wider = [&](double lengths, double rate) {
      return screening_.value().coarsest(at, rate) > lengths;
    };
    if (band_.least_speed && is_wider(coarsest_cell, damping(tiles[at]))) tiles[at].warned = 0;
    if (width_.pace.fold_time > 0 && is_wider(1, 1 / width_.pace.slowest_cell))
      tiles[at].timing.is_slow = 1;
  });
}

int Freezing::head_start() const {
  if (!width_.edges.has_wait()) return 0;
  return static_cast<int>(lengths_of_wait * width_.lengths * band_.lengths * parts_per_length);
}

void Freezing::give_head_starts(int period, TileTable& tiles) const {
  const int parts = head_start();
  tiles.owned.for_each([&](Index at) {
    TileRecord& tile = tiles[at];
    if (tile.uncrossed == 0) return;
    tile.depth = tile.timing.is_slow != 0 || is_overdue(tile, period) ? 0 : parts;
  });
}

/// A front may stall beside it until the run ends.
int Freezing::greatest_age(const TileRecord& tile) const {
  return static_cast<int>(std::min<double>(band::period_of(problem_.steps) - tile.first_crossing,
                                           width_.horizon / time_between(0, 1)));
}

/// A plateau's damping weakens as it ages.
double Freezing::damping(const TileRecord& tile) const {
  if (band_.least_speed) return *band_.least_speed * *band_.least_speed;
  const int age = greatest_age(tile);
  return age < std::ssize(plateau_.damping) ? plateau_.damping[age] : 0;
}

double Freezing::time_between(int first, int last) const {
  return (last - first) * (band::period_steps * problem_.dt);
}

bool Freezing::is_screened(int gap, int short_gap, double waited) const {
  if (planted("tile-freezes-early")) return true;
  const Edges& edges = width_.edges;
  if (planted("band-is-narrow")) return gap > 0;
  const double lengths =
      edges.lengths * width_.lengths * band_.lengths + (band_.least_speed ? depth_lag : 0);
  return waited >= width_.wait * band_.wait && short_gap >= edges.short_folds * parts_per_length &&
         gap - (waited >= edges.wait ? 0 : head_start()) >= lengths * parts_per_length;
}

bool Freezing::may_freeze(Index at, const TileRecord& tile, int period,
                          const Departure& departure) const {
  if (planted("tile-freezes-early")) return true;
  return damping(tile) > 0 && tile.warned == band::never &&
         is_above(least_on_plateau(tile, period), at, departure);
}

/// Frozen tiles flip the rounding of voltages near them. Such a tile may pass that on to the front.
bool Freezing::keeps_flips_alive(Index tile) const {
  if (width_.resting_rim == 0 || plateau_.damping.empty()) return false;
  const auto last = static_cast<double>(plateau_.damping.size() - 1);
  const auto age = static_cast<std::size_t>(std::min(width_.edges.wait / time_between(0, 1), last));
  return !(screening_.value().growth_of_flips(tile, plateau_.damping[age]) < harmless_growth);
}

double Freezing::highest() const { return rest_ + farthest_voltage * (threshold_ - rest_); }

double Freezing::spread_of(Index tile, const Departure& departure) const {
  const Box cells = band::cells_of(tile).intersect(cells_.owned());
  return departure(cells, rest_) + departure(cells, highest()) - (highest() - rest_);
}

/// Whether all its voltages are, and none has blown up.
bool Freezing::is_above(double least, Index tile, const Departure& departure) const {
  const double most = highest();
  const Box cells = band::cells_of(tile).intersect(cells_.owned());
  return departure(cells, (least + most) / 2) <= (most - least) / 2;
}

/// A cell that was partly refractory has a lower plateau than a fresh one, and a shorter one. It
/// may seem older than it is by a wait at most.
double Freezing::least_on_plateau(const TileRecord& tile, int period) const {
  if (!band_.peak || plateau_.voltage.empty()) return least_excited();
  const std::size_t age = period - tile.first_crossing + wait_periods_;
  return plateau_.voltage[std::min(age, plateau_.voltage.size() - 1)] -
         upstroke_slack * (*band_.peak - rest_);
}

bool Freezing::is_outrun(int gap, double lengths_per_ms, int frozen, int period) const {
  const double needed =
      width_.lengths * band_.lengths + lengths_per_ms * time_between(frozen, period);
  return gap == deepest || gap >= needed * parts_per_length;
}

/// A cell that has not followed its neighbour within the wait is as good as blocked.
void Freezing::decide_roughly(int period, TileTable& tiles) const {
  tiles.owned.for_each([&](Index at) {
    const TileRecord& tile = tiles[at];
    if (tile.cells > 0 && tile.uncrossed == 0 && tiles.mask[at].awake(period) &&
        time_between(tile.busy_until, period) >= band_.wait) {
      tiles.mask[at].freezes = period + 1;
    }
  });
}

bool Freezing::decide(int period, const Departure& departure, TileTable& tiles) {
  if (thicknesses_.empty()) return true;
  if (problem_.rough) {
    decide_roughly(period, tiles);
    return true;
  }
  const Strides strides = strides_in(tiles.around);
  if (band_.least_speed) spread_warnings(period, strides, tiles);
  const double most_damping = plateau_.damping.empty() ? 0 : plateau_.damping.front();
  std::atomic<bool> has_flips = false;
  struct Verdict {
    int depth;
    int short_depth;
    bool holds;
    std::optional<double> spread;
  };
  const auto has_crossed = [&](Index at) {
    return (band_.least_speed || tiles.mask[at].awake(period)) && tiles[at].cells > 0 &&
           tiles[at].uncrossed == 0;
  };
  const auto judge = [&](Index at) {
    const TileRecord& tile = tiles[at];
    band::Life& life = tiles.mask[at];
    std::optional<Thickness>& thickness = thicknesses_[tiles.owned.index(at)];
    if (!thickness) {
      thickness = screening_.value().thickness(at, damping(tile), most_damping);
      merge_into(thicknesses_parity_, fingerprint(*thickness));
      if (keeps_flips_alive(at)) has_flips = true;
    }
    const auto [gap, depth, short_gap] = relaxed(&tile, strides, *thickness);
    const int short_depth = std::min(short_gap + thickness->short_parts, deepest);
    bool holds = true;
    if (!life.awake(period)) {
      holds = is_outrun(gap, damping(tile) * thickness->discount, life.freezes, period);
    } else if (is_screened(gap, short_gap, time_between(tile.busy_until, period)) &&
               may_freeze(at, tile, period, departure)) {
      life.freezes = period + 1;
      const double spread = spread_of(at, departure);
      // Nothing spreads through it, but what has left it must still be outrun.
      return band_.least_speed ? Verdict{depth, short_depth, true, spread}
                               : Verdict{deepest, deepest, true, spread};
    } else if (period % look_interval == 0 && damping(tile) > 0 &&
               period - tile.first_crossing <= greatest_age(tile) && tile.warned == band::never) {
      holds = is_above(least_excited(), at, departure);
    }
    return Verdict{depth, short_depth, holds, {}};
  };
  bool holds = true;
  for (const auto& [at, verdict] : judge_tiles(tiles.owned, has_crossed, judge)) {
    tiles[at].depth = verdict.depth;
    tiles[at].short_depth = verdict.short_depth;
    if (verdict.spread) tiles[at].spread = static_cast<float>(*verdict.spread);
    holds = holds && verdict.holds;
  }
  if (has_flips) tiles.risk = certain_risk;
  if (head_start() > 0) give_head_starts(period, tiles);
  return holds;
}

}  // namespace adhex::model
