#include "setup/cutters/walls.hpp"

#include <algorithm>

#include "formats/inputs/fibre.hpp"

namespace adhex::setup {
namespace {

bool is_number(const double* value) { return !std::isnan(*value); }
bool is_direction(const double* f) { return unit_fibre({f[0], f[1], f[2]}).has_value(); }

}  // namespace

Spread borrow_at_walls(const Field& field, const Cells& cells, const Box& box, double reach,
                       Values& values) {
  const Image* image = field.resampled();
  if (image == nullptr) return {};
  const int components = field.components();
  const auto usable = components == 1 ? is_number : is_direction;
  Spread borrowed;
  cells.for_each(box, [&](Index cell, std::size_t i) {
    if (usable(&values[i * components])) return;
    Point found{};
    const auto distance = image->read_nearest(cells.grid().position(cell), reach, usable, found);
    if (!distance)
      reject_value(field, cells, box, i, "has no value" + advice_on_images(field, reach));
    std::copy_n(found.begin(), components, &values[i * components]);
    if (cells.owned().contains(cell)) borrowed.add(*distance);
  });
  return borrowed;
}

std::string advice_on_images(const Field& field, double reach) {
  if (field.resampled() == nullptr) return {};
  return fmt::format(
      " (the image is resampled: a cell outside it or in a {} voxel takes the "
      "nearest other voxel within wall_reach = {} mm)",
      field.components() == 1 ? "NaN" : "zero or NaN", reach);
}

std::string note_on_borrowing(const Spread& distances) {
  return fmt::format(
      "{} cells had no value in their own voxel and took the nearest, at most {:.3g} mm away",
      distances.count, distances.most);
}

}  // namespace adhex::setup
