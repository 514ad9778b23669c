#include "setup/cutters/pixel_centres.hpp"

#include <algorithm>
#include <cmath>
#include <span>

#include "model/readout.hpp"
#include "setup/cutters/blank_patches.hpp"
#include "setup/cutters/fitted_points.hpp"

namespace adhex::setup {
namespace {

/// Of a cell. Places are rounded to it, so that the rounding of an image's header changes nothing.
constexpr double finest_share = 1.0 / 256;

struct PixelCell {
  std::uint64_t pixel;
  Index cell;
  Point way;  ///< From it to its voxel's centre, in cells.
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

double rounded(double cells) { return finest_share * std::round(cells / finest_share); }

/// In cells. It is 0 along a thin axis.
Point way_to(const Point& position, const Index& cell, const Grid& grid) {
  Point way = grid.position(cell);
  for (int axis = 0; axis < 3; ++axis)
    way[axis] = grid.thin(axis) ? 0 : (position[axis] - way[axis]) / grid.spacing[axis];
  return way;
}

/// All cells of each pixel whose centre may lie in `owned`.
Cells cells_around(const Box& owned, const Point& widths, const std::optional<Field>& mask,
                   const Grid& grid) {
  Index reach;
  for (int axis = 0; axis < 3; ++axis)
    reach[axis] = static_cast<int>(std::min<double>(widths[axis], grid.shape[axis])) + 4;
  return cells_of(grid, owned.grown(reach).intersect(grid.box()), mask);
}

/// Sorted by pixel, and then in C order.
std::vector<PixelCell> recorded_cells(const Field& map, const std::optional<Field>& weights,
                                      const Cells& cells) {
  const Box& box = cells.owned();
  const Values times = map.read(box);
  const Values weight = weights ? weights->read(box) : Values(times.size(), 1);
  const Image& image = *map.resampled();
  const Values pixels = pixels_of(image, cells);
  std::vector<PixelCell> found;
  cells.for_each(box, [&](Index cell, std::size_t i) {
    const std::size_t place = box.index(cell);
    if (is_missing_time(times[place])) return;
    // Its own block refuses a bad weight, unless the cell is paced.
    const double own = std::isfinite(weight[place]) ? std::max(weight[place], 0.0) : 0;
    const std::optional<Point> centre = image.centre_of_voxel_at(cells.grid().position(cell));
    found.push_back({static_cast<std::uint64_t>(pixels[i]), cell,
                     centre ? way_to(*centre, cell, cells.grid()) : Point{}, times[place], own});
  });
  std::ranges::stable_sort(found, {}, &PixelCell::pixel);
  return found;
}

/// The centre of the tissue in a box, where each cell reaches half way to the next. All in cells.
Point centre_of_tissue(const Point& middle, const Point& widths, const Cells& cells) {
  Point lo;
  Point hi;
  Box touched;
  for (int axis = 0; axis < 3; ++axis) {
    const double half = std::max(widths[axis] / 2, finest_share);
    lo[axis] = std::max(middle[axis] - half, -0.5);
    hi[axis] = std::min(middle[axis] + half, cells.grid().shape[axis] - 0.5);
    touched.lo[axis] = static_cast<int>(std::lround(lo[axis]));
    touched.hi[axis] = static_cast<int>(std::lround(hi[axis])) + 1;
  }
  Point moment{};
  double volume = 0;
  cells.for_each(touched.intersect(cells.owned()), [&](Index cell, std::size_t /*i*/) {
    Point centre;
    double part = 1;
    for (int axis = 0; axis < 3; ++axis) {
      const double from = std::max(lo[axis], cell[axis] - 0.5);
      const double to = std::min(hi[axis], cell[axis] + 0.5);
      centre[axis] = (from + to) / 2;
      part *= to - from;
    }
    volume += part;
    for (int axis = 0; axis < 3; ++axis) moment[axis] += part * centre[axis];
  });
  if (!(volume > 0)) return middle;
  for (double& sum : moment) sum /= volume;
  return moment;
}

double squared_way(const Point& from, const Point& to, const Grid& grid) {
  Point way;
  for (int axis = 0; axis < 3; ++axis) way[axis] = (to[axis] - from[axis]) * grid.spacing[axis];
  return squared_distance(way, {});
}

/// The tissue's cells, but for those in a patch with no time, which no front may reach.
class Readable {
 public:
  Readable(const Cells& around, std::span<const PixelCell> recorded, const Field& map)
      : cells(around), has_time_(around.owned().size()), blanks_(map, around.grid()) {
    for (const PixelCell& part : recorded) has_time_[cells.owned().index(part.cell)] = true;
  }
  bool has(const Index& cell) const {
    if (!cells.owned().contains(cell)) return false;
    return has_time_[cells.owned().index(cell)] || (cells.simulated(cell) && !blanks_.has(cell));
  }
  /// See Centre::is_blank().
  std::int32_t blank_corners(const model::Electrode& at) const {
    std::int32_t bits = 0;
    for (int i = 0;
         const auto& [cell, share] : model::shares_of(cells.grid(), at.element, at.fraction)) {
      if (share > 0 && !has_time_[cells.owned().index(cell)]) bits |= 1 << i;
      ++i;
    }
    return bits;
  }

