#include "formats/inputs/blended_image.hpp"

#include <cmath>

namespace adhex::formats {
namespace {

/// NaN for a blank one.
double value_of_voxel(const Image& image, const Index& voxel) {
  double value = 0;
  if (image.volume().box().contains(voxel)) image.volume().read(voxel, &value);
  return value == 0 ? NAN : value;
}

/// The mean of the straight lines through the next two voxels in each direction, or NaN.
double continued_value(const Image& image, const Index& voxel) {
  double sum = 0;
  int lines = 0;
  for (int direction = 0; direction < 6; ++direction) {
    Index step{};
    step[direction / 2] = direction % 2 == 0 ? 1 : -1;
    const double value =
        2 * value_of_voxel(image, voxel + step) - value_of_voxel(image, voxel + step + step);
    if (std::isnan(value)) continue;
    sum += value;
    ++lines;
  }
  return lines > 0 ? sum / lines : NAN;
}

}  // namespace

double blended_value(const Image& image, const Point& position) {
  double own = NAN;
  if (!image.read(position, &own)) return own;
  const Point place = image.frame().voxel(position);
  double sum = 0;
  double weights = 0;
  Box{{}, {2, 2, 2}}.for_each([&](Index corner) {
    double weight = 1;
    for (int axis = 0; axis < 3; ++axis) {
      corner[axis] += static_cast<int>(std::floor(place[axis]));
      weight *= 1 - std::abs(place[axis] - corner[axis]);
    }
    double value = value_of_voxel(image, corner);
    if (std::isnan(value)) value = continued_value(image, corner);
    if (std::isnan(value) || weight == 0) return;
    sum += weight * value;
    weights += weight;
  });
  return weights > 0 ? sum / weights : own;
}

}  // namespace adhex::formats
