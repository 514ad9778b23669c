// A tile wakes a period after any of its 26 neighbours has left rest, or when a stimulus near it
// begins. It freezes once its cells have all crossed, and enough excited tissue lies between it and
// any cell that has not. That depth is relaxed from tile to tile, and is always a lower bound.
#include "model/band/rule.hpp"

#include <algorithm>
#include <cmath>

#include "base/codec.hpp"
#include "model/band/lone_cell.hpp"
#include "model/band/screening.hpp"

namespace adhex::model {
namespace {

using band::never;

/// Cells round a stimulus that wake with it. Its voltage spreads by a cell a step at first, which
/// is faster than tiles can wake each other.
constexpr int stimulus_margin = 40;
/// The most that a cell beside a tile may be from rest when that tile wakes, in floors.
constexpr double rim_floors = 100;
constexpr int deepest = 1 << 28;
/// A depth rises a tile at a time, so it may lag behind a front by this many screening lengths.
constexpr double depth_lag = 8;

enum class Phase : std::uint8_t { empty, asleep, awake, frozen };

/// What a Signal holds.
struct News {
  Phase phase;
  bool stirred;
  int depth;

  Signal packed() const { return static_cast<Signal>(phase) | (stirred ? 4U : 0U) | depth << 3; }
  static News of(Signal signal) {
    return {static_cast<Phase>(signal & 3), (signal & 4) != 0, static_cast<int>(signal >> 3)};
  }
};

/// All times are periods. Only an owned tile has the last four.
struct Tile {
  int due = never;      ///< When it must wake, if it has tissue.
  int stirred = never;  ///< When it was first seen over the floor.
  /// Parts of a screening length from its far side to a cell that has not crossed.
  int depth = deepest;
  int cells = 0;
  int uncrossed = 0;
  int first_crossing = never;
  int busy_until = 0;  ///< Its last crossing, or the end of its last stimulus.
};

struct Saved {
  Bytes tiles;
  Bytes lives;
  bool holds = false;
  ADHEX_FIELDS(tiles, lives, holds)
};

/// The square of the distance between two boxes, in cells.
int squared_gap(const Box& a, const Box& b) {
  int sum = 0;
  for (int axis = 0; axis < 3; ++axis) {
    const int gap = std::max({0, a.lo[axis] - b.hi[axis] + 1, b.lo[axis] - a.hi[axis] + 1});
    sum += gap * gap;
  }
  return sum;
}

}  // namespace

struct BandRule::State {
  State(const Problem& problem, const Cells& cells)
      : problem(problem),
        cells(cells),
        constants(declared_band(problem).value()),
        lone(problem, constants),
        owned(band::tiles_of(cells.owned())),
        around(owned.grown({1, 1, 1})),
        mask(band::Mask::around(problem.grid, cells.owned())),
        untouched(around.size()) {
    cells.for_each(cells.owned(), [&](Index cell, std::size_t /*i*/) {
      Tile& tile = untouched[around.index(band::tile_of(cell))];
      tile.uncrossed = ++tile.cells;
      tile.depth = 0;
    });
    const Index middle = owned.lo;
    neighbourhood.for_each([&](Index offset) {
      offsets[neighbourhood.index(offset)] =
          static_cast<std::ptrdiff_t>(around.index(middle + offset) - around.index(middle));
    });
  }

  Tile& operator[](Index tile) { return tiles[around.index(tile)]; }

  void plan(const Stimulus& stimulus) {
    const int reach = stimulus_margin + band::tile_side;
    const Box covered = stimulus.bounds(problem.grid, problem.grid.pad(cells.owned(), reach));
    if (covered.empty() || stimulus.first_step >= problem.steps) return;
    const Box near = problem.grid.pad(covered, stimulus_margin);
    band::tiles_of(near).intersect(around).for_each([&](Index at) {
      const int gap = squared_gap(band::cells_of(at), covered);
      if (gap > stimulus_margin * stimulus_margin) return;
      Tile& tile = (*this)[at];
      tile.due = std::min(tile.due, band::period_of(std::max(stimulus.first_step, 0)));
      if (gap > band::tile_side * band::tile_side) return;
      tile.busy_until = std::max(tile.busy_until, band::period_of(stimulus.end_step));
    });
  }