  const Cells& cells;

 private:
  std::vector<bool> has_time_;
  mutable BlankPatches blanks_;
};

/// Puts it at `place`, in cells, and returns whether it may read all the cells that it needs.
bool put(model::Electrode& electrode, const Point& place, const Readable& readable) {
  for (int axis = 0; axis < 3; ++axis) {
    electrode.element[axis] = static_cast<int>(std::floor(place[axis]));
    electrode.fraction[axis] = place[axis] - electrode.element[axis];
  }
  const auto corners =
      model::shares_of(readable.cells.grid(), electrode.element, electrode.fraction);
  return std::ranges::all_of(corners, [&](const auto& corner) {
    return corner.second == 0 || readable.has(corner.first);
  });
}

/// Where it may not, it goes level with the pixel's nearest cell along as few axes as will do.
void put_in_tissue(model::Electrode& electrode, const Point& centre,
                   std::span<const PixelCell> pixel, const Readable& readable) {
  if (put(electrode, centre, readable)) return;
  const auto distance = [&](const Point& to) {
    return squared_way(centre, to, readable.cells.grid());
  };
  const Point nearest = as_point(std::ranges::min(pixel, {}, [&](const PixelCell& part) {
                                   return distance(as_point(part.cell));
                                 }).cell);
  Point best = nearest;
  Box{{}, {2, 2, 2}}.for_each([&](Index moved) {
    Point place;
    for (int axis = 0; axis < 3; ++axis) place[axis] = (moved[axis] == 1 ? nearest : centre)[axis];
    if (distance(place) < distance(best) && put(electrode, place, readable)) best = place;
  });
  put(electrode, best, readable);
}

model::Centre centre_of(std::span<const PixelCell> pixel, const Point& widths,
                        const Readable& readable) {
  const auto count = static_cast<double>(pixel.size());
  Point middle{};
  double later = 0;  // Voxels of a tilted image may share a pixel's cell.
  double weight = 0;
  for (const PixelCell& part : pixel) {
    for (int axis = 0; axis < 3; ++axis) middle[axis] += (part.cell[axis] + part.way[axis]) / count;
    later += part.time - pixel.front().time;
    weight += part.weight;
  }
  Point centre = centre_of_tissue(middle, widths, readable.cells);
  std::ranges::transform(centre, centre.begin(), rounded);
  model::Electrode at{.observed = pixel.front().time + later / count, .weight = weight / count};
  put_in_tissue(at, centre, pixel, readable);
  at.number = readable.blank_corners(at);
  return {at, pixel.front().pixel};
}

}  // namespace

bool has_own_centres(const Field& map, const Grid& grid) {
  const Image* image = map.resampled();
  if (image == nullptr) return false;
  const auto is_off = [&](const Index& cell) {
    Point voxel = image->frame().voxel(grid.position(cell));
    for (double& place : voxel) place = std::round(place);
    const Point way = way_to(image->frame().position(voxel), cell, grid);
    return std::ranges::any_of(way, [](double cells) { return rounded(cells) != 0; });
  };
  for (int axis = 0; axis < 3; ++axis) {
    for (Index cell{}; cell[axis] < grid.shape[axis]; ++cell[axis]) {
      if (is_off(cell)) return true;
    }
  }
  return false;
}

std::vector<model::Centre> centres_of(const Field& map, const std::optional<Field>& weights,
                                      const std::optional<Field>& mask, const Cells& cells) {
  const Grid& grid = cells.grid();
  const Point widths = pixel_widths(*map.resampled(), grid);
  const Cells around = cells_around(cells.owned(), widths, mask, grid);
  const std::vector<PixelCell> all = recorded_cells(map, weights, around);
  const Readable readable(around, all, map);
  std::vector<model::Centre> centres;
  for (auto first = all.begin(); first != all.end();) {
    const auto end =
        std::ranges::upper_bound(first, all.end(), first->pixel, {}, &PixelCell::pixel);
    const model::Centre centre = centre_of({std::exchange(first, end), end}, widths, readable);
    if (centre.electrode.weight > 0 && cells.owned().contains(centre.electrode.element))
      centres.push_back(centre);
  }
  return centres;
}

}  // namespace adhex::setup
