#include "formats/inputs/pixel_centres.hpp"

#include <algorithm>
#include <cmath>
#include <span>

#include "formats/inputs/fitted_points.hpp"
#include "model/readout.hpp"

namespace adhex::formats {
namespace {

struct PixelCell {
  std::uint64_t pixel;
  Index cell;
  double time;
  double weight;
};

/// In cells. It is 0 along a thin axis.
Point pixel_widths(const Image& image, const Grid& grid) {
  Point widths = image.frame().voxel_extent();
  for (int axis = 0; axis < 3; ++axis)
    widths[axis] = grid.thin(axis) ? 0 : widths[axis] / grid.spacing[axis];
  return widths;
}

/// All cells of each pixel whose centre may lie in `owned`.
Cells cells_around(const Box& owned, const Image& image, const std::optional<Field>& mask,
                   const Grid& grid) {
  const Point widths = pixel_widths(image, grid);
  Index reach;
  for (int axis = 0; axis < 3; ++axis)
    reach[axis] = static_cast<int>(std::min<double>(widths[axis], grid.shape[axis])) + 2;
  return cells_of(grid, owned.grown(reach).intersect(grid.box()), mask);
}

/// Sorted by pixel, and then in C order.
std::vector<PixelCell> recorded_cells(const Field& map, const std::optional<Field>& weights,
                                      const Cells& cells) {
  const Box& box = cells.owned();
  const Values times = map.read(box);
  const Values weight = weights ? weights->read(box) : Values(times.size(), 1);
  const Values pixels = pixels_of(*map.resampled(), cells);
  std::vector<PixelCell> found;
  cells.for_each(box, [&](Index cell, std::size_t i) {
    const std::size_t place = box.index(cell);
    if (is_missing_time(times[place])) return;
    // Its own block refuses a bad weight, unless the cell is paced.
    const double own = std::isfinite(weight[place]) ? std::max(weight[place], 0.0) : 0;
    found.push_back({static_cast<std::uint64_t>(pixels[i]), cell, times[place], own});
  });
  std::ranges::stable_sort(found, {}, &PixelCell::pixel);
  return found;
}

model::Centre centre_of(std::span<const PixelCell> pixel, const Grid& grid) {
  const auto count = static_cast<double>(pixel.size());
  Point middle{};
  double later = 0;  // Voxels of a tilted image may share a pixel's cell.
  double weight = 0;
  for (const PixelCell& part : pixel) {
    for (int axis = 0; axis < 3; ++axis) middle[axis] += part.cell[axis];
    later += part.time - pixel.front().time;
    weight += part.weight;
  }
  model::Electrode at{.observed = pixel.front().time + later / count, .weight = weight / count};
  for (int axis = 0; axis < 3; ++axis) {
    middle[axis] /= count;
    at.element[axis] = static_cast<int>(middle[axis]);
    at.fraction[axis] = middle[axis] - at.element[axis];
  }
  const auto is_own = [&](const auto& corner) {
    return corner.second == 0 ||
           std::ranges::binary_search(pixel, corner.first, {}, &PixelCell::cell);
  };
  if (!std::ranges::all_of(model::shares_of(grid, at.element, at.fraction), is_own)) {
    at.fraction = {};
    at.element = std::ranges::min(pixel, {}, [&](const PixelCell& part) {
                   Point way;
                   for (int axis = 0; axis < 3; ++axis)
                     way[axis] = (part.cell[axis] - middle[axis]) * grid.spacing[axis];
                   return squared_distance(way, {});
                 }).cell;
  }
  return {at, pixel.front().pixel};
}

}  // namespace

bool has_wide_pixels(const Field& map, const Grid& grid) {
  const Image* image = map.resampled();
  return image != nullptr && std::ranges::max(pixel_widths(*image, grid)) > 1 + 1e-5;
}

std::vector<model::Centre> centres_of(const Field& map, const std::optional<Field>& weights,
                                      const std::optional<Field>& mask, const Cells& cells) {
  const Grid& grid = cells.grid();
  const std::vector<PixelCell> all =
      recorded_cells(map, weights, cells_around(cells.owned(), *map.resampled(), mask, grid));
  std::vector<model::Centre> centres;
  for (auto first = all.begin(); first != all.end();) {
    const auto end =
        std::ranges::upper_bound(first, all.end(), first->pixel, {}, &PixelCell::pixel);
    const model::Centre centre = centre_of({std::exchange(first, end), end}, grid);
    if (centre.electrode.weight > 0 && cells.owned().contains(centre.electrode.element))
      centres.push_back(centre);
  }
  return centres;
}

}  // namespace adhex::formats
