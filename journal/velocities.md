# Velocities in m/s

## The problem
Labs know a conduction velocity, and the engine took conductivities. The continuum's formula, c = k sqrt(sigma), is not enough: ten Tusscher
cells at 0.25 mm are 13.5% slow at 0.55 m/s, and Mitchell-Schaeffer cells 20% slow at 0.01 S/m. The step matters too.

## The choice
The client measures one curve of speed against conductivity for each of the two directions, and everything goes through it: numbers, fields,
bounds, and a fit's result. The nodes know nothing of it. The curve is stored with the job, so whoever fetches the result gets the same velocities.

| option | verdict |
|---|---|
| a strand along an axis | An oblique front feels the other conductivity through the element. Across fibres at 45 degrees, at 0.4 mm, it misses by over 3% (asserted in the test) |
| a sheet or slab with an oblique front | Not built: its walls bend the front, so it must be wide, for each of some 30 points |
| **a lattice direction** (p, q, r), up to 3 | The grid reduces exactly to a cable whose cells are p i + q j + r k. Its couplings are read off one step of the reference. Nodal quadrature, which came later, needed no change, and is tested |
| a conductivity for each cell's own fibre | Not built. Bounds are one number for all cells, and a fitted field would show the grid's anisotropy |

Measured with the engine's own fronts: within 1% along and across, on axes and diagonals, with unequal spacings, and for both cell models.

## What went wrong
- **The step and the conductivity depend on each other.** A job with no `dt` is tuned for a trial step until the step that it would get is stable.
  The curve is a function of the file and the final step alone, so `job.json` gives the same digest.
- The first trial's bounds are only provisional. I checked guesses against them, which refused a continued fit whose field lay on its bound.
- Tuning ten Tusscher cells took 24 s. Three rounds for the conductivities' ratio, and both directions, give the same cable on an axis, so equal
  cables are now run once: 4.4 s. Most of the rest went on fronts that the grid had nearly stopped. The curve now ends where the grid
  halves the speed, and is drawn on from there. `adhex check` then takes 1.1 s, and 0.03 s with the default cells.

A parameter that is a field and sets the speed, such as `tau_in`, would need a curve for each of its values. Velocities are refused there. Whether
it sets the speed is measured, by a quarter more of it, so `tau_close` may vary and plug-ins need say nothing.
That test missed too much: see [models-1](bugs/models-1.md). One curve for each direction became a table in [fits-1](bugs/fits-1.md).
