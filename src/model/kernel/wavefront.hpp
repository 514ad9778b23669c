// The order in which a round visits a block, so that all its steps share one pass over memory.
//
// The block is cut along y into tiles. A wavefront moves through each tile along x, with every step
// one plane and one row behind the step before it, and the planes between stay in the cache. No bit
// depends on the tiles' height, which differs between processors.
//
// A tile needs only that the one before it is a plane further on. So the tiles are the stages of a
// pipeline, and several threads can work on one block without any ghosts between them.
#pragma once

#include <functional>
#include <vector>

#include "model/kernel/pencils.hpp"
#include "model/kernel/slice.hpp"

namespace adhex::model {

enum class Pass : std::uint8_t { forward, taped, tangent, reverse };

class Wavefront {
 public:
  Wavefront(const Pencils& pencils, Pass pass, int steps, int states);

  int tiles() const { return (rows_.end - rows_.begin + tile_rows_ - 1) / tile_rows_; }
  /// The most rows of a slice.
  int tile_rows() const { return tile_rows_; }

  /// Visits each slice that has runs, after those that it depends on. Slices of different tiles
  /// may be visited at the same time, by this thread's helpers.
  void for_each(const std::function<void(Slice&)>& visit) const;

 private:
  /// The n-th step that the pass takes.
  struct Stage {
    int step;
    Box visited;
    Box live;
    double* bars;
    double* y_carries;
  };

  /// One tile, and the scratch of the thread that runs it.
  struct Tile {
    int number;
    int row;
    double* x_carries;  ///< Stage after stage.
    double* z_carries;
    double* products;
    const double* zeros;
  };

  void add_stages(Pass pass, int steps);
  void allot_scratch();
  std::size_t x_carries_size() const;
  Tile begin_tile(int number) const;
  void visit_slice(const Tile& tile, int front, int n,
                   const std::function<void(Slice&)>& visit) const;
  Lookahead lookahead(int tile_row, int front, int n) const;

  const Pencils& pencils_;
  std::size_t numbers_;  ///< For each cell in a carry: two with a tangent.
  std::vector<Stage> stages_;
  Range rows_;  ///< Those that the first stage's tiles must cover, for every stage to be covered.
  int tile_rows_ = 0;
  std::size_t y_stride_ = 0;  ///< From one plane's y carries to the next one's.
};

}  // namespace adhex::model
