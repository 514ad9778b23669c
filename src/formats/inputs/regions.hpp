// A fit's regions. Users label them with any whole numbers; the engine gets their ranks.
#pragma once

#include "formats/inputs/cutting.hpp"

namespace adhex::formats {

class RegionCutter {
 public:
  /// Reads the field once to find its labels.
  RegionCutter(Field field, const ForEachBlock& for_each_block);

  int count() const { return static_cast<int>(labels_.size()); }
  void cut(const Block& block) const;

 private:
  Field field_;
  Values labels_;  ///< Sorted.
};

}  // namespace adhex::formats