  void stir(Index at, int period) {
    (*this)[at].stirred = period;
    neighbourhood.shifted(at).intersect(around).for_each(
        [&](Index other) { (*this)[other].due = std::min((*this)[other].due, period + 1); });
  }

  void wake_those_due(int period) {
    owned.for_each([&](Index at) {
      const Tile& tile = (*this)[at];
      if (tile.due == period && tile.cells > 0) mask[at].wakes = period;
    });
  }

  Phase phase(Index at, int period) const {
    const band::Life& life = mask[at];
    return period < life.wakes ? Phase::asleep : life.awake(period) ? Phase::awake : Phase::frozen;
  }

  bool take(Index at, int period, const News& news) {
    Tile& tile = (*this)[at];
    if (news.phase == Phase::empty) return mask[at].wakes == never;
    const Phase before = phase(at, period);
    if (news.phase < before || (tile.stirred < period && !news.stirred)) return false;
    if (news.phase == Phase::asleep && tile.due <= period) return false;
    if (before == Phase::asleep && news.phase == Phase::frozen) return false;
    if (before == Phase::asleep && news.phase == Phase::awake) mask[at].wakes = period;
    if (before == Phase::awake && news.phase == Phase::frozen) mask[at].freezes = period;
    if (news.stirred && tile.stirred == never) stir(at, period);
    tile.depth = news.depth;
    return true;
  }

  /// Whether the owned cells beside a tile that wakes now are still near rest.
  bool woke_in_time(Index waking, int period, const Departure& departure) {
    const Box rim = band::cells_of(waking).grown({1, 1, 1}).intersect(cells.owned());
    bool calm = true;
    band::tiles_of(rim).for_each([&](Index at) {
      if ((*this)[at].stirred > period || !mask[at].awake(period)) return;
      const double most = departure(rim.intersect(band::cells_of(at)), lone.rest(period)[0]);
      calm = calm && most <= rim_floors * constants.floor;
    });
    return calm;
  }

  /// Damping weakens as a plateau ages, so the run's end sets it.
  double damping(const Tile& tile) const {
    if (constants.least_speed) return *constants.least_speed * *constants.least_speed;
    return lone.damping(band::period_of(problem.steps) - tile.first_crossing);
  }

  /// For a tile whose cells have all crossed. Returns its new depth.
  int deepen(Index at, int period) {
    const Tile* tile = &(*this)[at];
    std::optional<Thickness>& thickness = thicknesses[owned.index(at)];
    if (!thickness) thickness = screening.thickness(at, damping(*tile));
    int gap = deepest;
    int depth = deepest;
    for (int d = 0; d < directions; ++d) {
      const int nearer = std::min(tile[offsets[d]].depth, tile[-offsets[d]].depth);
      gap = std::min(gap, nearer);
      depth = std::min(depth, nearer + (*thickness)[d]);
    }
    if (!mask[at].awake(period)) {
      const double frozen = (period - mask[at].freezes) * (band::period_steps * problem.dt);
      const double needed = constants.lengths - depth_lag + damping(*tile) * frozen;
      holds = holds && (gap == deepest || gap >= needed * parts_per_length);
      return depth;
    }
    const double quiet = (period - tile->busy_until) * (band::period_steps * problem.dt);
    if (quiet >= constants.wait && gap >= constants.lengths * parts_per_length &&
        damping(*tile) > 0) {
      mask[at].freezes = period + 1;
    }
    return depth;
  }

  void freeze(int period) {
    std::vector<std::pair<Tile*, int>> depths;
    owned.for_each([&](Index at) {
      Tile& tile = (*this)[at];
      if (tile.cells > 0 && tile.uncrossed == 0 &&
          (mask[at].awake(period) || constants.least_speed))
        depths.emplace_back(&tile, deepen(at, period));
    });
    for (const auto& [tile, depth] : depths) tile->depth = depth;
  }

