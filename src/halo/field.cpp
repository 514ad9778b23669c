#include "halo/field.hpp"

#include <algorithm>
#include <cmath>

#include "base/crew.hpp"
#include "base/planted.hpp"
#include "base/two_sum.hpp"
#include "halo/fours.hpp"
#include "halo/lattice.hpp"

namespace adhex::halo {
namespace {

/// Calls visit(count, offset, key) for up to four cells at a time, with a count that is a constant.
/// The other two count from the part's.
template <class Fours>
void visit_fours(std::span<const Route::Run> runs, std::uint32_t common_length, const auto& visit) {
  const auto visit_runs = [&](const auto& length_of) {
    for (const Route::Run& run : runs) {
      std::size_t offset = run.offset;
      FourWords key;
      Fours::spread(key, run.key);
      std::uint32_t left = length_of(run);
#pragma GCC unroll 2
      for (; left >= 4; left -= 4, offset += 4, key += Route::key_of(4))
        visit(fixed<4>, offset, key);
      if (left == 3) visit(fixed<3>, offset, key);
      if (left == 2) visit(fixed<2>, offset, key);
      if (left == 1) visit(fixed<1>, offset, key);
    }
  };
  // A tile's side, and the usual depths of ghosts.
  if (common_length == 8) return visit_runs([](const Route::Run&) { return 8U; });
  if (common_length == 4) return visit_runs([](const Route::Run&) { return 4U; });
  if (common_length == 3) return visit_runs([](const Route::Run&) { return 3U; });
  visit_runs([](const Route::Run& run) { return run.count; });
}

template <int count>
void keep_furthest(Four& furthest, const Four& values, double rest) {
  constexpr std::uint64_t size = ~0ULL >> 1;
  constexpr FourWords used{size, count > 1 ? size : 0, count > 2 ? size : 0, count > 3 ? size : 0};
  const auto sizes = Four(FourWords(values - rest) & used);
  furthest = sizes > furthest ? sizes : furthest;
}

double largest_of(const Four& four) {
  return std::max(std::max(+four[0], +four[1]), std::max(+four[2], +four[3]));
}

/// What a loop has moved, and how that has changed the field's parity.
struct Moved {
  FourWords hash{};
  FourWords changes{};
  Four furthest{};
  std::uint64_t count = 0;
};

/// Up to four cells that a loop has come to.
template <int count, class Fours>
struct Stop {
  std::size_t offset;  ///< From the part's first cell.
  std::size_t place;   ///< Among the part's values.
  const FourWords& keys;
  Moved& moved;

