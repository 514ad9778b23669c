// Writes arrays on the job's grid, each byte once.
//
// A block has only short rows of a file. So blocks are taken in strips, which lie along the file's
// rows, and a strip is written in long stretches, with the cells outside the tissue in their
// places. See journal/streamed-results.md.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "formats/result/canvas.hpp"
#include "formats/result_folder.hpp"

namespace adhex::formats {

/// The cells of the block at this place in Problem::blocks.
Cells result_cells(const Result& result, std::uint32_t place);

class Strip {
 public:
  /// One of its blocks that have tissue.
  struct Block {
    std::size_t number;   ///< Among those.
    std::uint32_t place;  ///< In Problem::blocks.
    Cells cells;
  };
  /// An owned vector for each of them.
  using Pieces = std::vector<Values>;

  /// `places` is a box of Partition::blocks().
  Strip(const Result& result, const Box& places, int threads);

  std::size_t block_count() const { return blocks_.size(); }
  /// These two call their argument on several threads.
  void for_each_block(const std::function<void(const Block&)>& visit) const;
  Pieces pieces(const std::function<Values(const Block&)>& make) const;

  struct Component {
    const Canvas* canvas;
    const Pieces* pieces;
  };
  /// Writes all components of one array, with `outside` at cells that are not simulated. Throws
  /// Unwritable.
  void paint(const std::vector<Component>& components, double outside) const;

 private:
  void paint_slice(const std::vector<Component>& components, double outside, const Box& box) const;

  Grid grid_;
  Box box_;
  int threads_;
  std::vector<Block> blocks_;
};

/// Covers the grid with strips that suit arrays in the order of `like`. It visits as many at once
/// as there are threads, within a bound on their cells.
void for_each_strip(const Result& result, const Canvas& like, int threads,
                    const std::function<void(const Strip&)>& visit);

}  // namespace adhex::formats
