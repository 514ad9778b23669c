#include "formats/inputs/orientation.hpp"

#include <algorithm>
#include <atomic>

#include "formats/inputs/image.hpp"

namespace adhex::formats {
namespace {

/// Whether the voxels run along +x, +y and +z, to within half a voxel at the far corner.
bool is_upright(const Affine& affine, const Index& shape) {
  for (int axis = 0; axis < 3; ++axis) {
    if (shape[axis] == 1) continue;
    if (affine[axis][axis] <= 0) return false;
    for (const int other : {(axis + 1) % 3, (axis + 2) % 3}) {
      if (2 * std::abs(affine[other][axis]) * shape[axis] > affine[axis][axis]) return false;
    }
  }
  return true;
}

/// How the two readings of an array lie on an image, in cells.
struct Comparison {
  std::atomic<std::uint64_t> differing = 0;  ///< Where the image has a value.
  std::atomic<std::uint64_t> filled = 0;
  /// With a value where the image has none: as the grid is indexed, and as the voxels are.
  std::array<std::atomic<std::uint64_t>, 2> stray{};

  bool speaks_for(int reading) const {
    const std::uint64_t other = stray[1 - reading];
    return stray[reading] * 100 <= other && other >= 10 && other * 50 >= filled;
  }
};

Point value_at(const Image& image, const Point& position) {
  Point value{};
  image.read(position, value.data());
  std::ranges::replace_if(
      value, [](double part) { return !is_set(part) || is_missing_time(part); }, 0);
  return value;
}

void compare(const Volume& cells, const Grid& grid, const std::array<Image, 2>& readings,
             const Image& image, Comparison& found) {
  cells.for_each_slab([&](const Box& slab) {
    std::uint64_t differing = 0;
    std::uint64_t filled = 0;
    std::array<std::uint64_t, 2> stray{};
    slab.for_each([&](Index cell) {
      const Point position = grid.position(cell);
      const std::array values{value_at(readings[0], position), value_at(readings[1], position)};
      const bool inside = value_at(image, position) != Point{};
      differing += inside && values[0] != values[1];
      filled += values[0] != Point{};
      for (const int i : {0, 1}) stray[i] += !inside && values[i] != Point{};
    });
    found.differing += differing;
    found.filled += filled;
    for (const int i : {0, 1}) found.stray[i] += stray[i];
  });
}

}  // namespace

Affine affine_of(const Grid& grid) {
  Affine affine{};
  for (int axis = 0; axis < 3; ++axis) {
    affine[axis][axis] = grid.spacing[axis];
    affine[axis][3] = grid.origin[axis];
  }
  return affine;
}

ArrayPtr oriented(const ArrayPtr& array, int components, const Grid& grid,
                  const std::vector<NamedImage>& images, const Reporter& reporter) {
  if (array->affine || array->electrodes || array->description.in_grid_order) return array;
  const auto as_cells = Volume::of(array, grid.shape, components);
  for (const NamedImage& image : images) {
    const auto own = Volume::of(image.array, image.components);
    const Affine affine = image.array->affine.value_or(Affine{});
    if (!own || is_upright(affine, own->box().hi)) continue;
    const auto as_voxels = Volume::of(array, own->box().hi, components);
    if (!as_voxels) continue;
    Comparison found;
    if (as_cells) {
      compare(*as_cells, grid, {Image(*as_cells, affine_of(grid)), Image(*as_voxels, affine)},
              Image(*own, affine), found);
      if (found.differing == 0 || found.speaks_for(0)) return array;
    }
    if (!as_cells || found.speaks_for(1)) {
      reporter.note(fmt::format("its {} that it is indexed as the voxels of {} are",
                                as_cells ? "empty cells show" : "shape shows", image.name));
      return as_voxels->as_image(affine);
    }
    reporter.doubt(
        {"orientation",
         fmt::format(
             "it has no affine, and the voxels of {} are flipped or turned against the grid. "
             "It would be indexed along +x, +y and +z, and {} cells would differ if it is "
             "indexed as those voxels are",
             image.name, found.differing.load()),
         "If it was made from that image, save it as NIfTI with the same affine"});
    break;
  }
  return array;
}

}  // namespace adhex::formats