  void load(Four& to, const double* from) const { Fours::template load<count>(to, from); }
  void store(double* to, const Four& values) const { store_four<count>(to, values); }
  /// Lanes beyond the count must be 0.
  void replace(double* cells, const Four& old, const Four& values) const {
    moved.changes ^= FourWords(old) ^ FourWords(values);
    store(cells, values);
  }
  void note_departure(const Four& values, double rest) const {
    keep_furthest<count>(moved.furthest, values, rest);
  }
  /// Calls move(a Stop of one cell) for each.
  void for_each_cell(const auto& move) const {
    for (int lane = 0; lane < count; ++lane)
      move(Stop<1, Fours>{offset + lane, place + lane, keys + Route::key_of(lane), moved});
  }
  /// Each round is one to one, since its factor is even, so any change of one value changes the
  /// sum. With fewer rounds, like changes of several cells would cancel too often.
  void tally(const Four& values) const {
    constexpr std::uint64_t all = ~0ULL;
    constexpr FourWords used{all, count > 1 ? all : 0, count > 2 ? all : 0, count > 3 ? all : 0};
    FourWords words = FourWords(values) ^ keys;
    const auto mix_round = [&](std::uint32_t factor) {
      FourWords products = words;
      Fours::multiply_low_halves(products, factor);
      words ^= products;
    };
    mix_round(0xa0b428da);
#pragma GCC unroll 3
    for (const std::uint32_t factor : {0xe7037ed2, 0x9e3779b6, 0xbf58476e}) {
      Fours::swap_halves(words);
      mix_round(factor);
    }
    moved.hash += words & used;
    moved.count += count;
  }
};

/// Calls move(a Walk, a leg, its place among the values) for a whole route. A long one is cut into
/// stages, which idle threads may walk.
Tally walk_route(const Field& field, const Route& route, const Selection& selection,
                 std::uint64_t salt, const auto& move) {
  constexpr std::size_t stage_values = 1 << 16;  // So many are worth a thread's while.
  const std::span<const Route::Runs> parts = route.parts();
  struct Stage {
    std::size_t part = 0;
    std::size_t place = 0;
    Tally tally;
  };
  Stage all;
  std::vector<Stage> stages(1);
  for (; all.part < parts.size(); ++all.part) {
    if (all.place >= stages.back().place + stage_values) stages.push_back(all);
    if (selection.has(parts[all.part].tile)) all.place += parts[all.part].count;
  }
  stages.push_back(all);
  share_parts(static_cast<int>(stages.size()) - 1, [&](int number) {
    Stage& stage = stages[number];
    Walk walk(field, route, salt);
    Route::for_each_leg(parts.subspan(stage.part, stages[number + 1].part - stage.part), selection,
                        [&](Route::Leg leg) {
                          move(walk, leg, stage.place);
                          stage.place += leg.part.count;
                        });
    stage.tally = walk.tally();
  });
  for (const Stage& stage : stages) all.tally.add(stage.tally);
  return all.tally;
}

}  // namespace

/// Calls move(a Stop) for all of the part's cells. Returns the furthest departure that it noted.
template <class Move>
double Walk::walk(Route::Leg leg, Move move) {
  const Route::Runs& part = leg.part;
  if (!std::exchange(has_begun_, true)) field_.fetch(route_, part);
  // In a loop of their own, more of the fetches are under way at once.
  if (&leg.next != &part) field_.fetch(route_, leg.next);
  return with_fours([&]<class Fours>(Fours /*fours*/) {
    const Move own = move;
    const FourWords first_keys = FourWords{0, 1, 2, 3} * Route::key_of(1) + (salt_ + part.key);
    Moved moved;
    std::size_t place = 0;
    visit_fours<Fours>(route_.runs(part), part.common_length,
                       [&](auto count, std::size_t offset, const FourWords& key) {
                         const FourWords keys = first_keys + key;
                         own(Stop<count, Fours>{offset, place, keys, moved});
                         place += count;
                       });
    tally_.add({moved.count, moved.hash[0] + moved.hash[1] + moved.hash[2] + moved.hash[3]});
    changes_ ^= moved.changes[0] ^ moved.changes[1] ^ moved.changes[2] ^ moved.changes[3];
    return largest_of(moved.furthest);
  });
}

void Walk::hash(Route::Leg leg) {
  walk(leg, [cells = field_.cells_ + leg.part.offset](const auto& at) {
    Four four;
    at.load(four, cells + at.offset);
    at.tally(four);
  });
}

void Walk::pack(Route::Leg leg, double* values) {
  walk(leg, [cells = field_.cells_ + leg.part.offset, values](const auto& at) {
    Four four;
    at.load(four, cells + at.offset);
    at.store(values + at.place, four);
    at.tally(four);
  });
}

double Walk::unpack(Route::Leg leg, const double* values, std::optional<double> rest) {
  const auto unpack_four = [cells = field_.cells_ + leg.part.offset, values](const auto& at,
                                                                             Four& four) {
    Four old;
    at.load(four, values + at.place);
    at.load(old, cells + at.offset);
    at.replace(cells + at.offset, old, four);
    at.tally(four);
  };
  if (!rest) {
    return walk(leg, [=](const auto& at) {
      Four four;
      unpack_four(at, four);
    });
  }
  return walk(leg, [=, from = *rest](const auto& at) {
    Four four;
    unpack_four(at, four);
    at.note_departure(four, from);
  });
}

void Walk::take(Route::Leg leg, double* values, std::optional<int> exponent) {
  const double shift = exponent ? field_.rounding_shift(route_, leg.part, *exponent) : 0;
  const bool rounds = shift != 0;
  walk(leg, [cells = field_.cells_ + leg.part.offset, values, shift, rounds](const auto& at) {
    Four four;
    at.load(four, cells + at.offset);
    at.replace(cells + at.offset, four, Four{});
    if (rounds) four = (four + shift) - shift;
    at.store(values + at.place, four);
    at.tally(four);
  });
}

void Walk::round(Route::Leg leg, double shift) {
  walk(leg, [cells = field_.cells_ + leg.part.offset, shift](const auto& at) {
    Four four;
    at.load(four, cells + at.offset);
    at.replace(cells + at.offset, four, (four + shift) - shift);
  });
}

void Walk::add(Route::Leg leg, const double* values, std::optional<std::size_t> victim) {
  double* const cells = field_.cells_ + leg.part.offset;
  double* const errors = field_.errors_ == nullptr ? nullptr : field_.errors_ + leg.part.offset;
  const auto add_four = [=](const auto& at, const Four& four) {
    Four old;
    at.load(old, cells + at.offset);
    Four sum = old;
    if (errors == nullptr) {
      sum += four;
    } else {
      Four old_error;
      at.load(old_error, errors + at.offset);
      Four error = old_error;
      add_keeping_error(sum, error, four);
      at.replace(errors + at.offset, old_error, error);
    }
    at.replace(cells + at.offset, old, sum);
    at.tally(four);
  };
  if (!victim) {
    walk(leg, [=](const auto& at) {
      Four four;
      at.load(four, values + at.place);
      add_four(at, four);
    });
    return;
  }
  const int times = planted("add-drops") ? 0 : 1 + (planted("add-repeats") ? 1 : 0);
  const std::uint64_t flip = planted("add-alters") ? 1 : 0;
  walk(leg, [&](const auto& stop) {
    stop.for_each_cell([&](const auto& at) {
      const bool strikes = exposed_values_++ == *victim;
      Four four;
      at.load(four, values + at.place);
      if (strikes) four = Four(FourWords(four) ^ FourWords{flip, 0, 0, 0});
      for (int left = strikes ? times : 1; left > 0; --left) add_four(at, four);
    });
  });
}

void Field::fetch(const Route& route, const Route::Runs& part) const {
  constexpr std::size_t line_values = 8;
  const double* const cells = cells_ + part.offset;
  const std::span<const Route::Run> runs = route.runs(part);
#pragma GCC unroll 4
  for (const Route::Run& run : runs) fetch_line(cells + run.offset);
  if (part.count <= runs.size() * line_values) return;
  for (const Route::Run& run : runs) {
    for (std::size_t i = line_values; i < run.count; i += line_values)
      fetch_line(cells + run.offset + i);
  }
}

Tally Field::hash(const Route& route, const Selection& tiles, std::uint64_t salt) const {
  return walk_route(*this, route, tiles, salt,
                    [](Walk& walk, Route::Leg leg, std::size_t /*place*/) { walk.hash(leg); });
}

Tally Field::pack(const Route& route, const Selection& tiles, std::uint64_t salt,
                  double* values) const {
  return walk_route(*this, route, tiles, salt, [=](Walk& walk, Route::Leg leg, std::size_t place) {
    walk.pack(leg, values + place);
  });
}

Tally Field::unpack(const Route& route, const Selection& tiles, std::uint64_t salt,
                    const double* values) const {
  return walk_route(*this, route, tiles, salt, [=](Walk& walk, Route::Leg leg, std::size_t place) {
    walk.unpack(leg, values + place);
  });
}

double Field::departure(const Route& route, const Route::Runs& part, double rest) const {
  return with_fours([&, rest, cells = cells_ + part.offset]<class Fours>(Fours /*fours*/) {
    Four most{};
    visit_fours<Fours>(route.runs(part), part.common_length,
                       [&](auto count, std::size_t offset, const FourWords& /*key*/) {
                         Four four;
                         Fours::template load<count>(four, cells + offset);
                         keep_furthest<count>(most, four, rest);
                       });
    return largest_of(most);
  });
}

double Field::rounding_shift(const Route& route, const Route::Runs& part, int exponent) const {
  constexpr int most_bits = 50;
  constexpr int widest = 900;
  const double largest = departure(route, part, 0);
  if (!std::isfinite(largest)) return 0;
  if (largest > 0) exponent = std::max(exponent, std::ilogb(largest) - most_bits);
  return std::abs(exponent) > widest ? 0 : 1.5 * power_of_two(exponent + 52);
}

void Field::round(const Route& route, const Route::Runs& part, int exponent) const {
  const double shift = rounding_shift(route, part, exponent);
  if (shift != 0) Walk(*this, route, 0).round({part, part}, shift);
}

}  // namespace adhex::halo
