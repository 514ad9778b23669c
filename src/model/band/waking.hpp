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
  int since_stimulus;    ///< Periods since the beat's last one began; negative before that.
  int lead;              ///< From how many cells away an octant wakes a tile.
  int periods_to_cross;  ///< For the deadlines of pace.hpp, or 0.
};

/// Makes the tiles round each stimulus due when it begins, and keeps them busy until it ends.
/// Returns the period in which the last one begins. A `rough` rule takes that to be long past.
int plan_stimuli(const Beat& beat, bool rough, double share_of_margin, const Cells& cells,
                 TileTable& tiles);

/// Notes that these octants of a tile have left rest, and makes the tiles that they touch due.
void stir(Index tile, Octants stirred, int period, TileTable& tiles);
/// Does so for the owned tiles, and sets their deadlines.
void find_stirred(int period, const Calm& calm, const Departure& departure, const Cells& cells,
                  TileTable& tiles);

void wake_those_due(int period, TileTable& tiles);

/// The largest of the owned cells within `rim` cells of a tile that wakes in this period.
double departure_at_rims(int period, int rim, double rest, const Departure& departure,
                         const Cells& cells, const TileTable& tiles);

}  // namespace adhex::model
