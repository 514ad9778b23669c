# premises-6: one scar at a wall was taken for a false rim

**Found** by a model that tested the fixes of fits and models.

**How it showed.** A right fit of a map of 7 mm round a scar failed its verdict, and the scar had no trust. The fix of lab-10 caused it.

**Cause.** The median was over the recorded part of an edge, which may be a quarter of it. So an eighth decided.

**Fix.** The edge must also be slow for a third of its length, or for 10 mm. A round scar of radius 5 mm is shallower than the 3 mm that are compared for at most 9 mm. A first try counted only trusted cells for that length. Of 24 random windows it missed one with 150 electrodes and 15% of false, trusted cells. Counting all cells catches that, and doubts one of 24 random sheets with two scars and true walls, where the first try doubted none. With 150 electrodes or fewer, up to 5% of a window's cells may still be over 20% off and trusted.

**Test.** `test_one_scar_at_a_wall_is_no_rim`, and the case `one_scar_is_taken_for_a_rim`.

**Cost.** A false rim along less of an edge passes.
