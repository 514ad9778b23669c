// The core of a band: the tiles that the reverse pass takes, and so the tape holds.
//
// A band is wide because the forward pass must keep its last bits, or its front's pace. The reverse
// pass is linear, and reads the states of that wide band. So what it leaves out is only the adjoint
// times the voltage's change at its own edges, and that is small much nearer to the front.
//
// A tile enters the core when one of its voltages passes a floor, and leaves it as it would freeze,
// but sooner. The reverse pass measures the adjoint at both edges: see leak.hpp. If that
// could take the gradient past its bound, it is computed again with the whole band.
#pragma once

#include "model/band/waking.hpp"

namespace adhex::model {

/// Puts owned tiles into the core, from this very period on.
void enter_core(int period, double floor, const Calm& calm, const Departure& departure,
                const Cells& cells, TileTable& tiles);

/// See BandRule::leak().
Leak leak_of(Index tile, int period, std::span<const double> adjoint, const Problem& problem,
             const Core& core, const TileTable& tiles);

}  // namespace adhex::model
