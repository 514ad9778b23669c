// Whether a front keeps its pace.
//
// A front's tail is a yardstick. A cell that was still at rest at some time was then many e-folds
// of the tail from all excited tissue, along the true ways through the mask and the fibres. A
// plateau damps more steeply than resting tissue, so the same way screens a frozen tile from that
// cell. So an octant that leaves rest gets a deadline, by which a steady front has crossed it.
// While the octants near a tile are on time, those that left rest before its own crossings have
// crossed, and the tile may freeze after a fixed wait.
#pragma once

#include "model/band/rule.hpp"
#include "model/band/tile_table.hpp"

namespace adhex::model {

/// Gives the owned octants that have left rest this many periods to cross in.
void set_deadlines(int period, int allowed, const std::function<bool(const Box&)>& has_left_rest,
                   TileTable& tiles);

/// Whether an owned tile has an uncrossed cell that is past its deadline.
bool is_overdue(const TileRecord& tile, int period);

/// Notes an owned cell's crossing, and returns by how many periods it missed its deadline.
int note_crossing(TileRecord& tile, Index cell, int period);

}  // namespace adhex::model
