// Values between cells, by Lagrange's polynomial through the `radius` cells on either side. So a
// receiver is read, and a source is placed, to the order of the model's own stencil, and from no
// deeper ghosts. A radius of 1 is linear.
#pragma once

#include <vector>

#include "model/problem.hpp"

namespace adhex::model {

/// The share of the cell at `node`, from 1 - radius to radius, in the value at `fraction`.
inline double lagrange(int node, double fraction, int radius) {
  double share = 1;
  for (int other = 1 - radius; other <= radius; ++other) {
    if (other != node) share *= (fraction - other) / (node - other);
  }
  return share;
}

/// A receiver's shares along one axis. On a cell there is only one.
struct AxisShares {
  int first;  ///< The first one's cell, unwrapped.
  std::vector<double> shares;
};

AxisShares shares_along(int axis, const Receiver& receiver, int radius);

struct CellShare {
  Index cell;  ///< Unwrapped. It need not be simulated.
  double share;
};

/// The products of the three axes' shares, in C order.
std::vector<CellShare> shares_of(const Receiver& receiver, int radius);

}  // namespace adhex::model
