#include "model/stencil/wavefront.hpp"

#include <immintrin.h>

#include "base/pipeline.hpp"

namespace adhex::model::stencil {
namespace {

/// A signal between two threads can take as long as a thousand cells, and each tile starts this
/// much later than the last.
constexpr std::ptrdiff_t cells_between_marks = 2048;
constexpr std::ptrdiff_t shortest_tile = 512;
/// A tile's planes that taps read, and four of other arrays, should have about this many cells.
/// They then stay in the second-level cache.
constexpr std::ptrdiff_t cached_cells = 65'000;

std::ptrdiff_t swept(const Layout& layout, int stages) {
  return layout.extent(stages).line.size() + stages * layout.reach();
}

std::ptrdiff_t tile_count(const Layout& layout, int stages, int threads) {
  const auto parts = [&](std::ptrdiff_t length) {
    return std::max<std::ptrdiff_t>(swept(layout, stages) / length, 1);
  };
  const std::ptrdiff_t cached = parts(cached_cells / (2 * layout.plane_reach() + 5));
  return std::min(round_up(cached, threads), parts(std::max(shortest_tile, layout.reach())));
}

std::ptrdiff_t length_of_tiles(const Layout& layout, int stages, std::ptrdiff_t tiles) {
  return round_up(swept(layout, stages), tiles * group) / tiles;
}

/// A Xeon's third-level cache is slow, so a stage takes many planes before the next drives them out
/// of the second. AMD's is fast, but small when all cores use it, so there the stages keep close.
std::ptrdiff_t stride_of_processor() { return __builtin_cpu_is("amd") ? 2 : 32; }

}  // namespace

Wavefront::Wavefront(const Layout& layout, int stages)
    : layout_(layout),
      stages_(stages),
      tiles_(tile_count(layout, stages, Pipeline::runners())),
      tile_length_(length_of_tiles(layout, stages, tiles_)),
      stride_(stride_of_processor()) {}

std::ptrdiff_t Wavefront::longest_tile(const Layout& layout, int stages) {
  return length_of_tiles(layout, stages, tile_count(layout, stages, 1));
}

void Wavefront::cross(std::ptrdiff_t tile, const auto& visit) const {
  const Interval line =
      Interval{0, tile_length_}.shifted(layout_.extent(stages_).line.begin + tile * tile_length_);
  const std::ptrdiff_t end = layout_.planes() + (stages_ - 1) * layout_.plane_reach();
  for (Interval front{0, stride_}; front.begin < end; front = front.shifted(stride_)) {
    for (int stage = 0; stage < stages_; ++stage) {
      const Interval planes =
          front.shifted(-stage * layout_.plane_reach()).within({0, layout_.planes()});
      for (std::ptrdiff_t plane = planes.begin; plane < planes.end; ++plane) {
        visit(Visit{stage, tile, plane, line.shifted(-stage * layout_.reach())});
      }
    }
  }
}

void Wavefront::sweep(const std::function<void(const Visit&)>& visit) const {
  const auto batch = static_cast<int>(round_up(cells_between_marks, tile_length_) / tile_length_);
  Pipeline::run(static_cast<int>(tiles_), [&](Pipeline& pipeline, int tile) {
    int visits = 0;
    cross(tile, [&](const Visit& next) {
      if (visits % batch == 0) pipeline.follow(tile, visits / batch);
      visit(next);
      if (++visits % batch == 0) pipeline.pass(tile, visits / batch - 1);
    });
    _mm_sfence();  // The tape is written past the cache, and another thread may read it.
  });
}

}  // namespace adhex::model::stencil
