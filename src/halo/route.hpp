// A box of cells, compiled to runs of memory. A Field moves its values along it.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "band/mask.hpp"
#include "grid/cells.hpp"

namespace adhex::halo {

/// A count, and a hash of (salt, global cell, value) that no order changes.
struct Tally {
  std::uint64_t count = 0;
  std::uint64_t hash = 0;
  ADHEX_FIELDS(count, hash)

  void add(const Tally& other) {
    count += other.count;
    hash += other.hash;
  }
  bool operator==(const Tally&) const = default;
};

/// Where a simulated cell's value lies in an array.
using Layout = std::function<std::size_t(Index cell)>;

/// The tiles that take part in a copy.
struct Selection {
  const band::Mask* mask = nullptr;  ///< Null for all.
  int woken_by = 0;
  int period = 0;  ///< In which they are not yet frozen.
  /// If it is set, it holds all of them, so a route beyond it need not look at its own.
  std::optional<Box> bounds;

  static Selection awake(const band::Mask* mask, int period) { return {mask, period, period}; }
  bool has(std::size_t tile) const {
    if (mask == nullptr) return true;
    const band::Life& life = mask->lives[tile];
    return life.wakes <= woken_by && period < life.freezes;
  }
  /// Sets `bounds`, which hold until the mask next changes.
  void find_bounds();
  bool is_known_empty() const { return bounds && bounds->empty(); }
};

/// Consecutive values of a copy that are selected together.
struct Part {
  std::uint32_t number = 0;  ///< It is the same in every copy along the route.
  std::uint32_t count = 0;
};

/// The simulated cells of a box, in C order. If it is `tiled`, that is tile by tile, the whole ones
/// first, and in C order within each. Only then may a Selection have a mask, which must be the
/// block's.
class Route {
 public:
  /// Values that follow each other in memory, of cells that do so in the grid. The first one's
  /// offset and key count from its part's, so parts of one shape share their runs.
  struct Run {
    std::uint32_t offset;
    std::uint32_t count;
    std::uint64_t key;
    auto operator<=>(const Run&) const = default;
  };
  /// A part: a tile's runs, or else those of up to `part_values` cells.
  struct Runs {
    std::uint32_t tile;  ///< Its place in the mask.
    std::uint32_t count;
    std::uint32_t common_length;  ///< Of its runs, or 0 if they differ.
    std::uint32_t offset;
    std::uint64_t key;
    std::uint32_t begin;
    std::uint32_t end;
  };
  /// A selected part and the next such, or itself if it is the last.
  struct Leg {
    const Runs& part;
    const Runs& next;
  };
  static constexpr std::size_t part_values = 512;  ///< As many as a whole tile has.

  /// What a tally hashes for a cell's global index. The key of a sum is the sum of the keys.
  static constexpr std::uint64_t key_of(std::uint64_t cell) { return cell * 0x9e3779b97f4a7c15; }

  Route() = default;
  Route(const Cells& cells, const Box& box, const Layout& layout, bool tiled = false);

  std::size_t size(const Selection& selection = {}) const;
  bool empty(const Selection& selection) const;
  std::size_t part_count() const { return parts_.size(); }
  /// Appends the selected parts, numbered from `first`.
  void list(const Selection& selection, std::size_t first, std::vector<Part>& parts) const;
  /// Of the selected tiles' places in the grid.
  std::uint64_t tiles_hash(const Selection& selection, std::uint64_t salt) const;

  std::span<const Run> runs() const { return runs_; }
  std::span<const Runs> parts() const { return parts_; }
  /// Fetches those two into the cache, for a short route that is about to be walked.
  void fetch_tables() const;
  /// All, or none if it is plain that none is selected.
  std::span<const Runs> parts(const Selection& selection) const {
    const bool beyond = selection.is_known_empty() ||
                        (selection.bounds && selection.bounds->intersect(tiles_).empty());
    return beyond ? std::span<const Runs>() : parts_;
  }
  std::span<const Run> runs(const Runs& part) const {
    return {runs_.data() + part.begin, runs_.data() + part.end};
  }

  /// Calls visit(Leg) for each selected one of some parts.
  static void for_each_leg(std::span<const Runs> parts, const Selection& selection,
                           const auto& visit) {
    const Runs* waiting = nullptr;
    for (const Runs& part : parts) {
      if (!selection.has(part.tile)) continue;
      if (waiting != nullptr) visit(Leg{*waiting, part});
      waiting = &part;
    }
    if (waiting != nullptr) visit(Leg{*waiting, *waiting});
  }

 private:
  /// Where each distinct list of runs begins in `runs_`.
  using Shapes = std::map<std::vector<Run>, std::uint32_t>;

  void append(const Cells& cells, const Box& box, const Layout& layout, std::size_t tile,
              Shapes& shapes);
  void add_part(std::vector<Run>& runs, std::size_t tile, Shapes& shapes);

  std::vector<Run> runs_;
  std::vector<Runs> parts_;
  std::size_t size_ = 0;
  Box tiles_;
};

}  // namespace adhex::halo
