// A fit's regions. Users label them with any whole numbers; the engine gets their ranks.
#pragma once

#include "formats/inputs/reporter.hpp"
#include "setup/cutters/cutting.hpp"

namespace adhex::setup {

class RegionCutter {
 public:
  /// Reads the field once to find its labels.
  RegionCutter(Field field, double wall_reach, const ForEachBlock& for_each_block,
               const Reporter& reporter);

  int count() const { return static_cast<int>(labels_.size()); }
  void cut(const Block& block) const;

 private:
  void weigh_zero(const ForEachBlock& for_each_block, const Reporter& reporter) const;

  Field field_;
  double wall_reach_;
  Values labels_;  ///< Sorted.
};

}  // namespace adhex::setup
