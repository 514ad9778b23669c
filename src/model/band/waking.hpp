// A tile wakes a period after any of its 26 neighbours has left rest, or when a stimulus near it
// begins.
#pragma once

#include "model/band/rule.hpp"
#include "model/band/tile_table.hpp"

namespace adhex::model {

/// What counts as rest in one period.
struct Calm {
  double voltage;
  double floor;
  bool stimulus_to_come;
};

/// Makes the tiles round each stimulus due when it begins, and keeps them busy until it ends.
/// Returns the period in which the last one begins.
int plan_stimuli(const Beat& beat, const Cells& cells, TileTable& tiles);

/// Notes that a tile has left rest, and makes its neighbours due.
void stir(Index tile, int period, TileTable& tiles);
/// Does so for each owned tile that has.
void find_stirred(int period, const Calm& calm, const Departure& departure, const Cells& cells,
                  TileTable& tiles);

void wake_those_due(int period, TileTable& tiles);

/// Whether the owned cells beside each tile that wakes in this period are still near rest.
bool woke_in_time(int period, const Calm& calm, const Departure& departure, const Cells& cells,
                  const TileTable& tiles);

}  // namespace adhex::model
