# usage-6: dead pixels moved their neighbours

**Found** by a model that tested plain use. The fix of axes-7 caused it.

**How it showed.** With 20% of a camera's pixels NaN, the residual was 0.147 ms for 0.020, and uniform tissue up to 7% off.

**Cause.** A pixel read no cell without a time, since no front might reach it, and so moved by up to half a cell.

**Fix.** It avoids only a blank that holds 3 x 3 cells, or has 24. In a smaller one, a cell has its share if a front reaches it, and otherwise the other corners divide that share.

**Wrong guesses.** The size alone mended this case, but a scar of 1.2 mm then bent the field to 1.70 again: it leaves as few cells blank as dead pixels do. The guess could tell them apart, but a continued fit would then have another loss.

**Test.** The quick cases `dead_pixels_move_their_neighbours`, and `pixels_beside_a_scar_are_unreached`, which now has that small scar too.

**Cost and what is left.** The loss jumps where a blank cell begins to be reached. Beside a large dead patch a pixel still moves, as beside a wall.
