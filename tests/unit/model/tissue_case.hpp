// A seeded small cardiac problem with every input as an array over the whole grid.
#pragma once

#include <string_view>

#include "model/equation.hpp"
#include "support/random_grid.hpp"

namespace adhex::model {

struct TissueCase {
  /// Conductivities and fibres are fields, and are differentiated.
  explicit TissueCase(std::uint64_t seed, std::string_view model = "mitchell-schaeffer");
  TissueCase(std::uint64_t seed, std::string_view model, const Partition& partition);

  /// A case whose blocks are so wide along z that a pass cuts them into several strips along y.
  static TissueCase tiled(std::uint64_t seed);

  /// A case whose tiles wake and freeze at random, in blocks that are cut on them.
  static TissueCase masked(std::uint64_t seed, std::string_view model = "mitchell-schaeffer");

  /// Gives it such a mask.
  void scatter_lives();
  bool awake(Index cell, int step) const {
    return !mask || (*mask)[band::tile_of(cell)].awake(band::period_of(step));
  }

  /// Makes the parameter a differentiated field that varies by a tenth around `middle`.
  void vary(std::size_t parameter, double middle);
  void vary_all();
  /// Stops differentiating them. They are then in `layers` along z, or as they were.
  void fix_fibres(bool layers);

  double value(std::size_t parameter, Index cell) const;
  /// A seeded change of each differentiated parameter, in proportion to its values.
  Fields direction() const;
  TissueCase moved(const Fields& direction, double distance) const;

  std::uint64_t seed;
  const Equation* equation;
  Problem problem;
  testing::Tissue tissue;
  Fields fields;
  std::optional<band::Mask> mask;
  bool lean = seed % 3 == 2;
};

}  // namespace adhex::model
