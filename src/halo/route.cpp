#include "halo/route.hpp"

#include <algorithm>
#include <bit>
#include <limits>
#include <utility>

#include "base/hash.hpp"
#include "base/pipeline.hpp"
#include "base/planted.hpp"
#include "base/two_sum.hpp"

namespace adhex::halo {
namespace {

constexpr std::uint64_t cell_stride = 0x9e3779b97f4a7c15;
constexpr std::size_t runs_ahead = 48;
constexpr std::uint32_t line_values = 8;
constexpr std::integral_constant<std::size_t, line_values> whole_line;
constexpr std::size_t part_values = 1 << 16;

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

}  // namespace

Route::Route(const Cells& cells, const Box& box, const Layout& layout, bool tiled) {
  if (tiled) {
    const Box tiles = band::Mask::tiles_around(cells.grid(), cells.owned());
    band::tiles_of(box).for_each([&](Index tile) {
      append(cells, box.intersect(band::cells_of(tile)), layout, tiles.index(tile));
    });
    // A codec then finds each of them where it expects a tile.
    std::ranges::stable_partition(
        parts_, [](const Runs& part) { return part.count == band::cells_of({}).size(); });
  } else {
    append(cells, box, layout, 0);
  }
  runs_.shrink_to_fit();
}

void Route::append(const Cells& cells, const Box& box, const Layout& layout, std::size_t tile) {
  bool fresh = true;
  cells.for_each_run(box, [&](const CellRun& run) {
    const std::uint64_t first = cells.grid().global_index(run.first);
    for (int z = 0; z < run.count; ++z) {
      const std::size_t offset = layout(run.first + Index{0, 0, z});
      ADHEX_CHECK(offset < std::numeric_limits<std::uint32_t>::max());
      const bool starts_part = std::exchange(fresh, false) || parts_.back().count == part_values;
      const auto runs = static_cast<std::uint32_t>(runs_.size());
      if (starts_part) parts_.push_back({static_cast<std::uint32_t>(tile), 0, runs, runs});
      if (starts_part || runs_.back().offset + runs_.back().count != offset ||
          runs_.back().cell + runs_.back().count != first + z) {
        runs_.push_back({static_cast<std::uint32_t>(offset), 0, first + z});
        ++parts_.back().end;
      }
      ++runs_.back().count;
      ++parts_.back().count;
    }
    size_ += run.count;
  });
}

void Route::fetch_tables() const {
  if (parts_.empty()) return;
  __builtin_prefetch(parts_.data());
  for (std::size_t r = 0; r < runs_.size(); r += 64 / sizeof(Run)) __builtin_prefetch(&runs_[r]);
  __builtin_prefetch(&runs_.back());
}

void Route::fetch_cells(const double* field) const {
  for (const Run& run : runs_) __builtin_prefetch(field + run.offset, 1);
}

std::size_t Route::size(const Selection& selection) const {
  if (selection.mask == nullptr) return size_;
  std::size_t size = 0;
  for (const Runs& part : parts_) size += selection.has(part.tile) ? part.count : 0;
  return size;
}

bool Route::empty(const Selection& selection) const {
  return std::ranges::none_of(parts_, [&](const Runs& part) { return selection.has(part.tile); });
}

void Route::list(const Selection& selection, std::size_t first, std::vector<Part>& parts) const {
  for (std::size_t i = 0; i < parts_.size(); ++i) {
    if (selection.has(parts_[i].tile)) parts.push_back({first + i, parts_[i].count});
  }
}

std::uint64_t Route::tiles_hash(const Selection& selection, std::uint64_t salt) const {
  std::uint64_t hash = 0;
  for (const Runs& part : parts_) {
    if (selection.has(part.tile)) hash += mix(salt + runs_[part.begin].cell);
  }
  return hash;
}

/// Calls move(cell's value in the field, its place in the route, note), where note(value) tallies.
/// Both the field and `values` are fetched ahead, since one core's misses set the pace.
template <class Field, class Move>
Tally Route::walk_runs(const Runs& part, std::size_t place, Field* field, const double* values,
                       std::uint64_t salt, Move move) const {
  Tally tally;
  const auto walk_cells = [&](const Run& run, std::size_t first, auto known_count) {
    const std::size_t count = known_count;
    std::uint64_t key = salt + (run.cell + first) * cell_stride;
    Field* cells = field + run.offset + first;
#pragma GCC unroll 8
    for (std::size_t i = 0; i < count; ++i, key += cell_stride) {
      move(cells[i], place++, [&](double value) {
        ++tally.count;
        tally.hash += term(key, value);
      });
    }
  };
  for (std::size_t r = part.begin; r < part.end; ++r) {
    prefetch(field + runs_[std::min(r + runs_ahead, runs_.size() - 1)].offset);
    if (values != nullptr) fetch_ahead(values + place);
    const Run& run = runs_[r];
    std::size_t first = 0;
    for (; first + line_values < run.count; first += line_values) {
      fetch_ahead(field + run.offset + first);
      if (values != nullptr) fetch_ahead(values + place);
      walk_cells(run, first, whole_line);
    }
    const std::size_t rest = run.count - first;
    rest == line_values ? walk_cells(run, first, whole_line) : walk_cells(run, first, rest);
  }
  return tally;
}

/// A long route is cut into stages, which idle threads may walk.
template <class Field, class Move>
Tally Route::walk(Field* field, const double* values, std::uint64_t salt,
                  const Selection& selection, Move move) const {
  struct Stage {
    std::size_t part = 0;
    std::size_t place = 0;
    Tally tally;
  };
  const auto walk_stage = [&](Stage& stage, std::size_t end) {
    for (; stage.part < end; ++stage.part) {
      const Runs& part = parts_[stage.part];
      if (!selection.has(part.tile)) continue;
      stage.tally.add(walk_runs(part, stage.place, field, values, salt, move));
      stage.place += part.count;
    }
    return stage.tally;
  };
  Stage all;
  if (size_ <= part_values) return walk_stage(all, parts_.size());
  std::vector<Stage> starts(1);
  for (; all.part < parts_.size(); ++all.part) {
    if (all.place >= starts.back().place + part_values) starts.push_back(all);
    if (selection.has(parts_[all.part].tile)) all.place += parts_[all.part].count;
  }
  starts.push_back(all);
  Pipeline::run(static_cast<int>(starts.size()) - 1, [&](Pipeline& /*pipeline*/, int number) {
    Stage stage{starts[number].part, starts[number].place};
    starts[number].tally = walk_stage(stage, starts[number + 1].part);
  });
  for (const Stage& stage : starts) all.tally.add(stage.tally);
  return all.tally;
}

Tally Route::hash(const double* field, std::uint64_t salt, const Selection& selection) const {
  return walk(field, nullptr, salt, selection,
              [](double cell, std::size_t, auto note) { note(cell); });
}

Tally Route::read(const double* field, double* values, std::uint64_t salt,
                  const Selection& selection) const {
  return walk(field, values, salt, selection,
              [=](double cell, std::size_t i, auto note) { note(values[i] = cell); });
}

Tally Route::write(double* field, const double* values, std::uint64_t salt,
                   const Selection& selection) const {
  return walk(field, values, salt, selection,
              [=](double& cell, std::size_t i, auto note) { note(cell = values[i]); });
}

Tally Route::take(double* field, double* values, std::uint64_t salt,
                  const Selection& selection) const {
  return walk(field, values, salt, selection, [=](double& cell, std::size_t i, auto note) {
    note(values[i] = cell);
    cell = 0;
  });
}

Tally Route::add(double* field, const double* values, std::uint64_t salt, bool exposed,
                 const Selection& selection, double* errors) const {
  const auto add_one = [=](double& cell, double value, auto note) {
    if (errors == nullptr) {
      cell += value;
    } else {
      add_keeping_error(cell, errors[&cell - field], value);
    }
    note(value);
  };
  if (!exposed) {
    return walk(field, values, salt, selection,
                [=](double& cell, std::size_t i, auto note) { add_one(cell, values[i], note); });
  }
  const std::size_t middle = size(selection) / 2;
  return walk(field, values, salt, selection, [&](double& cell, std::size_t i, auto note) {
    const bool victim = i == middle;
    if (victim && planted("add-drops")) return;
    if (victim && planted("add-repeats")) add_one(cell, values[i], note);
    const auto bits = std::bit_cast<std::uint64_t>(values[i]);
    const std::uint64_t flip = victim && planted("add-alters") ? 1 : 0;
    add_one(cell, std::bit_cast<double>(bits ^ flip), note);
  });
}

}  // namespace adhex::halo
