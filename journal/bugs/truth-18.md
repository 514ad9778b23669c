# truth-18: noise at points on a chamber's inner surface became spots of slow and fast tissue

**Found** by a model working as a tester.

**How it showed.** A uniform cup with 100 inner points and 0.5 ms of noise came out at 0.4 to 2.5 of the truth near the points, trusted and "Converged".

**Cause.** In a volume a spot costs the regulariser its area, and shifts a point's time by its width, so small spots always pay. The guard against that is a blur, by a third of the distance between nearest points. These lay in neighbouring cells of one surface, so there was none, though each point stood for 70 cells.

**Fix.** In a volume the blur is at least a third of the side of each point's share, if that has 27 cells or more. A lattice of points through the wall had as much already.

| blur, in such sides | uniform cup: the field's range, in three draws | cup with a scar: its RMS error |
|---|---|---|
| none | 0.40 to 2.50 | 0.22, 0.19, 0.24 |
| 0.25 | 0.66 to 1.64 | 0.18, 0.17, 0.20 |
| 0.33 (taken) | 0.73 to 1.13 | 0.16, 0.18, 0.19 |
| 0.42 | 0.85 to 1.08 | 0.17, 0.18, 0.19 |

**Test.** `test_noise_on_one_surface_of_a_wall_makes_no_spots`, and the case `noise_on_a_chambers_surface_becomes_tissue`.

**Cost.** Random points through a wall get a blur that is 1.8 times as wide. In the uniform cup, 190 and 490 cells are trusted where 680 and 780 were, since the residual is now the true noise.
