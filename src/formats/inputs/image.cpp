#include "formats/inputs/image.hpp"

#include <algorithm>
#include <cmath>

namespace adhex::formats {
namespace {

/// In voxels. It puts a point on the face between two voxels in the one that lies higher in the
/// world, whatever rounding has done to it.
constexpr double voxel_slack = 1e-6;
/// The same along an axis of the world, where whole layers of cells can lie on faces. It allows for
/// an affine in single precision.
constexpr double layer_slack = 1e-3;

double applied(const Affine::value_type& row, const Point& p) {
  return row[0] * p[0] + row[1] * p[1] + row[2] * p[2] + row[3];
}

Point transformed(const Affine& m, const Point& p) {
  return {applied(m[0], p), applied(m[1], p), applied(m[2], p)};
}

double cofactor(const Affine& m, int row, int column) {
  const auto at = [&](int down, int right) { return m[(row + down) % 3][(column + right) % 3]; };
  return at(1, 1) * at(2, 2) - at(1, 2) * at(2, 1);
}

}  // namespace

double squared_distance(const Point& a, const Point& b) {
  const auto square = [&](int axis) { return (a[axis] - b[axis]) * (a[axis] - b[axis]); };
  return square(0) + square(1) + square(2);
}

ImageFrame::ImageFrame(const Affine& affine, const Index& shape)
    : to_world_(affine), shape_(shape) {
  double determinant = 0;
  for (int j = 0; j < 3; ++j) determinant += affine[0][j] * cofactor(affine, 0, j);
  if (!std::isnormal(determinant)) bad_input("its affine gives its voxels no volume");
  for (int i = 0; i < 3; ++i) {
    for (int j = 0; j < 3; ++j) {
      to_voxel_[i][j] = cofactor(affine, j, i) / determinant;
      to_voxel_[i][3] -= to_voxel_[i][j] * affine[j][3];
    }
    if (!std::isfinite(to_voxel_[i][3])) bad_input("its affine cannot be inverted");
    const Point edge{affine[0][i], affine[1][i], affine[2][i]};
    const double longest = std::ranges::max(edge, {}, [](double part) { return std::abs(part); });
    slack_[i] =
        std::copysign(std::ranges::count(edge, 0.0) == 2 ? layer_slack : voxel_slack, longest);
  }
}

Point ImageFrame::position(const Point& voxel) const { return transformed(to_world_, voxel); }
Point ImageFrame::voxel(const Point& position) const { return transformed(to_voxel_, position); }

Point ImageFrame::spacing() const {
  Point lengths;
  for (int axis = 0; axis < 3; ++axis) {
    const auto& row = to_world_[axis];
    const auto size = [](double entry) { return std::abs(entry); };
    const auto j = std::ranges::max_element(row.begin(), row.begin() + 3, {}, size) - row.begin();
    lengths[axis] =
        std::sqrt(squared_distance({to_world_[0][j], to_world_[1][j], to_world_[2][j]}, {}));
  }
  return lengths;
}

Grid ImageFrame::covering_grid(const Point& spacing) const {
  Grid grid{.spacing = spacing};
  for (int axis = 0; axis < 3; ++axis) {
    double lowest_centre = to_world_[axis][3];
    double centres = 0;
    double voxel = 0;
    for (int j = 0; j < 3; ++j) {
      lowest_centre += std::min(to_world_[axis][j] * (shape_[j] - 1), 0.0);
      centres += std::abs(to_world_[axis][j]) * (shape_[j] - 1);
      voxel += std::abs(to_world_[axis][j]);
    }
    const bool sheet = centres == 0;
    const double cells = sheet ? 1 : std::round((centres + voxel) / spacing[axis]);
    grid.shape[axis] = static_cast<int>(std::clamp(cells, 1.0, 1e9));
    grid.origin[axis] = lowest_centre + (sheet ? 0 : (spacing[axis] - voxel) / 2);
  }
  return grid;
}

bool ImageFrame::coincides(const Grid& grid) const {
  const Point own = spacing();
  const Point first = voxel(grid.origin);
  for (int axis = 0; axis < 3; ++axis) {
    if (!grid.thin(axis) && std::abs(own[axis] / grid.spacing[axis] - 1) > 1e-5) return false;
    if (std::abs(first[axis] - std::round(first[axis])) > 1e-2) return false;
  }
  return true;
}

Point ImageFrame::voxel_extent() const {
  Point sides{};
  for (int axis = 0; axis < 3; ++axis) {
    for (int j = 0; j < 3; ++j) sides[axis] += std::abs(to_world_[axis][j]);
  }
  return sides;
}

Box ImageFrame::near(const Point& position, double reach) const {
  const Point centre = voxel(position);
  Box box;
  for (int i = 0; i < 3; ++i) {
    const auto& row = to_voxel_[i];
    const double voxels =
        reach * std::sqrt(squared_distance({row[0], row[1], row[2]}, {})) + voxel_slack;
    const auto inside = [&](double place) {
      return static_cast<int>(place > 0 ? std::min(place, 1.0 * shape_[i]) : 0);
    };
    box.lo[i] = inside(std::ceil(centre[i] - voxels));
    box.hi[i] = inside(std::floor(centre[i] + voxels) + 1);
  }
  return box;
}

inline int Image::index_at(int axis, double place) const {
  const double from_face = place + 0.5;
  const double slack = frame_.slack()[axis];
  const int count = volume_.box().hi[axis];
  if (!(from_face >= -std::abs(slack) && from_face < count + std::abs(slack))) return -1;
  return std::clamp(static_cast<int>(from_face + slack), 0, count - 1);
}

std::optional<Index> Image::voxel_at(const Point& position) const {
  const Point place = frame_.voxel(position);
  const Index voxel{index_at(0, place[0]), index_at(1, place[1]), index_at(2, place[2])};
  return std::ranges::min(voxel) < 0 ? std::nullopt : std::optional(voxel);
}

void Image::read(const Grid& grid, const CellRun& run, int components, double* out) const {
  const Affine& to_voxel = frame_.to_voxel();
  const Point first = grid.position(run.first);
  const auto voxel_index = [&](int axis, double z) {
    return index_at(axis, applied(to_voxel[axis], {first[0], first[1], z}));
  };
  // An image that is not tilted has two indices that stay as they are.
  const std::array moves{to_voxel[0][2] != 0, to_voxel[1][2] != 0, to_voxel[2][2] != 0};
  const bool wraps = grid.wraps(2);
  Index voxel{voxel_index(0, first[2]), voxel_index(1, first[2]), voxel_index(2, first[2])};
  for (int i = 0; i < run.count; ++i, out += components) {
    const double z = wraps ? grid.position(run.first + Index{0, 0, i})[2]
                           : grid.origin[2] + (run.first[2] + i) * grid.spacing[2];
    bool is_new = i == 0;
#pragma GCC unroll 3
    for (int axis = 0; axis < 3; ++axis) {
      if (!moves[axis]) continue;
      const int index = voxel_index(axis, z);
      is_new |= index != voxel[axis];
      voxel[axis] = index;
    }
    if (!is_new) {
      for (int c = 0; c < components; ++c) out[c] = out[c - components];
    } else if (voxel[0] < 0 || voxel[1] < 0 || voxel[2] < 0) {
      std::fill_n(out, components, NAN);
    } else {
      volume_.read(voxel, out);
    }
  }
}

bool Image::read(const Point& position, double* out) const {
  const std::optional<Index> voxel = voxel_at(position);
  if (voxel) volume_.read(*voxel, out);
  return voxel.has_value();
}

std::optional<Point> Image::centre_of_voxel_at(const Point& position) const {
  const std::optional<Index> voxel = voxel_at(position);
  return voxel ? std::optional(frame_.position(as_point(*voxel))) : std::nullopt;
}

std::optional<double> Image::read_nearest(const Point& position, double reach,
                                          bool (*usable)(const double*), Point& out) const {
  // Nearly every search ends within a voxel or two, so it starts small.
  for (double radius = std::ranges::min(frame_.spacing()) * 1.5;; radius *= 2) {
    radius = std::min(radius, reach);
    std::optional<double> best;
    Point best_centre{};
    frame_.near(position, radius).for_each([&](Index voxel) {
      const Point centre = frame_.position(as_point(voxel));
      const double squared = squared_distance(position, centre);
      if (squared > radius * radius) return;
      // Of equally near voxels the lowest in the world wins, however the image is stored.
      const bool tie = best && std::abs(squared - *best) <= layer_slack * *best;
      if (tie ? centre >= best_centre : best && squared > *best) return;
      Point values{};
      volume_.read(voxel, values.data());
      if (!usable(values.data())) return;
      best = squared;
      best_centre = centre;
      out = values;
    });
    if (best) return std::sqrt(*best);
    if (radius == reach || radius == 0) return std::nullopt;
  }
}

}  // namespace adhex::formats
