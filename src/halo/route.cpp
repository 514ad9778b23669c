#include "halo/route.hpp"

#include <algorithm>
#include <limits>
#include <utility>

#include "base/error.hpp"
#include "base/hash.hpp"

namespace adhex::halo {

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

}  // namespace adhex::halo
