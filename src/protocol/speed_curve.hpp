// How fast a plane front travels on a job's grid and at its step, for each conductivity.
#pragma once

#include <array>
#include <map>
#include <string>
#include <vector>

#include "base/fields.hpp"

namespace adhex {

/// Straight between its points, and beyond the last in proportion to the conductivity's root. At
/// about the first point the grid stops the front. Both functions pass on what is not positive.
struct SpeedCurve {
  std::vector<double> roots;   ///< Of conductivities in S/m, rising.
  std::vector<double> speeds;  ///< m/s, rising from 0.
  ADHEX_FIELDS(roots, speeds)

  double speed(double conductivity) const;
  double conductivity(double speed) const;
};

/// A front that is oblique to the grid feels both conductivities. So there is a curve for each of
/// some ratios of the other conductivity to the front's own, or one alone if that does not matter.
/// At a given speed the conductivity's root is straight between two ratios, and level beyond all.
struct SpeedTable {
  std::vector<double> ratios;  ///< Rising.
  std::vector<SpeedCurve> curves;
  ADHEX_FIELDS(ratios, curves)

  class Reader;

  bool feels_both() const { return curves.size() > 1; }
  double speed(double conductivity, double ratio) const;
  double conductivity(double speed, double ratio) const;
  SpeedCurve at(double ratio) const;
};

/// SpeedTable::speed() for the cells of a field. Each search starts where the last one ended.
class SpeedTable::Reader {
 public:
  explicit Reader(const SpeedTable& table) : table_(table) {}
  double speed(double conductivity, double ratio);

 private:
  const SpeedTable& table_;
  std::array<std::size_t, 5> places_{};
};

/// By the name of the conductivity.
using SpeedCurves = std::map<std::string, SpeedCurve>;
using SpeedTables = std::map<std::string, SpeedTable>;

/// A conductivity in S/m, or the velocity in m/s that it must give.
struct Conduction {
  double value = 0;
  bool is_velocity = false;
};

/// The conductivities along and across the fibres at which fronts go as `given`, which is positive.
std::array<double, 2> conductivities_for(const std::array<Conduction, 2>& given,
                                         const std::array<SpeedTable, 2>& tables);

/// For each conductivity, the name of the velocity that it gives.
inline const std::map<std::string, std::string> velocity_names{{"sigma_l", "velocity_l"},
                                                               {"sigma_t", "velocity_t"}};

}  // namespace adhex
