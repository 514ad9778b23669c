# sieves-2: errors in the points' depth narrow a wall's predicted intervals

**Open.** **Found** by a model working as a tester.

**How it showed.** The 90% intervals held 48% of the times.

**Cause.** `wall_under` takes the deepest point of the near side for one on the far side.

**Case.** `fits/placing_errors_narrow_a_walls_intervals`.
