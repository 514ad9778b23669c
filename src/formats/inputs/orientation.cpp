#include "formats/inputs/orientation.hpp"

#include <algorithm>
#include <mutex>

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

/// Whether the field would have values only where the image has. A recording may have gaps
/// anywhere, and a region, a weight or a cotangent may overhang the tissue.
bool lies_within(Support field, Support image) {
  return field != Support::anywhere && image != Support::anywhere && image != Support::recorded;
}

/// Which cells lie outside an array's outline.
enum Outline : std::uint8_t { missing, missing_or_zero };
constexpr std::array outlines{missing, missing_or_zero};

/// How the two readings of an array lie on an image, in cells.
struct Comparison {
  /// As the grid is indexed, and as the voxels are.
  using Counts = std::array<std::uint64_t, 2>;

  std::uint64_t differing = 0;  ///< Not outside a mask.
  std::uint64_t filled = 0;
  Counts stray{};  ///< With a value where the image has none.
  /// Outside just one of an array's outline and the tissue's, by the kind of that outline.
  std::array<Counts, 2> off_outline{};

  void add(const Comparison& part) {
    differing += part.differing;
    filled += part.filled;
    for (const int i : {0, 1}) {
      stray[i] += part.stray[i];
      for (const Outline kind : outlines) off_outline[kind][i] += part.off_outline[kind][i];
    }
  }

  bool speaks_for(int reading, Support field, Support image) const {
    const auto favours = [&](const Counts& against) {
      const std::uint64_t other = against[1 - reading];
      return against[reading] * 100 <= other && other >= 10 && other * 50 >= filled;
    };
    // A zero that may be a value does not turn the mask.
    const bool are_zeros_outside = field != Support::tissue || image != Support::may_be_zero;
    return favours(off_outline[missing]) ||
           (are_zeros_outside && favours(off_outline[missing_or_zero])) ||
           (lies_within(field, image) && favours(stray));
  }
};

struct CellContent {
  Point value{};  ///< With 0 for what is missing.
  bool is_missing = true;

  bool is_outside(Outline outline) const {
    return outline == missing ? is_missing : value == Point{};
  }
  bool is_empty(Support support) const {
    return is_outside(support == Support::may_be_zero ? missing : missing_or_zero);
  }
};

CellContent content_at(const Image& image, const Point& position) {
  Point value{};
  if (!image.read(position, value.data())) return {};
  const bool is_missing = is_missing_time(value[0]);
  std::ranges::replace_if(value, is_missing_time, 0);
  return {value, is_missing};
}

Comparison compare(const Volume& cells, const Grid& grid, const std::array<Image, 2>& readings,
                   Support of_readings, const Image& image, Support of_image,
                   const std::optional<Image>& mask) {
  Comparison all;
  std::mutex mutex;
  cells.for_each_slab([&](const Box& slab) {
    Comparison found;
    slab.for_each([&](Index cell) {
      const Point position = grid.position(cell);
      const std::array read{content_at(readings[0], position), content_at(readings[1], position)};
      const CellContent voxel = content_at(image, position);
      const CellContent of_mask = mask ? content_at(*mask, position) : CellContent();
      const bool matters = !voxel.is_empty(of_image) || of_image != Support::tissue;
      found.differing += matters && read[0].value != read[1].value;
      found.filled += read[0].value != Point{};
      for (const int i : {0, 1}) {
        found.stray[i] += voxel.is_empty(of_image) && !read[i].is_empty(of_readings);
        // A mask is compared with the image, and any other array with the mask.
        const bool is_mask = of_readings == Support::tissue;
        const bool is_tissue = !(is_mask ? read[i] : of_mask).is_empty(Support::tissue);
        for (const Outline kind : outlines) {
          if (is_mask || mask)
            found.off_outline[kind][i] += (is_mask ? voxel : read[i]).is_outside(kind) == is_tissue;
        }
      }
    });
    const std::scoped_lock lock(mutex);
    all.add(found);
  });
  return all;
}

std::optional<Image> image_of(const ArrayPtr& placed, const Grid& grid) {
  if (!placed) return std::nullopt;
  const auto volume = placed->affine ? Volume::of(placed, 1) : Volume::of(placed, grid.shape, 1);
  if (!volume) return std::nullopt;
  return Image(*volume, placed->affine.value_or(affine_of(grid)));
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
                  const ArrayPtr& mask, const Reporter& reporter) {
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
    if (as_cells) {
      found =
          compare(*as_cells, grid, {Image(*as_cells, affine_of(grid)), Image(*as_voxels, affine)},
                  field.support, Image(own, affine), image.support, image_of(mask, grid));
      if (found.differing == 0) continue;
      if (found.speaks_for(0, field.support, image.support)) return array;
    }
    if (!as_cells || found.speaks_for(1, field.support, image.support)) {
      reporter.note(fmt::format("its {} that it is indexed as the voxels of {} are",
                                as_cells ? "empty cells show" : "shape shows", image.name));
      return as_voxels->as_image(affine);
    }
    if (!undecided.empty()) continue;
    undecided = fmt::format(
        "it has no affine, and the voxels of {} are flipped or turned against the grid. It would "
        "be indexed along +x, +y and +z, and {} cells would differ if it is indexed as those "
        "voxels are",
        image.name, found.differing);
  }
  if (undecided.empty()) return array;
  reporter.doubt({"orientation", undecided,
                  "If it was made from that image, save it as NIfTI with the same affine, or with "
                  "the same axes and coordinates"});
  return array;
}

}  // namespace adhex::formats
