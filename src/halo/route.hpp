// A box of cells, compiled to runs of memory, and the loops that move values along it. Each loop
// tallies what it really moved, with the global cell that its own side worked out.
#pragma once

#include <cstdint>
#include <functional>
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
  int woken_from = 0;

  static Selection awake(const band::Mask* mask, int period) { return {mask, period, period}; }
  bool has(std::size_t tile) const {
    if (mask == nullptr) return true;
    const band::Life& life = mask->lives[tile];
    return woken_from <= life.wakes && life.wakes <= woken_by && period < life.freezes;
  }
};

/// Consecutive values of a copy that are selected together.
struct Part {
  std::size_t number = 0;  ///< It is the same in every copy along the route.
  std::size_t count = 0;
};

/// The simulated cells of a box, in C order. If it is `tiled`, that is tile by tile, the whole ones
/// first, and in C order within each. Only then may a Selection have a mask, which must be the
/// block's.
class Route {
 public:
  Route() = default;
  Route(const Cells& cells, const Box& box, const Layout& layout, bool tiled = false);

  std::size_t size(const Selection& selection = {}) const;
  bool empty(const Selection& selection) const;
  std::size_t part_count() const { return parts_.size(); }
  /// Appends the selected parts, numbered from `first`.
  void list(const Selection& selection, std::size_t first, std::vector<Part>& parts) const;
  /// Of the selected tiles' places in the grid.
  std::uint64_t tiles_hash(const Selection& selection, std::uint64_t salt) const;

  /// For a short route that is about to be walked: its own tables, and then the field's cells.
  void fetch_tables() const;
  void fetch_cells(const double* field) const;

  Tally hash(const double* field, std::uint64_t salt, const Selection& selection = {}) const;
  /// values = field
  Tally read(const double* field, double* values, std::uint64_t salt,
             const Selection& selection = {}) const;
  /// field = values
  Tally write(double* field, const double* values, std::uint64_t salt,
              const Selection& selection = {}) const;
  /// values = field, field = 0: the transpose of write().
  Tally take(double* field, double* values, std::uint64_t salt,
             const Selection& selection = {}) const;
  /// field += values: the transpose of read(). Tests can plant a bug in it where `exposed`.
  /// What the additions round away goes to `errors`, if it is given.
  Tally add(double* field, const double* values, std::uint64_t salt, bool exposed,
            const Selection& selection = {}, double* errors = nullptr) const;

 private:
  struct Run {
    std::uint32_t offset;
    std::uint32_t count;
    std::uint64_t cell;
  };
  /// A tile's runs, or else as many as are worth a thread's while.
  struct Runs {
    std::uint32_t tile;  ///< Its place in the mask.
    std::uint32_t count;
    std::uint32_t begin;
    std::uint32_t end;
  };

  void append(const Cells& cells, const Box& box, const Layout& layout, std::size_t tile);
  template <class Field, class Move>
  Tally walk(Field* field, const double* values, std::uint64_t salt, const Selection& selection,
             Move move) const;
  template <class Field, class Move>
  Tally walk_runs(const Runs& part, std::size_t place, Field* field, const double* values,
                  std::uint64_t salt, Move move) const;

  std::vector<Run> runs_;
  std::vector<Runs> parts_;
  std::size_t size_ = 0;
};

}  // namespace adhex::halo
