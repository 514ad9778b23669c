// A wave equation's speed at places and along straight lines, where it varies.
#pragma once

#include "formats/inputs/field.hpp"
#include "setup/doubts/dispersion.hpp"

namespace adhex::setup {

/// From a source to a receiver, in mm.
struct Way {
  Point from{};
  Point to{};

  double length() const;
  double extent(int axis) const { return std::abs(to[axis] - from[axis]); }
};

class SpeedMap {
 public:
  SpeedMap(const FieldSpec& speed, const JobFile& file, ArrayShelf& shelf, const Grid& grid);

  const Field& field() const { return speed_; }
  /// That of the nearest cell. NaN outside the mask.
  double at(const Point& place) const;
  /// As far as a wave gets in this `time`.
  Speeds along(const Way& way, double time) const;

 private:
  Grid grid_;
  Field speed_;
  std::optional<Field> mask_;
};

}  // namespace adhex::setup
