// Points on one surface of a wall say nothing of its layers. The front runs ahead in the fastest,
// and reaches the others later, so the time under such points is open by a share of the time that
// the front needs for that depth. No residual shows this. See journal/bugs/truth-1.md.
#pragma once

#include "kriging/cloud.hpp"
#include "kriging/predicted_map.hpp"

namespace adhex::kriging {

/// ms. The deviation of that lag in each node, which is 0 unless its wall is mapped on one side.
std::vector<double> lags_of_layers(const Lattice& lattice, const Cloud& points,
                                   const ForEach& for_each);

}  // namespace adhex::kriging
