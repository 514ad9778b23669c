// One quantity over the tissue, with all that is marked on it. The planes' figures and the view in
// three dimensions both draw it.
#pragma once

#include <string>
#include <vector>

#include "formats/report/samples.hpp"
#include "formats/report/scale.hpp"

namespace adhex::formats {

/// Below it, the data do not fix a field.
inline constexpr double least_trust = 0.5;

struct Mark {
  enum class Role : std::uint8_t { source, fitted, held_out, set_aside };
  Role role = Role::source;
  Point place{};       ///< mm
  double value = NAN;  ///< An electrode's, on the map's scale; or a source's start.
};

struct Map {
  std::string title;
  std::string unit;
  Picture values;
  Scale scale;
  double isochrone_step = 0;  ///< 0 draws none.
  Picture trust;              ///< Empty if all is trusted.
  Picture hatched;            ///< 1 where it is. It may be empty.
  std::string hatching;       ///< What that means.
  std::vector<Mark> marks;
  bool projected = false;   ///< Whether a plane shows every electrode, and not only those near it.
  bool on_surface = false;  ///< Whether it is also shown in three dimensions.
  bool summarised = false;  ///< Whether its usual values head the page.

  std::string caption() const { return unit.empty() ? title : title + ", " + unit; }
  /// Its sources, and at most this many of its electrodes.
  static std::vector<Mark> thinned(const std::vector<Mark>& marks, std::size_t most);
};

using Maps = std::vector<Map>;

}  // namespace adhex::formats
