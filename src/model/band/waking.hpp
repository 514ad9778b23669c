// A tile wakes a period after an octant that touches it has left rest, or when a stimulus near it
// begins.
#pragma once

#include "model/band/rule.hpp"
#include "model/band/tile_table.hpp"

namespace adhex::model {

/// What counts as rest in one period.
struct Calm {
  double voltage;
  double floor;
  double early_floor;  ///< While a stimulus is still to come.
  int since_stimulus;  ///< Periods since the beat's last one began; negative before that.
};

/// Makes the tiles round each stimulus due when it begins, and keeps them busy until it ends.
/// Returns the period in which the last one begins. A `rough` rule takes that to be long past.
int plan_stimuli(const Beat& beat, bool rough, double share_of_margin, const Cells& cells,
                 TileTable& tiles);

/// Notes that these octants of a tile have left rest, and makes the tiles that they touch due.
void stir(Index tile, Octants stirred, int period, TileTable& tiles);
/// Does so for the owned tiles.
void find_stirred(int period, const Calm& calm, const Departure& departure, const Cells& cells,
                  TileTable& tiles);

void wake_those_due(int period, TileTable& tiles);

/// Whether the owned cells beside each tile that wakes in this period are still near rest.
bool woke_in_time(int period, const Calm& calm, const Departure& departure, const Cells& cells,
                  const TileTable& tiles);

}  // namespace adhex::model
