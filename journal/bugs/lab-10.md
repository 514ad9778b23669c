# lab-10: a camera's window got a false slow rim

**Found** by a model that did a researcher's work on real hearts.

**How it showed.** Over a third of uniform tissue came out under 0.8 of the truth, trusted and "Converged".

**Cause.** The grid's edges are walls, before which a front speeds up. The fit cancels that with slow tissue.

**Fix.** Nothing tells that from a true slow rim, so the fit fails the verdict, names a margin of NaN, and withdraws the rim's trust. For each side of a sheet, its mask or a slab, it compares the outer 0.5 mm with the tissue 3 mm further in, where the trust is over 0.5. Windows gave a median ratio of 0.35 to 0.83, and true walls 0.99 to 1. A first limit of 0.9 failed 4 of 48 sound fits of smooth random fields, each for one edge; of 96 the slowest edge had 0.85, and none had two under 0.9. So two edges fail under 0.9, and one under 0.84. Sparse or very noisy electrodes leave a milder rim, which may pass. premises-2, -5 and -6 changed the rule. Regions are not checked. The optical example now has a margin.

**Test.** `test_a_slow_rim_at_a_cameras_edge_fails_until_the_map_has_a_margin`, and the case `camera_window_has_a_false_rim`.

**Cost.** Tissue that truly is that slow along most of an edge fails too.
