#include "model/stencil/wavefront.hpp"

#include "base/crew.hpp"
#include "model/scratch.hpp"

namespace adhex::model::stencil {
namespace {

/// A signal between two threads can take as long as a thousand cells, and each tile starts this
/// much later than the last.
constexpr std::ptrdiff_t cells_in_a_step = 2048;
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
      tiles_(tile_count(layout, stages, Crew::runners())),
      tile_length_(length_of_tiles(layout, stages, tiles_)),
      stride_(stride_of_processor()) {}

std::ptrdiff_t Wavefront::longest_tile(const Layout& layout, int stages) {
  return length_of_tiles(layout, stages, tile_count(layout, stages, 1));
}

/// The fronts come in turn, in each the stages, and in each of those the planes.
Visit Wavefront::visit_of(std::ptrdiff_t tile, std::ptrdiff_t number) const {
  const auto stage = static_cast<int>(number / stride_ % stages_);
  const std::ptrdiff_t front = number / (stride_ * stages_) * stride_ + number % stride_;
  const std::ptrdiff_t first = layout_.extent(stages_).line.begin + tile * tile_length_;
  return {stage, tile, front - stage * layout_.plane_reach(),
          Interval{0, tile_length_}.shifted(first - stage * layout_.reach())};
}

void Wavefront::sweep(const std::function<void(const Visit&)>& visit, std::size_t room) const {
  const std::ptrdiff_t fronts = layout_.planes() + (stages_ - 1) * layout_.plane_reach();
  const std::ptrdiff_t visits = round_up(fronts, stride_) * stages_;
  const std::ptrdiff_t batch = round_up(cells_in_a_step, tile_length_) / tile_length_;
  const auto steps = static_cast<int>(round_up(visits, batch) / batch);
  std::vector<Pipeline::Stage> stages(tiles_, {.steps = steps});
  for (int tile = 1; tile < tiles_; ++tile) stages[tile].leader = tile - 1;
  std::vector<std::optional<LentScratch>> lent(tiles_);
  std::vector<double*> rooms(tiles_);
  share_stages(stages, [&](int tile, int step) {
    if (step == 0 && room > 0)
      rooms[tile] = lent[tile].emplace(Scratch::windows).borrow(room, true);
    for (std::ptrdiff_t n = step * batch; n < std::min((step + 1) * batch, visits); ++n) {
      Visit next = visit_of(tile, n);
      next.room = rooms[tile];
      if (next.plane >= 0 && next.plane < layout_.planes()) visit(next);
    }
    if (step + 1 == steps) lent[tile].reset();
  });
}

}  // namespace adhex::model::stencil
