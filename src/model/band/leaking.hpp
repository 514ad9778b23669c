// Which tiles' adjoint makes a Leak, and how it is weighed.
#pragma once

#include <span>

#include "model/band/leak.hpp"
#include "model/band/tile_table.hpp"
#include "model/problem.hpp"

namespace adhex::model {

/// See BandRule::leaks().
bool is_leaking(Index tile, int period, const Problem& problem, const TileTable& tiles);

/// See BandRule::leak(). `upstroke` is the problem's.
Leak leak_of(Index tile, int period, std::span<const double> adjoint, const Problem& problem,
             double upstroke, const TileTable& tiles);

}  // namespace adhex::model
