#include "formats/inputs/orientation.hpp"

#include <algorithm>
#include <atomic>

#include "formats/arrays/elements.hpp"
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
  std::atomic<std::uint64_t> differing = 0;  ///< Not outside a mask.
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
             const Image& image, bool is_mask, Comparison& found) {
  cells.for_each_slab([&](const Box& slab) {
    std::uint64_t differing = 0;
    std::uint64_t filled = 0;
    std::array<std::uint64_t, 2> stray{};
    slab.for_each([&](Index cell) {
      const Point position = grid.position(cell);
      const std::array values{value_at(readings[0], position), value_at(readings[1], position)};
      const bool inside = value_at(image, position) != Point{};
      differing += (inside || !is_mask) && values[0] != values[1];
      filled += values[0] != Point{};
      for (const int i : {0, 1}) stray[i] += !inside && values[i] != Point{};
    });
    found.differing += differing;
    found.filled += filled;
    for (const int i : {0, 1}) found.stray[i] += stray[i];
  });
}

/// Whether the field would have values only where the image has.
bool lies_within(Support field, Support image) {
  const auto fills_tissue = [](Support one) { return one <= Support::all_tissue; };
  return fills_tissue(image) || fills_tissue(field) ||
         (field == Support::weighted && image == Support::recorded);
}

/// The field's array as the image's was put in order, or null if it has too few or many axes. Its
/// own names and coordinates count for more.
ArrayPtr arranged_like(const NamedField& field, const Storage& image) {
  if (image.order.empty()) return field.array;
  Array like = *field.array;
  const Storage& own = field.array->storage;
  if (own.order.empty()) {
    const ArrayView& given = field.array->view;
    std::vector<int> order = image.order;
    if (field.components > 1) order.push_back(3);
    like.view.shape.assign(field.components > 1 ? 4 : 3, 1);
    like.view.strides.assign(like.view.shape.size(), 0);
    auto slot = order.begin();
    for (std::size_t axis = 0; axis < given.shape.size(); ++axis) {
      if (given.shape[axis] == 1) continue;
      if (slot == order.end()) return nullptr;
      like.view.shape[*slot] = given.shape[axis];
      like.view.strides[*slot++] = given.strides[axis];
    }
  }
  for (int axis = 0; axis < 3; ++axis) {
    if (image.falling[axis] && !own.falling[axis]) reverse_axis(like.view, axis);
  }
  return std::make_shared<Array>(std::move(like));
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

bool is_turned(const NamedField& field) {
  const Array& array = *field.array;
  const auto shape = Volume::own_shape(array, field.components);
  if (!shape) return false;
  return (array.affine && !is_upright(*array.affine, *shape)) ||
         !std::ranges::is_sorted(array.storage.order) || array.storage.falling != Storage{}.falling;
}

ArrayPtr oriented(const NamedField& field, const Grid& grid, const std::vector<NamedField>& turned,
                  const Reporter& reporter) {
  const ArrayPtr& array = field.array;
  if (array->affine || array->electrodes || array->description.in_grid_order) return array;
  const auto as_cells = Volume::of(array, grid.shape, field.components);
  std::string undecided;
  for (const NamedField& image : turned) {
    const Volume own = Volume::of(image.array, image.components).value();
    const Affine affine = image.array->affine.value_or(affine_of(grid));
    const ArrayPtr like = arranged_like(field, image.array->storage);
    const auto as_voxels = like ? Volume::of(like, own.box().hi, field.components) : std::nullopt;
    if (!as_voxels || (!as_cells && !image.array->affine && own.box().hi != grid.shape)) continue;
    Comparison found;
    const bool shows = lies_within(field.support, image.support);
    if (as_cells) {
      compare(*as_cells, grid, {Image(*as_cells, affine_of(grid)), Image(*as_voxels, affine)},
              Image(own, affine), image.support == Support::tissue, found);
      if (found.differing == 0) continue;
      if (shows && found.speaks_for(0)) return array;
    }
    if (!as_cells || (shows && found.speaks_for(1))) {
      reporter.note(fmt::format("its {} that it is indexed as the voxels of {} are",
                                as_cells ? "empty cells show" : "shape shows", image.name));
      return as_voxels->as_image(affine);
    }
    if (!undecided.empty()) continue;
    undecided = fmt::format(
        "it has no affine, and the voxels of {} are flipped or turned against the grid. It would "
        "be indexed along +x, +y and +z, and {} cells would differ if it is indexed as those "
        "voxels are",
        image.name, found.differing.load());
  }
  if (undecided.empty()) return array;
  reporter.doubt({"orientation", undecided,
                  "If it was made from that image, save it as NIfTI with the same affine, or with "
                  "the same axes and coordinates"});
  return array;
}

}  // namespace adhex::formats
