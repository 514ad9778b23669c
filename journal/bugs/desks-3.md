# desks-3: a thin line of bath in a surface conducted

**Found** by a model working as a tester.

**How it showed.** `to-grid` said that a line's elements were left out, but fronts crossed it, up to 70 ms early. 0.4.0 has it.

**Cause.** A surface's bath was cut out of the cells after the check for closed gaps, and a line that no cell was nearest to vanished.

**Fix.** The cut mask is checked too, against the surface without its bath. So the spacing shrinks until the line is kept. Leaving the bath out from the start would have let the thickness close wider lines, which are kept today.

**Test.** `meshes/line_of_bath_in_a_surface_conducts`, which is in the quick set, and failed before.

**Cost.** Such a mesh gets a finer grid, or is refused.

**Left.** Not tried: a bath that is marked at the nodes.
