#include "halo/route.hpp"

#include <algorithm>
#include <limits>
#include <utility>

#include "base/error.hpp"
#include "base/hash.hpp"

namespace adhex::halo {

void Selection::find_bounds() {
  if (mask == nullptr) return;
  const Box all = mask->tiles;
  Box found{all.hi, all.lo};
  std::size_t first = 0;
  for (int x = all.lo[0]; x < all.hi[0]; ++x) {
    for (int y = all.lo[1]; y < all.hi[1]; ++y, first += all.extent(2)) {
      int begin = 0;
      int end = all.extent(2);
      while (begin < end && !has(first + begin)) ++begin;
      if (begin == end) continue;
      while (!has(first + end - 1)) --end;
      found.lo = {std::min(found.lo[0], x), std::min(found.lo[1], y),
                  std::min(found.lo[2], all.lo[2] + begin)};
      found.hi = {x + 1, std::max(found.hi[1], y + 1), std::max(found.hi[2], all.lo[2] + end)};
    }
  }
  bounds = found;
}

Route::Route(const Cells& cells, const Box& box, const Layout& layout, bool tiled)
    : tiles_(tiled ? band::tiles_of(box) : Box()) {
  Shapes shapes;
  if (tiled) {
    const Box tiles = band::Mask::tiles_around(cells.grid(), cells.owned());
    band::tiles_of(box).for_each([&](Index tile) {
      append(cells, box.intersect(band::cells_of(tile)), layout, tiles.index(tile), shapes);
    });
    // A codec then finds each of them where it expects a tile.
    std::ranges::stable_partition(
        parts_, [](const Runs& part) { return part.count == band::cells_of({}).size(); });
  } else {
    append(cells, box, layout, 0, shapes);
  }
  runs_.shrink_to_fit();
}

void Route::append(const Cells& cells, const Box& box, const Layout& layout, std::size_t tile,
                   Shapes& shapes) {
  std::vector<Run> runs;
  std::size_t count = 0;
  cells.for_each_run(box, [&](const CellRun& run) {
    const std::uint64_t first = cells.grid().global_index(run.first);
    for (int z = 0; z < run.count; ++z) {
      const std::size_t offset = layout(run.first + Index{0, 0, z});
      ADHEX_CHECK(offset < std::numeric_limits<std::uint32_t>::max());
      if (runs.empty() || runs.back().offset + runs.back().count != offset ||
          runs.back().key + key_of(runs.back().count) != key_of(first + z)) {
        runs.push_back({static_cast<std::uint32_t>(offset), 0, key_of(first + z)});
      }
      ++runs.back().count;
      if (++count % part_values == 0) add_part(runs, tile, shapes);
    }
  });
  if (!runs.empty()) add_part(runs, tile, shapes);
  size_ += count;
}

/// Uses up `runs`, whose offsets and keys count from 0.
void Route::add_part(std::vector<Run>& runs, std::size_t tile, Shapes& shapes) {
  Runs part{.tile = static_cast<std::uint32_t>(tile),
            .common_length = runs[0].count,
            .offset = std::ranges::min(runs, {}, &Run::offset).offset,
            .key = runs[0].key};
  for (Run& run : runs) {
    run.offset -= part.offset;
    run.key -= part.key;
    part.count += run.count;
    if (run.count != part.common_length) part.common_length = 0;
  }
  const auto [shape, is_new] = shapes.try_emplace(runs, runs_.size());
  if (is_new) runs_.insert(runs_.end(), runs.begin(), runs.end());
  part.begin = shape->second;
  part.end = part.begin + runs.size();
  parts_.push_back(part);
  runs.clear();
}

void Route::fetch_tables() const {
  if (parts_.empty()) return;
  __builtin_prefetch(parts_.data());
  for (std::size_t r = 0; r < runs_.size(); r += 64 / sizeof(Run)) __builtin_prefetch(&runs_[r]);
  __builtin_prefetch(&runs_.back());
}

std::size_t Route::size(const Selection& selection) const {
  if (selection.mask == nullptr) return size_;
  std::size_t size = 0;
  for (const Runs& part : parts(selection)) size += selection.has(part.tile) ? part.count : 0;
  return size;
}

bool Route::empty(const Selection& selection) const {
  return std::ranges::none_of(parts(selection),
                              [&](const Runs& part) { return selection.has(part.tile); });
}

void Route::list(const Selection& selection, std::size_t first, std::vector<Part>& parts) const {
  for (std::size_t i = 0, end = this->parts(selection).size(); i < end; ++i) {
    if (selection.has(parts_[i].tile))
      parts.push_back({static_cast<std::uint32_t>(first + i), parts_[i].count});
  }
}

std::uint64_t Route::tiles_hash(const Selection& selection, std::uint64_t salt) const {
  std::uint64_t hash = 0;
  for (const Runs& part : parts(selection)) {
    if (selection.has(part.tile)) hash += mix(salt + part.key);
  }
  return hash;
}

}  // namespace adhex::halo
