# Meshes in, and results back on them

## The problem
Labs have surfaces, tetrahedra and catheter points. To use adhex, each had to write its own code for the mask, the fibres and the way back,
as `examples/atrium.py` does.

## The library
meshio is for formats alone: it has no way to find which element holds a point, or what a surface encloses. VTK has both, and the
tests already use it. So VTK is an optional extra, and openCARP's three text files are parsed by us. Tables of points go through the
engine's own reader, so that headings and units mean the same as in a job. Only VTK was tried.

## Choices
- The step writes an ordinary job, and runs nothing. So doubts, clusters and settled jobs apply unchanged.
- Nothing is blended on the way in, since a fibre has no sign and a label no mean. On the way back only simulated cells are blended: every node
  of a surface lies outside them.
- The grid's outermost cells lie half a cell inside the mesh's box. Cells on a flat wall would be in or out by rounding.
- The spacing must be chosen before the tissue is known, so it follows from a guess: the repeated median of the times' slope against the straight
  distance from the site. On the ventricles below that gave 0.38 S/m for 0.5, so the grid errs on the fine side. On the real atrial points it gave
  0.67 S/m, 1 mm and the site that the example has.
  Those two figures are from all electrodes. Only the earlier half counts now, since the far side's paths are much longer than the line. On a sphere of 9 mm at 0.7 m/s with a slow belt,
  all of them gave 0.22 S/m: 36% of the cells ended on the upper bound, and the held-out error was 0.72 ms. The nearer half gives 0.59 S/m, no cell on a bound, and 0.25 ms, at a noise of 0.2.
  On the ventricles at 0.6 S/m and 1.2 mm, paced at one node, all gave 0.22, the nearer half 0.21 and the earlier half 0.26; on the sphere that gives 0.60, and on the atrial points its limit of 0.7.
  The guess stays low, so without fibres the upper bound is 5 times it, up from 3.

## On the real ventricles
The truth was made from the same surface at 0.6 mm: 0.5 S/m, and 0.15 in a ball of 15 mm. 2,000 of its 24,991 nodes were recorded, with 0.5 ms of
noise and a clock that was 80 ms off. The three commands were given the surface and that table, and no option.

| | |
|---|---|
| the site that it took | 2.9 mm from the true one |
| the grid | 317,041 cells of 0.77 mm |
| the residual | 11.6 ms at first; 0.79 ms after 50 iterations, and 1.02 held out |
| the median on the surface | 0.17 S/m in the scar, and 0.53 elsewhere; a Dice score of 0.92 |
| time | 2 s to the grid, 22 processor minutes for the fit, 1.4 s back |

That truth is isotropic and from the fit's own model, and there was one run. The files for openCARP were made from what we know of its formats;
no openCARP and no ParaView was at hand to read them.

## Trying it again, with a coarse grid and worse tables
600 nodes, none of them on the right ventricle's far wall, were recorded from a truth at 0.8 mm: 0.7 S/m, and 0.25 in a ball of 16 mm. With `--spacing 1.3` the
three commands took 5 processor minutes, and gave 0.34 in the scar and 0.82 elsewhere, a Dice score of 0.91, and 1.3 ms held out. Both values are high, as
a grid whose front is 14% slow must make them. That was with the site pinned; with it refined they gave 0.33, 0.82 and 0.92. Each was run once.

- At 2 mm the right ventricle's wall vanished under 26% of the nodes, and the only message blamed an electrode. Such a spacing is now refused, and the
  default one shrinks until the walls are there.
- A slanted fin fell into parts that touched but shared no element's corner. No front entered it, and the engine raised no doubt. So the walls' test follows elements.
- 80 points with 1 mm of error in their places raised `moved-electrodes`, whose cure was to edit the job. `to-grid` now takes `--accept`.
- Times in seconds, and places in cm or in another frame, were all refused with their cause.
