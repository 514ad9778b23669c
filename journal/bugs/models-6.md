# models-6, hints-4: tiles froze with voltages that had blown up or fallen back

**Found** by a model, testing the models as a user would (models-6), and by another that followed up leads (hints-4).

**How it showed.** With too strong a stimulus, a small forward job gave a whole, false map and exit code 0. Refractory cells that crossed and fell back at once froze, and a second wave was up to 4 ms off, or lost.

**Cause.** The rule took a crossing for a plateau, and never looked at a voltage. The last check read only the tiles that were awake.

**Fix.** There are two checks. A tile freezes only if no voltage in it is below that of a lone cell that is one wait older; a cell that was partly refractory has a lower plateau, and a shorter one. And every 16 periods each crossed, awake tile that counts as a screen must have all its voltages between halfway to the threshold and 8 times as far. If not, the premise fails, and the dense run gives the map or the refusal.

The threshold alone would let a short plateau freeze. Taking the thickness from a fallen tile comes too late, since others may have frozen behind it. The coarse grid's rule is unchanged: its runs only propose steps.

**Test.** `BandRule.ATileBelowItsPlateauStaysAwakeAndOneThatFellOrBlewUpFails`, `tests/band/test_premises.py`, and the cases `blown_up_tiles_freeze_unseen` and `second_wave_meets_frozen_tiles`. The unit tests' probe ignored the voltage that it was asked to measure from, and now heeds it.

**Cost.** One more read of the crossed tiles' voltages in 128 steps. A Larchmont stand-in of 192 x 192 x 64 cells keeps its share and its digest. A beat in which a whole tile crosses and then falls back is run twice.
