#include "model/interpolation.hpp"

#include <utility>

namespace adhex::model {

std::vector<CellShare> shares_of(const Receiver& receiver, int radius) {
  std::vector<CellShare> shares{{receiver.element, 1}};
  for (int axis = 0; axis < 3; ++axis) {
    std::vector<double> line;
    for (int node = 1 - radius; node <= radius; ++node) {
      line.push_back(lagrange(node, receiver.fraction[axis], radius));
    }
    for (auto [cell, share] : std::exchange(shares, {})) {
      cell[axis] -= radius;
      for (const double factor : line) {
        ++cell[axis];
        if (factor != 0) shares.push_back({cell, share * factor});
      }
    }
  }
  return shares;
}

std::size_t count_shares(const Receiver& receiver, int radius) {
  std::size_t count = 1;
  for (const double fraction : receiver.fraction) {
    if (fraction != 0 && fraction != 1) count *= std::size_t{2} * radius;
  }
  return count;
}

}  // namespace adhex::model