  const Problem& problem;
  const Cells& cells;
  const CellBand constants;
  const LoneCell lone;
  const Box owned;   ///< In tiles.
  const Box around;  ///< With one more layer, beyond walls too.
  std::array<std::ptrdiff_t, 27> offsets{};
  band::Mask mask;
  std::vector<Tile> untouched;
  std::vector<Tile> tiles;  ///< For `around`.
  Screening screening;
  std::vector<std::optional<Thickness>> thicknesses;  ///< For `owned`, once they are needed.
  bool freezes = false;
  bool holds = true;
};

BandRule::BandRule(const Problem& problem, const Cells& cells)
    : state_(std::make_unique<State>(problem, cells)) {}

BandRule::~BandRule() = default;

void BandRule::set_parameters(const Fields& padded) {
  if (state_->constants.peak || state_->constants.least_speed)
    state_->screening = Screening(state_->problem, state_->cells, padded);
}

void BandRule::start(int beat) {
  State& s = *state_;
  const std::vector<Stimulus>& stimuli = s.problem.beats[beat].stimuli;
  std::ranges::fill(s.mask.lives, band::Life{});
  s.tiles = s.untouched;
  s.thicknesses.assign(s.owned.size(), std::nullopt);
  s.holds = true;
  // A negative stimulus can end a plateau early.
  s.freezes = (s.constants.peak || s.constants.least_speed) &&
              std::ranges::all_of(stimuli, [](const Stimulus& one) { return one.amplitude >= 0; });
  for (const Stimulus& stimulus : stimuli) s.plan(stimulus);
  s.wake_those_due(0);
}

const band::Mask& BandRule::mask() const { return state_->mask; }

std::span<const double> BandRule::rest(int period) const { return state_->lone.rest(period); }

void BandRule::note(std::span<const Sample> crossings) {
  for (const Sample& crossing : crossings) {
    Tile& tile = (*state_)[band::tile_of(state_->cells.owned().cell(crossing.cell))];
    --tile.uncrossed;
    tile.first_crossing = std::min(tile.first_crossing, band::period_of(crossing.step));
    tile.busy_until = std::max(tile.busy_until, band::period_of(crossing.step));
  }
}

void BandRule::observe(int period, const Departure& departure) {
  State& s = *state_;
  s.owned.for_each([&](Index at) {
    if (s[at].stirred != never || s.mask[at].wakes >= period) return;
    const Box cells = band::cells_of(at).intersect(s.cells.owned());
    if (departure(cells, rest(period)[0]) > s.constants.floor) s.stir(at, period);
  });
}

std::vector<Signal> BandRule::signals(int period, const Box& tiles) const {
  std::vector<Signal> all;
  all.reserve(tiles.size());
  tiles.for_each([&](Index at) {
    const Tile& tile = (*state_)[at];
    const Phase phase = tile.cells == 0 ? Phase::empty : state_->phase(at, period);
    all.push_back(News{phase, tile.stirred <= period, tile.depth}.packed());
  });
  return all;
}

bool BandRule::take(int period, const Box& tiles, std::span<const Signal> signals) {
  bool consistent = signals.size() == tiles.size();
  tiles.for_each([&](Index at) {
    consistent = consistent && state_->take(at, period, News::of(signals[tiles.index(at)]));
  });
  return consistent;
}

void BandRule::decide(int period, const Departure& departure) {
  State& s = *state_;
  s.mask.tiles.for_each([&](Index at) {
    if (s.mask[at].wakes == period && !s.woke_in_time(at, period, departure)) s.holds = false;
  });
  s.wake_those_due(period + 1);
  if (s.freezes) s.freeze(period);
}

bool BandRule::holds() const { return state_->holds; }

Bytes BandRule::save() const {
  return encode(
      Saved{Bytes::adopt(state_->tiles), Bytes::adopt(state_->mask.lives), state_->holds});
}

void BandRule::restore(const Bytes& saved) {
  const auto [tiles, lives, holds] = decode<Saved>(saved);
  State& s = *state_;
  ADHEX_CHECK(tiles.size() == std::span(s.tiles).size_bytes() &&
              lives.size() == std::span(s.mask.lives).size_bytes());
  s.tiles = tiles.to_vector<Tile>();
  std::ranges::copy(lives.to_vector<band::Life>(), s.mask.lives.begin());
  s.holds = holds;
}

}  // namespace adhex::model
