# caveats-12: `velocity_t` was slow on the grid's diagonals

**Found** by a model working as a tester.

**How it showed.** With fibres along x and cubes of 0.5 mm, a wall at 45 degrees conducted at 0.191 m/s for 0.2, with no doubt.

**Cause.** The conversion tried two directions across the fibre, y and z, which are alike.

**Fix.** It also tries the two diagonals between them. It aims at the middle of all four, and raises `coarse-grid` beyond 2%, as the manual says. The diagonals are judged at the typical conductivity only: at a fit's lower bound, nearly every grid would fail.

**Test.** `test_nor_can_it_serve_the_axes_and_the_diagonals_of_coarse_cubes`.

**Cost.** Coarse tissue over 2 mm thick with uniform fibres now raises the doubt, and a fit of it in S/m writes no `velocity_t`. With oblique fibres, the conversion runs four cables across them instead of two.

**Not done.** A thin oblique wall could be converted for its own direction, and need no doubt. That needs the wall's normal, which a curved wall lacks.
