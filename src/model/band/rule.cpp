// Joins waking.hpp and freezing.hpp, and tells of tiles across blocks.
#include "model/band/rule.hpp"

#include <algorithm>

#include "base/codec.hpp"
#include "base/fingerprint.hpp"
#include "base/planted.hpp"
#include "model/band/bound.hpp"
#include "model/band/freezing.hpp"
#include "model/band/leaking.hpp"
#include "model/band/lingering.hpp"
#include "model/band/lone_cell.hpp"
#include "model/band/pace.hpp"
#include "model/band/premises.hpp"
#include "model/band/waking.hpp"
#include "model/guarded.hpp"
#include "model/tissue.hpp"

namespace adhex::model {
namespace {

enum class Phase : std::uint8_t { empty, asleep, awake, frozen };

Phase phase_of(const band::Life& life, int period) {
  if (period < life.wakes) return Phase::asleep;
  return life.awake(period) ? Phase::awake : Phase::frozen;
}

/// What a Signal holds.
struct News {
  Phase phase;
  Octants stirred;
  bool warned;
  int depth;
  int short_depth;

  Signal packed() const {
    return static_cast<Signal>(phase) | (warned ? 4U : 0U) | stirred << 3 |
           static_cast<Signal>(depth) << 11 | static_cast<Signal>(short_depth) << 32;
  }
  static News of(Signal signal) {
    return {static_cast<Phase>(signal & 3), static_cast<Octants>(signal >> 3 & all_octants),
            (signal & 4) != 0, static_cast<int>(static_cast<std::uint32_t>(signal) >> 11),
            static_cast<int>(std::min<Signal>(signal >> 32, deepest + 1))};
  }
};

bool can_follow(const News& news, const TileRecord& tile, Phase before, int period) {
  if (std::max(news.depth, news.short_depth) > deepest || (tile.stirred & ~news.stirred) != 0)
    return false;
  if (news.phase == Phase::empty) return before == Phase::asleep;
  if (news.phase == Phase::asleep) return before == Phase::asleep && period < tile.due;
  return news.phase == Phase::awake ? before != Phase::frozen : before != Phase::asleep;
}

bool take_news(const News& news, Index at, int period, TileTable& tiles) {
  band::Life& life = tiles.mask[at];
  const Phase before = phase_of(life, period);
  if (!can_follow(news, tiles[at], before, period)) return false;
  if (before == Phase::asleep && news.phase == Phase::awake) life.wakes = period;
  if (before == Phase::awake && news.phase == Phase::frozen) life.freezes = period;
  stir(at, news.stirred, period, tiles);
  if (news.warned) tiles[at].warned = std::min(tiles[at].warned, period);
  tiles[at].depth = news.depth;
  tiles[at].short_depth = news.short_depth;
  return true;
}

/// Whether a voltage of the box is within `near` of the threshold, which lies `rise` above rest.
bool touches(double threshold, double rise, double near, const Box& box, const Cells& cells,
             const Departure& departure) {
  for (const double side : {-rise, rise}) {
    if (departure(box, threshold + side) < rise - near) return false;
  }
  bool found = false;
  cells.for_each(box, [&](Index cell, std::size_t /*i*/) {
    found = found || departure({cell, cell + Index{1, 1, 1}}, threshold) <= near;
  });
  return found;
}

struct Saved {
  Bytes records;
  Bytes lives;
  bool holds = false;
  double amplification = 1;
  Risk risk = 0;
  ADHEX_FIELDS(records, lives, holds, amplification, risk)
};

}  // namespace

struct BandRule::State {
  State(const Problem& problem, const Cells& cells, const CellBand& band)
      : problem(problem),
        cells(cells),
        floor(band.floor),
        upstroke(upstroke_of(problem)),
        screen(band.peak && band.speed ? std::optional(Screen(problem)) : std::nullopt),
        resting(problem),
        freezing(problem, cells, band, width),
        untouched(cells),
        tiles(untouched) {}

  double ms_of(int periods) const { return periods * (band::period_steps * problem.dt); }
  bool aims_at_equal_bits() const { return width.resting_rim > 0; }

  Calm calm(int period) {
    const int since = period - last_stimulus;
    const double own = (since < 0 ? width.early_floor : 1) * width.floor * floor;
    return {resting.at(period)[0], own, since, lead(period), periods_to_cross(own, since >= 0)};
  }

  /// From when a voltage passes this floor. Both ends are seen only once a period.
  int periods_to_cross(double passed, bool is_cut) const {
    if (width.pace.fold_time == 0) return 0;
    const double ms = width.pace.fold_time * screen.value().folds_to(passed, is_cut);
    return static_cast<int>(std::min<double>(ms / ms_of(1) + 2, problem.steps));
  }

