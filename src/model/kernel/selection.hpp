// The lists of the lines in a set of tiles. An element conducts only if all its corners are in the
// set. A line is listed if any of its lanes is, and no entry leads to one that is not.
#pragma once

#include "model/kernel/links.hpp"
#include "model/kernel/slice.hpp"
#include "model/kernel/tile_set.hpp"

namespace adhex::model {

class Selection {
 public:
  /// With all lines. Both must outlive it.
  Selection(const Rows& rows, const Lists& stored);

  /// Only the planes whose tiles have changed get new lists.
  void select(TileSet tiles);

  const TileSet& tiles() const { return tiles_; }
  const List& list(int x) const { return *lists_[x]; }
  /// Where a plane starts when all lists are packed, and for planes() the end.
  std::ptrdiff_t packed_start(int x) const { return packed_starts_[x]; }
  std::ptrdiff_t packed_size() const { return packed_starts_.back(); }

  /// The planes from the first that has a line to the last.
  Range planes() const { return planes_; }
  struct Extent {
    Range rows;  ///< From the first that has a line to the last.
    int longest_list = 0;
    std::ptrdiff_t widest_list = 0;  ///< The stored lines from its first to its last.
  };
  Extent extent(Range planes) const;

  /// The lists that it has made, and its tables of them.
  Guarded guarded() const { return with_tables(guarded_lists(lists_, parity_, stored_)); }

 private:
  bool repeats(int x) const;
  std::shared_ptr<const List> make_list(int x) const;
  int mark_lanes(const TileSet& tiles, int x, std::uint8_t* lanes) const;
  void replace_list(int x);
  void count_lines();
  Guarded with_tables(Guarded guarded) const;

  const Rows& rows_;
  const Lists& stored_;
  TileSet tiles_;
  Lists lists_;
  Parity parity_ = 0;
  std::vector<std::ptrdiff_t> packed_starts_;
  Range planes_;
};

}  // namespace adhex::model
