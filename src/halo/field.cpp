#include "halo/field.hpp"

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/pipeline.hpp"
#include "base/planted.hpp"
#include "base/two_sum.hpp"
#include "halo/lattice.hpp"

namespace adhex::halo {
namespace {

constexpr std::uint64_t cell_stride = 0x9e3779b97f4a7c15;
constexpr std::size_t runs_ahead = 48;
constexpr std::uint32_t line_values = 8;
constexpr std::integral_constant<std::size_t, line_values> whole_line;

std::uint64_t term(std::uint64_t key, double value) {
  const auto product = __uint128_t{key ^ std::bit_cast<std::uint64_t>(value)} * 0xe7037ed1a0b428db;
  return static_cast<std::uint64_t>(product) ^ static_cast<std::uint64_t>(product >> 64);
}

/// Into the second-level cache, which can wait for more lines at once than the first.
[[gnu::always_inline]] inline void prefetch(const double* value) {
  __builtin_prefetch(value, 0, 2);
}

/// Within a long run, and on into the next if that follows closely. It may pass the array's end.
[[gnu::always_inline]] inline void fetch_ahead(const double* value) {
  const auto address = std::bit_cast<std::uintptr_t>(value);
  prefetch(std::bit_cast<const double*>(address + runs_ahead * line_values * sizeof(double)));
}

/// What a loop has moved, and how that has changed the field's parity.
struct Moved {
  Tally tally;
  Parity changes = 0;

