#include "model/interpolation.hpp"

#include <utility>

namespace adhex::model {

AxisShares shares_along(int axis, const Receiver& receiver, int radius) {
  const double fraction = receiver.fraction[axis];
  if (fraction == 0 || fraction == 1)
    return {receiver.element[axis] + static_cast<int>(fraction), {1}};
  AxisShares along{receiver.element[axis] + 1 - radius};
  for (int node = 1 - radius; node <= radius; ++node)
    along.shares.push_back(lagrange(node, fraction, radius));
  return along;
}

std::vector<CellShare> shares_of(const Receiver& receiver, int radius) {
  std::vector<CellShare> shares{{receiver.element, 1}};
  for (int axis = 0; axis < 3; ++axis) {
    const AxisShares along = shares_along(axis, receiver, radius);
    for (auto [cell, share] : std::exchange(shares, {})) {
      cell[axis] = along.first;
      for (const double factor : along.shares) {
        shares.push_back({cell, share * factor});
        ++cell[axis];
      }
    }
  }
  return shares;
}

}  // namespace adhex::model
