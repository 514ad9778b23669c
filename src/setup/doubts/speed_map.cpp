#include "setup/doubts/speed_map.hpp"

#include <algorithm>
#include <cmath>

namespace adhex::setup {

double Way::length() const { return std::sqrt(squared_distance(from, to)); }

SpeedMap::SpeedMap(const FieldSpec& speed, const JobFile& file, ArrayShelf& shelf, const Grid& grid)
    : grid_(grid), speed_(speed, shelf, grid) {
  if (file.grid.mask) mask_.emplace(*file.grid.mask, shelf, grid);
}

double SpeedMap::at(const Point& place) const {
  Index cell{};
  for (int axis = 0; axis < 3; ++axis) {
    const double nearest = std::round((place[axis] - grid_.origin[axis]) / grid_.spacing[axis]);
    cell[axis] = static_cast<int>(std::clamp(nearest, 0.0, grid_.shape[axis] - 1.0));
  }
  const Box box{cell, cell + Index{1, 1, 1}};
  return mask_ && !is_set(mask_->read(box).front()) ? NAN : speed_.read(box).front();
}

Speeds SpeedMap::along(const Way& way, double time) const {
  constexpr double most_places = 1024;
  double cells = 1;
  for (int axis = 0; axis < 3; ++axis) {
    cells = std::max(cells, way.extent(axis) / grid_.spacing[axis]);
  }
  const int places = static_cast<int>(std::min(std::ceil(cells), most_places));
  Speeds speeds;
  for (int i = 0; i < places && time > 0; ++i) {
    Point place{};
    for (int axis = 0; axis < 3; ++axis) {
      place[axis] = std::lerp(way.from[axis], way.to[axis], (i + 0.5) / places);
    }
    const double speed = at(place);
    speeds.add(speed);
    if (speed > 0) time -= way.length() / places / speed;
  }
  return speeds;
}

}  // namespace adhex::setup
