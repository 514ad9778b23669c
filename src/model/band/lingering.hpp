// Finds cells that linger between rest and the threshold, and then fire after all.
//
// Such a cell may be balanced near an unstable voltage, as under a stimulus that only just
// captures, or where a front only just passes. Any difference from the dense run then grows
// exponentially. A tile lingers while none of its cells crosses, and the highest voltage under the
// threshold is well above rest but not on its upstroke.
#pragma once

#include "model/band/rule.hpp"
#include "model/band/tile_table.hpp"

namespace adhex::model {

/// Has the tiles that the beat's stimuli cover watched closely, from their start.
void watch_stimuli(const Problem& problem, const Beat& beat, const Cells& cells, TileTable& tiles);

/// Brings the owned tiles' lingering up to this period, and TileTable::amplification with it.
/// `rest` is the voltage of a resting cell. Returns whether a cell fires that has lingered from one
/// look to the next, and so has waited for twice as long.
bool find_lingering(const Problem& problem, int period, double rest, const Departure& departure,
                    const Cells& cells, TileTable& tiles);

}  // namespace adhex::model
