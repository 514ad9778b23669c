// An earlier fit's trust in the fields that this one holds fixed. See fit::held_trust_name.
#pragma once

#include "setup/cutters/cutting.hpp"

namespace adhex::setup {

class HeldTrustCutter {
 public:
  HeldTrustCutter(const JobFile& file, ArrayShelf& shelf, const Grid& grid);

  /// The least of them, and 0 where that fit had no tissue.
  void cut(const Block& block) const;

 private:
  std::vector<Field> fields_;
  double wall_reach_;
};

}  // namespace adhex::setup
