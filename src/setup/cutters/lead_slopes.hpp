// Whether a given lead field sees a front wherever that is. If it is flat where the front goes and
// steep further on, its signal is only the front's far tail, which rounding and sleep cut off.
#pragma once

#include "setup/cutters/cutting.hpp"

namespace adhex::setup {

class LeadSlopes {
 public:
  LeadSlopes() = default;
  /// Of a field's owned vector in one block.
  LeadSlopes(const Cells& cells, const Values& field);

  void add(const LeadSlopes& other);
  bool is_flat_somewhere() const;

 private:
  double in_a_tile_ = 0;             ///< The most by which it varies.
  double in_an_element_ = INFINITY;  ///< The least, of one element in each tile.
};

}  // namespace adhex::setup
