#include "halo/route.hpp"

#include <algorithm>
#include <bit>
#include <limits>

#include "base/pipeline.hpp"
#include "base/planted.hpp"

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

Route::Route(const Cells& cells, const Box& box, const Layout& layout) {
  cells.for_each_run(box, [&](const CellRun& run) {
    const std::uint64_t first = cells.grid().global_index(run.first);
    for (int z = 0; z < run.count; ++z) {
      const std::size_t offset = layout(run.first + Index{0, 0, z});
      ADHEX_CHECK(offset < std::numeric_limits<std::uint32_t>::max());
      const bool follows = !runs_.empty() && runs_.back().offset + runs_.back().count == offset &&
                           runs_.back().cell + runs_.back().count == first + z;
      const bool starts_part = size_ + z == (part_ends_.size() + 1) * part_values;
      if (starts_part) part_ends_.push_back(runs_.size());
      if (starts_part || !follows)
        runs_.push_back({static_cast<std::uint32_t>(offset), 0, first + z});
      ++runs_.back().count;
    }
    size_ += run.count;
  });
  runs_.shrink_to_fit();
}

/// Calls move(cell's value in the field, its place in the route, note), where note(value) tallies.
/// Both the field and `values` are fetched ahead, since one core's misses set the pace.
template <class Field, class Move>
Tally Route::walk_part(std::size_t part, Field* field, const double* values, std::uint64_t salt,
                       Move move) const {
  Tally tally;
  std::size_t place = part * part_values;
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
  const std::size_t end = part < part_ends_.size() ? part_ends_[part] : runs_.size();
  for (std::size_t r = part == 0 ? 0 : part_ends_[part - 1]; r < end; ++r) {
    prefetch(field + runs_[std::min(r + runs_ahead, runs_.size() - 1)].offset);
    if (values != nullptr) prefetch(values + std::min(place + runs_ahead * line_values, size_));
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

template <class Field, class Move>
Tally Route::walk(Field* field, const double* values, std::uint64_t salt, Move move) const {
  if (part_ends_.empty()) return walk_part(0, field, values, salt, move);
  std::vector<Tally> tallies(part_ends_.size() + 1);
  Pipeline::run(static_cast<int>(tallies.size()), [&](Pipeline& /*pipeline*/, int part) {
    tallies[part] = walk_part(part, field, values, salt, move);
  });
  Tally total;
  for (const Tally& tally : tallies) total.add(tally);
  return total;
}

Tally Route::hash(const double* field, std::uint64_t salt) const {
  return walk(field, nullptr, salt, [](double cell, std::size_t, auto note) { note(cell); });
}

Tally Route::read(const double* field, double* values, std::uint64_t salt) const {
  return walk(field, values, salt,
              [=](double cell, std::size_t i, auto note) { note(values[i] = cell); });
}

Tally Route::write(double* field, const double* values, std::uint64_t salt) const {
  return walk(field, values, salt,
              [=](double& cell, std::size_t i, auto note) { note(cell = values[i]); });
}

Tally Route::take(double* field, double* values, std::uint64_t salt) const {
  return walk(field, values, salt, [=](double& cell, std::size_t i, auto note) {
    note(values[i] = cell);
    cell = 0;
  });
}

Tally Route::add(double* field, const double* values, std::uint64_t salt, bool exposed) const {
  const auto add_one = [](double& cell, double value, auto note) {
    cell += value;
    note(value);
  };
  if (!exposed) {
    return walk(field, values, salt,
                [=](double& cell, std::size_t i, auto note) { add_one(cell, values[i], note); });
  }
  return walk(field, values, salt, [&](double& cell, std::size_t i, auto note) {
    const bool victim = i == size_ / 2;
    if (victim && planted("add-drops")) return;
    if (victim && planted("add-repeats")) add_one(cell, values[i], note);
    const auto bits = std::bit_cast<std::uint64_t>(values[i]);
    const std::uint64_t flip = victim && planted("add-alters") ? 1 : 0;
    add_one(cell, std::bit_cast<double>(bits ^ flip), note);
  });
}

}  // namespace adhex::halo
