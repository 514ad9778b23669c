#include <cmath>
#include <mutex>
#include <set>

#include "formats/parallel.hpp"
#include "setup/cutters/layout.hpp"
#include "setup/doubts/thin.hpp"

namespace adhex::setup {
namespace {

constexpr double most_dropped_share = 0.05;
/// Dropped cells that lie together and touch no simulated one make a wall from this many on.
constexpr std::size_t least_wall = 25;
/// mm. A bridge matters unless the front has a way round it within this distance.
constexpr double detour = 3;
/// What a bridge leads to matters from this many elements on.
constexpr std::uint64_t least_shore = 8;

/// The islands of `elements` that have a corner beside one of `cells`.
std::set<std::size_t> shores(const Islands& elements, const std::vector<Index>& cells) {
  std::set<std::size_t> found;
  for (const Index& cell : cells) {
    Box{{-2, -2, -2}, {2, 2, 2}}.for_each([&](Index offset) {
      const auto island = elements.at(cell + offset);
      if (island && elements.size(*island) >= least_shore) found.insert(*island);
    });
  }
  return found;
}

Box around(const std::vector<Index>& cells, const Grid& grid, double margin) {
  Box window = grid.box();
  for (int axis = 0; axis < 3; ++axis) {
    const auto [low, high] = std::ranges::minmax(cells, {}, [&](Index cell) { return cell[axis]; });
    const int more = static_cast<int>(std::clamp(margin / grid.spacing[axis], 4.0, 32.0));
    const int lo = low[axis] - more - 1;
    const int hi = high[axis] + more + 1;
    if (grid.wraps(axis) && (lo < 0 || hi > grid.shape[axis])) continue;
    window.lo[axis] = lo;
    window.hi[axis] = hi;
  }
  return window.intersect(grid.box());
}

/// Whether `cells` are only a tip beside a slanting cut, whose sides touch by corners all along.
bool is_beside_cut(const std::vector<Index>& cells, const Islands& elements) {
  std::set<std::size_t> by_faces;
  bool sides_touch = false;
  for (const Index& cell : cells) {
    neighbourhood.for_each([&](Index offset) {
      const auto side = island_of_corner(elements, cell + offset);
      if (!side) return;
      if (std::ranges::count(offset, 0) == 2) by_faces.insert(*side);
      neighbourhood.for_each([&](Index further) {
        sides_touch |= island_of_corner(elements, cell + offset + further).value_or(*side) != *side;
      });
    });
  }
  return sides_touch && by_faces.size() < 2;
}

bool is_bridge(const std::vector<Index>& cells, const Islands& elements, const Grid& grid) {
  // The narrow window settles most bumps of a surface, and costs little.
  return std::ranges::all_of(std::array{0.0, detour}, [&](double margin) {
    const Islands near = elements.within(around(cells, grid, margin));
    return shores(near, cells).size() > 1 && !is_beside_cut(cells, near);
  });
}

bool is_wall(const std::vector<Index>& cells, const Islands& elements) {
  if (cells.size() <= least_wall) return false;
  const std::size_t apart =
      std::ranges::count_if(cells, [&](Index cell) { return shores(elements, {cell}).empty(); });
  return apart >= least_wall && apart < cells.size();
}

Doubt too_thin(const std::string& mask, const std::string& finding, const Grid& grid) {
  return {"thin-tissue",
          fmt::format("{}: {}, since only tissue that is at least two cells thick is simulated",
                      mask, finding),
          fmt::format("Thicken it in the mask, or use a spacing of {:.3g} mm or less",
                      std::ranges::max(grid.spacing) / 2)};
}

}  // namespace

Anatomy find_anatomy(const model::Problem& problem, const Field& mask, int threads) {
  std::vector<CellRun> elements;
  std::vector<CellRun> dropped;
  std::mutex mutex;
  parallel_for(problem.partition().blocks().size(), threads, [&](std::size_t id) {
    const Bytes bits = cut_mask(problem, id, mask);
    if (bits.empty()) return;
    const Cells cells = block_cells(problem, id, bits);
    const Box masked = Cells::mask_box(problem.grid, cells.owned(), cells.depth());
    std::vector<CellRun> active;
    std::vector<CellRun> left_out;
    cells.owned().for_each([&](Index cell) {
      const std::size_t bit = masked.index(cell);
      if ((bits.data()[bit / 8] >> bit % 8 & 1) == 0) return;
      if (cells.element_active(cell)) append_cell(active, cell);
      if (!cells.simulated(cell)) append_cell(left_out, cell);
    });
    const std::lock_guard lock(mutex);
    elements.insert(elements.end(), active.begin(), active.end());
    dropped.insert(dropped.end(), left_out.begin(), left_out.end());
  });
  return {{problem.grid, std::move(elements)}, {problem.grid, std::move(dropped)}};
}

std::optional<Doubt> doubt_thin_tissue(const Anatomy& anatomy, const Grid& grid,
                                       std::uint64_t simulated, const std::string& mask) {
  std::uint64_t dropped = 0;
  for (std::size_t i = 0; i < anatomy.dropped.count(); ++i) dropped += anatomy.dropped.size(i);
  if (static_cast<double>(dropped) >
      most_dropped_share * static_cast<double>(dropped + simulated)) {
    return too_thin(mask, fmt::format("{} of its {} cells are lost", dropped, dropped + simulated),
                    grid);
  }
  for (const std::vector<Index>& cells : anatomy.dropped.cells()) {
    const bool wall = is_wall(cells, anatomy.elements);
    if (!wall && !is_bridge(cells, anatomy.elements, grid)) continue;
    return too_thin(mask,
                    fmt::format("a {} of {} cells at {} is lost", wall ? "wall" : "bridge",
                                cells.size(), describe(grid, cells[cells.size() / 2])),
                    grid);
  }
  return std::nullopt;
}

}  // namespace adhex::setup
