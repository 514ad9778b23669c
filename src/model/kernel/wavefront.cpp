#include "model/kernel/wavefront.hpp"

#include <xmmintrin.h>

#include <algorithm>
#include <limits>

#include "base/pipeline.hpp"
#include "model/scratch.hpp"

namespace adhex::model {
namespace {

constexpr int x_carry_lines = 2;
constexpr int y_carry_lines = 4;
constexpr int least_tile_rows = 12;
/// A smaller tile is done before a helper has woken up.
constexpr std::size_t least_tile_cells = 16384;
/// Cutting a block for more threads gained nothing: see journal/shared-blocks.md.
constexpr int most_runners = 4;

/// What a wavefront may span. A Xeon's third-level cache is slow, so it stays well within the
/// second. A Zen's is quick, and there taller tiles win because they read fewer rows twice.
std::size_t cache_bytes() { return (__builtin_cpu_is("amd") ? 5 : 1) << 20; }

/// The most rows for which the planes that a wavefront spans fit into the cache.
int fitting_rows(const Pencils& pencils, Pass pass, int steps, int states) {
  const bool reverse = pass == Pass::reverse;
  const int kept = (reverse ? 2 : 1) * (states + tensor_lines);
  const int for_each_step = x_carry_lines + (reverse ? 3 : 0);
  const std::size_t lines = (steps + 1) * kept + steps * for_each_step;
  const std::size_t row_bytes = lines * pencils.per_plane() * line_bytes;
  return std::max(static_cast<int>(cache_bytes() / row_bytes), least_tile_rows);
}

/// The fewest tiles of at most `most` rows, or more if that gives each helper as many.
int tile_count(const Pencils& pencils, int rows, int most) {
  const int fitting = (rows + most - 1) / most;
  const int worthwhile = std::min<int>(rows / least_tile_rows, pencils.size() / least_tile_cells);
  if (worthwhile <= fitting || pencils.planes() == 1) return fitting;
  const int runners = std::min(Pipeline::runners(), most_runners);
  return std::min((fitting + runners - 1) / runners * runners, worthwhile);
}

}  // namespace

Wavefront::Wavefront(const Pencils& pencils, Pass pass, int steps, int states)
    : pencils_(pencils), numbers_(pass == Pass::tangent ? 2 : 1) {
  add_stages(pass, steps);
  const int span = rows_.end - rows_.begin;
  const int tiles = tile_count(pencils, span, fitting_rows(pencils, pass, steps, states));
  tile_rows_ = (span + tiles - 1) / tiles;
  allot_scratch();
}

void Wavefront::add_stages(Pass pass, int steps) {
  const Cells& cells = pencils_.cells();
  const auto box = [&](int step) {
    return pencils_.local(cells.grid().pad(cells.owned(), cells.depth() - step));
  };
  rows_ = {pencils_.rows(), 0};
  for (int n = 0; n < steps; ++n) {
    const int step = pass == Pass::reverse ? steps - 1 - n : n;
    Stage stage{step, box(step), box(step + 1)};
    // The uppermost cells are only read, unless they go on the tape or have an adjoint.
    if (pass == Pass::forward || pass == Pass::tangent) stage.visited.hi = stage.live.hi;
    rows_ = {std::min(rows_.begin, stage.visited.lo[1] + n),
             std::max(rows_.end, stage.visited.hi[1] + n)};
    stages_.push_back(stage);
  }
}

void Wavefront::allot_scratch() {
  const std::size_t width = pencils_.per_plane() * pencil_width;
  const std::size_t y_plane = numbers_ * y_carry_lines * width;
  // With one tile no carry outlasts its slice, so all planes share one place in the cache.
  y_stride_ = tiles() > 1 ? y_plane : 0;
  const std::size_t y_size = y_plane + y_stride_ * pencils_.planes();
  double* next = scratch(Scratch::wavefront, stages_.size() * (y_size + width));
  for (Stage& stage : stages_) {
    stage.y_carries = std::exchange(next, next + y_size);
    stage.bars = std::exchange(next, next + width);
    std::fill_n(stage.bars, width, std::numeric_limits<double>::infinity());
    std::fill(stage.bars + stage.live.lo[2], stage.bars + stage.live.hi[2], 0);
  }
}

std::size_t Wavefront::x_carries_size() const {
  return numbers_ * x_carry_lines * pencils_.per_plane() * pencil_width * tile_rows_;
}

Wavefront::Tile Wavefront::begin_tile(int number) const {
  const std::size_t column = tile_rows_ * pencil_width;
  const std::size_t size = (2 * numbers_ + 1) * column + stages_.size() * x_carries_size();
  double* next = scratch(Scratch::tile, size);
  std::fill_n(next, size, 0);
  const auto take = [&](std::size_t count) { return std::exchange(next, next + count); };
  return {.number = number,
          .row = rows_.begin + number * tile_rows_,
          .x_carries = take(stages_.size() * x_carries_size()),
          .z_carries = take(numbers_ * column),
          .products = take(numbers_ * column),
          .zeros = take(column)};
}

void Wavefront::for_each(const std::function<void(Slice&)>& visit) const {
  const int steps = static_cast<int>(stages_.size());
  Pipeline::run(tiles(), [&](Pipeline& pipeline, int number) {
    const Tile tile = begin_tile(number);
    for (int front = 0; front < pencils_.planes() + steps - 1; ++front) {
      pipeline.follow(number, front);
      for (int n = 0; n < steps; ++n) visit_slice(tile, front, n, visit);
      pipeline.pass(number, front);
    }
    _mm_sfence();  // The tape's stores bypass the cache, and another thread may read them next.
  });
}

void Wavefront::visit_slice(const Tile& tile, int front, int n,
                            const std::function<void(Slice&)>& visit) const {
  const Stage& stage = stages_[n];
  const int x = front - n;
  const Range rows{std::max(tile.row - n, stage.visited.lo[1]),
                   std::min(tile.row - n + tile_rows_, stage.visited.hi[1])};
  if (x < stage.visited.lo[0] || x >= stage.visited.hi[0] || rows.begin >= rows.end) return;
  const std::span<const Run> runs = pencils_.plane(x);
  if (runs.empty()) return;

  const bool live = x >= stage.live.lo[0] && x < stage.live.hi[0];
  double* y_carries = stage.y_carries + x * y_stride_;
  Slice slice{.tile = tile.number,
              .x = x,
              .step = stage.step,
              .runs = runs,
              .next_runs = pencils_.plane(x + 1),
              .rows = rows,
              .box_row = stage.visited.lo[1],
              .live_rows = live ? Range{stage.live.lo[1], stage.live.hi[1]} : Range{},
              .bars = stage.bars,
              .tile_row = tile.row - n,
              .tile_rows = tile_rows_,
              .x_carries = tile.x_carries + n * x_carries_size(),
              .y_carries = y_carries,
              .z_carries = tile.z_carries,
              .products = tile.products,
              .lookahead = lookahead(tile.row, front, n),
              .forcing = tile.zeros};
  if (slice.next_runs.empty()) slice.next_runs = runs;
  if (slice.lookahead.runs.empty()) slice.lookahead.runs = runs;
  for (std::size_t i = 0; i < y_stride_; i += pencil_width) {
    __builtin_prefetch(y_carries + y_stride_ + i, 0, 2);
  }
  visit(slice);
}

Lookahead Wavefront::lookahead(int tile_row, int front, int n) const {
  const int steps = static_cast<int>(stages_.size());
  const bool last = front + 1 >= pencils_.planes();
  if (last) tile_row += tile_rows_;  // The next tile comes next. A sheet has no other plane.
  const Range rows{tile_row - (steps - 1), tile_row + tile_rows_ + 1};
  const int computed = steps * tile_rows_;
  return {
      .runs = pencils_.plane(last ? 0 : front + 1),
      .rows = rows,
      .skipped = static_cast<int>(line_bytes * n / steps),
      .pace = static_cast<int>((line_bytes * (rows.end - rows.begin) + computed - 1) / computed)};
}

}  // namespace adhex::model
