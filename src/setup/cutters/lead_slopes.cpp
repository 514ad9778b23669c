#include "setup/cutters/lead_slopes.hpp"

#include <algorithm>
#include <optional>

#include "band/tiles.hpp"

namespace adhex::setup {
namespace {

/// That is a thousand times the slope. An electrode's field at 5 mm from a heart is within it.
constexpr double greatest_contrast = 1000 * band::tile_side;

}  // namespace

LeadSlopes::LeadSlopes(const Cells& cells, const Values& field) {
  Index size;
  for (int axis = 0; axis < 3; ++axis) size[axis] = cells.grid().thin(axis) ? 1 : 2;
  band::tiles_of(cells.owned()).for_each([&](Index tile) {
    Spread in_tile;
    std::optional<Box> element;
    cells.for_each_run(band::cells_of(tile).intersect(cells.owned()), [&](const CellRun& run) {
      const std::size_t first = cells.owned_index(run.first);
      for (int z = 0; z < run.count; ++z) {
        in_tile.add(field[first + z]);
        if (element) continue;
        const Box corners{run.first + Index{0, 0, z}, run.first + Index{0, 0, z} + size};
        if (cells.element_active(corners.lo) && corners.intersect(cells.owned()) == corners)
          element = corners;
      }
    });
    if (in_tile.count > 0) in_a_tile_ = std::max(in_a_tile_, in_tile.most - in_tile.least);
    if (!element) return;
    Spread in_element;
    element->for_each([&](Index cell) { in_element.add(field[cells.owned_index(cell)]); });
    in_an_element_ = std::min(in_an_element_, in_element.most - in_element.least);
  });
}

void LeadSlopes::add(const LeadSlopes& other) {
  in_a_tile_ = std::max(in_a_tile_, other.in_a_tile_);
  in_an_element_ = std::min(in_an_element_, other.in_an_element_);
}

bool LeadSlopes::is_flat_somewhere() const {
  return !(greatest_contrast * in_an_element_ > in_a_tile_);
}

}  // namespace adhex::setup