  /// A tile wakes up to two periods after the tail has come that near, and its rim must still rest.
  int lead(int period) const {
    constexpr int least = band::tile_side / 2;
    // Upstrokes after a stimulus, for which its tail outruns its front.
    constexpr double rush = 60;
    if (!aims_at_equal_bits()) return least;
    const double haste = rush * upstroke / ms_of(std::max(period - last_stimulus, 1));
    const double way = 2 * width.pace.cells_in_a_period * std::max(haste, 1.0);
    return static_cast<int>(
        std::clamp<double>(width.resting_rim + std::ceil(way), least, band::tile_side));
  }

  void check_rims(int period, const Departure& departure) {
    constexpr double most_floors = 100;
    const auto within = [&](int rim) {
      return departure_at_rims(period, rim, resting.at(period)[0], departure, cells, tiles);
    };
    if (aims_at_equal_bits()) {
      if (within(width.resting_rim) == 0) return;
      add_risk(certain_risk);
      if (problem.signals) holds = false;  // No estimate guards those.
    }
    // A band that has lost the bits may still be as good as the declared one.
    const double borne = std::max(width.floor * floor, width.resting_rim > 0 ? floor : 0);
    if (!(within(1) <= most_floors * borne)) holds = false;
  }

  /// It stops growing where it no longer matters, whatever the blocks.
  void add_risk(Risk risk) { tiles.risk = std::min(tiles.risk + risk, certain_risk); }

  void note(Index cell, int period) {
    TileRecord& tile = tiles[band::tile_of(cell)];
    if (is_past_horizon(tile, period)) holds = false;
    const int late = note_crossing(tile, cell, period);
    if (late > 0 && freezing.may_freeze_any() && aims_at_equal_bits())
      add_risk(screen.value().risk(width, ms_of(late), tile.timing.is_slow != 0));
  }

  /// Of a crossing. Its tile left rest before any that is near enough to matter had one. It may
  /// have woken long before, with a stimulus beyond a cavity.
  bool is_past_horizon(const TileRecord& tile, int period) const {
    return width.checks_horizon &&
           ms_of(period - std::min(tile.first_stirred, period)) > width.horizon;
  }

  /// A fingerprint that was wrong stays so.
  void set_width(const BandWidth& wanted) {
    constants ^= present_constants();
    width = wanted;
    constants ^= present_constants();
  }

  double threshold() const { return problem.parameters[threshold_parameter].uniform.value(); }
  double initial() const { return equation_of(problem).info().states.front().initial; }
  double rise() const { return threshold() - initial(); }

  /// Sleepers cross no threshold, so the cell that stands for them must keep far from it.
  bool rests(int period) {
    constexpr double farthest = 0.25;  // Of the way from its initial voltage.
    return resting.at(period)[0] - initial() < farthest * rise();
  }

  bool ends_near_threshold(const Departure& departure) const {
    const double near = rise() * reach_of_kinks(problem) / upstroke;
    bool found = false;
    tiles.owned.for_each([&](Index at) {
      if (!tiles.mask[at].awake(band::period_of(problem.steps - 1))) return;
      const Box box = band::cells_of(at).intersect(cells.owned());
      found = found || touches(threshold(), rise(), near, box, cells, departure);
    });
    return found;
  }

  Fingerprint present_constants() const {
    return fingerprint(floor, upstroke, screen, width, freezing.constants_fingerprint());
  }

  Guarded guarded_tiles() const {
    Guarded all = tiles.guarded(tiles_parity);
    all.add(std::span(&last_stimulus, 1));
    all.add(std::span(&holds, 1));
    return all;
  }
  /// The tiles have a parity from seal() to the next open(), which is while the cells are stepped.
  void seal() { tiles_parity = guarded_tiles().actual_parity(); }
  void open() {
    if (tiles_parity) guarded_tiles().check();
    tiles_parity.reset();
  }

