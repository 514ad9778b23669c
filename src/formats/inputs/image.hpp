// An image sampled at points in the world. A point takes the voxel that holds it, unblended, so
// labels stay labels, bounds are kept, and nothing outside the tissue leaks into it.
#pragma once

#include <optional>

#include "formats/inputs/volume.hpp"
#include "grid/grid.hpp"

namespace adhex::formats {

/// Where an image lies, without its values.
class ImageFrame {
 public:
  /// An affine that flattens the image is bad input.
  ImageFrame(const Affine& affine, const Index& shape);

  Point position(const Point& voxel) const;
  Point voxel(const Point& position) const;
  const Affine& to_voxel() const { return to_voxel_; }
  /// The lengths of a voxel's edges, each filed under the world's axis that it is nearest to.
  Point spacing() const;
  /// The grid of this spacing whose cells tile the image's bounding box. At the image's own
  /// spacing they are its voxels; at half of it, each voxel is split in eight.
  Grid covering_grid(const Point& spacing) const;
  /// Whether the cells of `grid` are as far apart as the voxels, and at their centres.
  bool coincides(const Grid& grid) const;
  /// The sides of the box around one voxel, in mm.
  Point voxel_extent() const;
  /// The voxels that may have their centres within `reach` of a point.
  Box near(const Point& position, double reach) const;
  /// For each of its axes, what to add to a place in voxels so that a tie goes up in the world.
  const Point& slack() const { return slack_; }

 private:
  Point slack_{};
  Affine to_world_;
  Affine to_voxel_{};
  Index shape_;
};

class Image {
 public:
  Image(Volume volume, const Affine& affine)
      : volume_(std::move(volume)), frame_(affine, volume_.box().shape()) {}

  const ImageFrame& frame() const { return frame_; }
  const Volume& volume() const { return volume_; }

  /// False, with `out` untouched, for a point outside the image.
  bool read(const Point& position, double* out) const;

  /// The same for each cell of a run, with NaN for those outside the image.
  void read(const Grid& grid, const CellRun& run, int components, double* out) const;

  /// Of the voxel that read() takes.
  std::optional<Point> centre_of_voxel_at(const Point& position) const;

  /// Reads the nearest voxel within `reach` whose values are `usable`, and gives its distance.
  std::optional<double> read_nearest(const Point& position, double reach,
                                     bool (*usable)(const double*), Point& out) const;

 private:
  /// The index along `axis` of the voxel that holds a place in voxels, or -1.
  int index_at(int axis, double place) const;
  std::optional<Index> voxel_at(const Point& position) const;

  Volume volume_;
  ImageFrame frame_;
};

inline Point as_point(const Index& cell) { return {1.0 * cell[0], 1.0 * cell[1], 1.0 * cell[2]}; }

double squared_distance(const Point& a, const Point& b);

}  // namespace adhex::formats