  void add(const Moved& other) {
    tally.add(other.tally);
    changes ^= other.changes;
  }
};

/// Calls move(cell's value in the field, its place in the route, note, changes), where note(value)
/// tallies. Both the field and `values` are fetched ahead, since one core's misses set the pace.
template <class Move>
Moved walk_runs(std::span<const Route::Run> runs, const Route::Runs& part, std::size_t place,
                double* field, const double* values, std::uint64_t salt, Move move) {
  Tally tally;
  Parity changes = 0;
  const auto walk_cells = [&](const Route::Run& run, std::size_t first, auto known_count) {
    const std::size_t count = known_count;
    std::uint64_t key = salt + (run.cell + first) * cell_stride;
    double* cells = field + run.offset + first;
#pragma GCC unroll 8
    for (std::size_t i = 0; i < count; ++i, key += cell_stride) {
      move(
          cells[i], place++,
          [&](double value) {
            ++tally.count;
            tally.hash += term(key, value);
          },
          changes);
    }
  };
  for (std::size_t r = part.begin; r < part.end; ++r) {
    prefetch(field + runs[std::min(r + runs_ahead, runs.size() - 1)].offset);
    if (values != nullptr) fetch_ahead(values + place);
    const Route::Run& run = runs[r];
    std::size_t first = 0;
    for (; first + line_values < run.count; first += line_values) {
      fetch_ahead(field + run.offset + first);
      if (values != nullptr) fetch_ahead(values + place);
      walk_cells(run, first, whole_line);
    }
    const std::size_t rest = run.count - first;
    rest == line_values ? walk_cells(run, first, whole_line) : walk_cells(run, first, rest);
  }
  return {tally, changes};
}

/// A long route is cut into stages, which idle threads may walk.
template <class Move>
Moved walk(const Route& route, const Selection& selection, double* field, const double* values,
           std::uint64_t salt, Move move) {
  const std::span<const Route::Runs> parts = route.parts();
  struct Stage {
    std::size_t part = 0;
    std::size_t place = 0;
    Moved moved;
  };
  const auto walk_stage = [&](Stage& stage, std::size_t end) {
    for (; stage.part < end; ++stage.part) {
      const Route::Runs& part = parts[stage.part];
      if (!selection.has(part.tile)) continue;
      stage.moved.add(walk_runs(route.runs(), part, stage.place, field, values, salt, move));
      stage.place += part.count;
    }
    return stage.moved;
  };
  Stage all;
  if (route.size() <= Route::part_values) return walk_stage(all, parts.size());
  std::vector<Stage> starts(1);
  for (; all.part < parts.size(); ++all.part) {
    if (all.place >= starts.back().place + Route::part_values) starts.push_back(all);
    if (selection.has(parts[all.part].tile)) all.place += parts[all.part].count;
  }
  starts.push_back(all);
  Pipeline::run(static_cast<int>(starts.size()) - 1, [&](Pipeline& /*pipeline*/, int number) {
    Stage stage{starts[number].part, starts[number].place};
    starts[number].moved = walk_stage(stage, starts[number + 1].part);
  });
  for (const Stage& stage : starts) all.moved.add(stage.moved);
  return all.moved;
}

/// A part's runs are short, so they are taken four values at a time.
using Four = double __attribute__((vector_size(32)));
using FourWords = std::int64_t __attribute__((vector_size(32)));

/// Calls with_four(first cell) as often as a run allows, and with_one(cell) for the rest.
void visit_cells(const Route& route, const Route::Runs& part, double* field, const auto& with_four,
                 const auto& with_one) {
  const std::span<const Route::Run> runs = route.runs();
  for (std::size_t r = part.begin, last = part.end; r < last; ++r) {
    prefetch(field + runs[std::min(r + runs_ahead, runs.size() - 1)].offset);
    double* cell = field + runs[r].offset;
    const double* end = cell + runs[r].count;
    for (; end - cell >= 4; cell += 4) with_four(cell);
    for (; cell < end; ++cell) with_one(*cell);
  }
}

Tally keeping(Parity* parity, const Moved& moved) {
  if (parity != nullptr) merge_into(*parity, moved.changes);
  return moved.tally;
}

}  // namespace

void Field::fetch(const Route& route) const {
  for (const Route::Run& run : route.runs()) __builtin_prefetch(cells_ + run.offset, 1);
}

Tally Field::hash(const Route& route, const Selection& tiles, std::uint64_t salt) const {
  const auto move = [](double cell, std::size_t, auto note, Parity&) { note(cell); };
  return walk(route, tiles, cells_, nullptr, salt, move).tally;
}

Tally Field::pack(const Route& route, const Selection& tiles, std::uint64_t salt,
                  double* values) const {
  const auto move = [=](double cell, std::size_t i, auto note, Parity&) { note(values[i] = cell); };
  return walk(route, tiles, cells_, values, salt, move).tally;
}

Tally Field::unpack(const Route& route, const Selection& tiles, std::uint64_t salt,
                    const double* values) const {
  const auto move = [=](double& cell, std::size_t i, auto note, Parity& changes) {
    replace(cell, values[i], changes);
    note(cell);
  };
  return keeping(parity_, walk(route, tiles, cells_, values, salt, move));
}

Tally Field::take(const Route& route, const Selection& tiles, std::uint64_t salt,
                  double* values) const {
  const auto move = [=](double& cell, std::size_t i, auto note, Parity& changes) {
    const double value = cell;
    replace(cell, 0, changes);
    note(values[i] = value);
  };
  return keeping(parity_, walk(route, tiles, cells_, values, salt, move));
}

Tally Field::add(const Route& route, const Selection& tiles, std::uint64_t salt,
                 const double* values, bool exposed) const {
  const auto add_one = [cells = cells_, errors = errors_](double& cell, double value, auto note,
                                                          Parity& changes) {
    if (errors == nullptr) {
      replace(cell, cell + value, changes);
    } else {
      add_keeping_error(cell, errors[&cell - cells], value, changes);
    }
    note(value);
  };
  if (!exposed) {
    const auto move = [=](double& cell, std::size_t i, auto note, Parity& changes) {
      add_one(cell, values[i], note, changes);
    };
    return keeping(parity_, walk(route, tiles, cells_, values, salt, move));
  }
  const std::size_t middle = route.size(tiles) / 2;
  const auto move = [&](double& cell, std::size_t i, auto note, Parity& changes) {
    const bool victim = i == middle;
    if (victim && planted("add-drops")) return;
    if (victim && planted("add-repeats")) add_one(cell, values[i], note, changes);
    const auto bits = std::bit_cast<std::uint64_t>(values[i]);
    const std::uint64_t flip = victim && planted("add-alters") ? 1 : 0;
    add_one(cell, std::bit_cast<double>(bits ^ flip), note, changes);
  };
  return keeping(parity_, walk(route, tiles, cells_, values, salt, move));
}

// Magnitudes are compared by their bits, among which those of NaN are the largest.
double Field::departure(const Route& route, const Route::Runs& part, double rest) const {
  constexpr std::int64_t magnitude = ~0ULL >> 1;
  std::int64_t furthest = 0;
  with_widest_vectors([&, rest](auto /*vectors*/) {
    FourWords of_fours{};
    std::int64_t of_ones = 0;
    const auto with_four = [&](const double* cells) {
      Four values;
      std::memcpy(&values, cells, sizeof values);
      const FourWords sizes = FourWords(values - rest) & magnitude;
      of_fours = sizes > of_fours ? sizes : of_fours;
    };
    visit_cells(route, part, cells_, with_four, [&](double cell) {
      of_ones = std::max(of_ones, std::bit_cast<std::int64_t>(cell - rest) & magnitude);
    });
    furthest = std::max({of_ones, +of_fours[0], +of_fours[1], +of_fours[2], +of_fours[3]});
  });
  return std::bit_cast<double>(furthest);
}

void Field::round(const Route& route, const Route::Runs& part, int exponent) const {
  constexpr int most_bits = 50;
  constexpr int widest = 900;
  const double largest = departure(route, part, 0);
  if (!std::isfinite(largest)) return;
  if (largest > 0) exponent = std::max(exponent, std::ilogb(largest) - most_bits);
  if (std::abs(exponent) > widest) return;
  const double shift = 1.5 * power_of_two(exponent + 52);
  with_widest_vectors([&, shift](auto /*vectors*/) {
    FourWords of_fours{};
    Parity changes = 0;
    const auto with_four = [&](double* cells) {
      Four values;
      std::memcpy(&values, cells, sizeof values);
      const Four rounded = (values + shift) - shift;
      std::memcpy(cells, &rounded, sizeof rounded);
      of_fours ^= FourWords(values) ^ FourWords(rounded);
    };
    visit_cells(route, part, cells_, with_four,
                [&](double& cell) { replace(cell, (cell + shift) - shift, changes); });
    keeping(parity_, {.changes = changes ^ of_fours[0] ^ of_fours[1] ^ of_fours[2] ^ of_fours[3]});
  });
}

}  // namespace adhex::halo