  const Problem& problem;
  const Cells& cells;
  double floor;
  double upstroke;
  std::optional<Screen> screen;
  BandWidth width;
  RestingCell resting;
  Freezing freezing;
  TileTable untouched;
  TileTable tiles;
  int last_stimulus = 0;
  bool holds = true;
  Parity untouched_parity = untouched.guarded({}).actual_parity();
  std::optional<Parity> tiles_parity;
  Fingerprint constants = present_constants();
};

BandRule::BandRule(const Problem& problem, const Cells& cells)
    : state_(std::make_unique<State>(problem, cells, band_of(problem).value())) {}

BandRule::~BandRule() = default;

void BandRule::set_parameters(const Fields& padded) { state_->freezing.set_parameters(padded); }

void BandRule::start(int beat, const BandWidth& width) {
  State& s = *state_;
  s.set_width(width);
  s.tiles = s.untouched;
  s.untouched.guarded(s.untouched_parity).check();
  s.holds = true;
  s.freezing.start(s.problem.beats[beat], s.tiles);
  s.last_stimulus =
      plan_stimuli(s.problem.beats[beat], s.problem.rough, width.margin, s.cells, s.tiles);
  watch_stimuli(s.problem, s.problem.beats[beat], s.cells, s.tiles);
  wake_those_due(0, s.tiles);
  s.seal();
}

const BandWidth& BandRule::width() const { return state_->width; }

const band::Mask& BandRule::mask() const { return state_->tiles.mask; }

bool BandRule::leaks(Index tile, int period) const {
  return is_leaking(tile, period, state_->problem, state_->tiles);
}

Leak BandRule::leak(Index tile, int period, std::span<const double> adjoint) const {
  return leak_of(tile, period, adjoint, state_->problem, state_->upstroke, state_->tiles);
}

std::span<const double> BandRule::rest(int period) const { return state_->resting.at(period); }

void BandRule::note(std::span<const Sample> samples) {
  state_->open();
  const Box& owned = state_->cells.owned();
  for (const Sample& sample : samples) {
    if (sample.cell < owned.size())
      state_->note(owned.cell(sample.cell), band::period_of(sample.step));
  }
}

NearThreshold BandRule::near_threshold() const {
  // Grazes are rare, so a wide margin costs little. It covers a cell whose errors grow as it waits.
  constexpr double least_share = 1e-10;
  constexpr double amplification = 50;
  const Problem& problem = state_->problem;
  const double share =
      std::max(reach_of_kinks(problem, amplification) / upstroke_of(problem), least_share);
  const double near = problem.rough ? 0 : share * state_->rise();
  return {state_->threshold() - near, state_->threshold() + near};
}

void BandRule::note_graze() {
  state_->open();
  state_->holds = false;
}

void BandRule::observe(int period, const Departure& departure) {
  State& s = *state_;
  s.open();
  find_stirred(period, s.calm(period), departure, s.cells, s.tiles);
}

std::vector<Signal> BandRule::signals(int period, const Box& tiles) const {
  std::vector<Signal> all;
  all.reserve(tiles.size());
  tiles.for_each([&](Index at) {
    const TileRecord& tile = state_->tiles[at];
    const Phase phase = tile.cells == 0 ? Phase::empty : phase_of(mask()[at], period);
    all.push_back(
        News{phase, tile.stirred, tile.warned <= period, tile.depth, tile.short_depth}.packed());
  });
  return all;
}

bool BandRule::take(int period, const Box& tiles, std::span<const Signal> signals) {
  state_->open();
  bool sound = signals.size() == tiles.size();
  tiles.for_each([&](Index at) {
    sound = sound && take_news(News::of(signals[tiles.index(at)]), at, period, state_->tiles);
  });
  return sound;
}

void BandRule::decide(int period, const Departure& departure) {
  State& s = *state_;
  s.open();
  s.check_rims(period, departure);
  wake_those_due(period + 1, s.tiles);
  if (!s.freezing.decide(period, departure, s.tiles) || !s.rests(period)) s.holds = false;
  const double rest = s.resting.at(period)[0];
  const bool has_waited =
      !s.problem.rough && find_lingering(s.problem, period, rest, departure, s.cells, s.tiles);
  // The plateau behind that cell has aged meanwhile, so little of it has the coarse grain. No
  // deadline need show that, since the tail has waited too.
  if (has_waited && s.freezing.may_freeze_any()) s.add_risk(certain_risk);
  s.seal();
  plant_flip_at("flip-in-a-tiles-record", &s.tiles[s.tiles.owned.lo].uncrossed);
}

void BandRule::finish(const Departure& departure) {
  State& s = *state_;
  s.open();
  // A trial's band errs by far more than this looks for, and its coarse grain would round some
  // voltage of a large front to the threshold itself.
  const bool is_trial = s.problem.rough || !s.width.checks_horizon;
  if (!is_trial && s.ends_near_threshold(departure)) s.holds = false;
  s.seal();
}

void BandRule::check() const {
  const State& s = *state_;
  s.guarded_tiles().check();
  s.freezing.check_tissue();
  s.resting.check();
  if (s.constants != s.present_constants()) throw_corrupted("rule for sleeping tiles");
}

bool BandRule::holds() const { return state_->holds; }

double BandRule::amplification() const { return state_->tiles.amplification; }

Risk BandRule::risk() const { return width().resting_rim > 0 ? state_->tiles.risk : certain_risk; }

Bytes BandRule::save() {
  state_->open();
  state_->seal();
  const TileTable& tiles = state_->tiles;
  return encode(Saved{Bytes::adopt(tiles.records), Bytes::adopt(tiles.mask.lives), state_->holds,
                      tiles.amplification, tiles.risk});
}

void BandRule::restore(const Bytes& saved) {
  const auto [records, lives, holds, amplification, risk] = decode<Saved>(saved);
  TileTable& tiles = state_->tiles;
  ADHEX_CHECK(records.size() == std::span(tiles.records).size_bytes() &&
              lives.size() == std::span(tiles.mask.lives).size_bytes());
  tiles.records = records.to_vector<TileRecord>();
  std::ranges::copy(lives.to_vector<band::Life>(), tiles.mask.lives.begin());
  state_->holds = holds;
  tiles.amplification = amplification;
  tiles.risk = risk;
  state_->seal();
}

}  // namespace adhex::model
