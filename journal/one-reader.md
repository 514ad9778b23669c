# One reader of arrays and tables

## The problem
Readers kept an array's numbers and dropped what came with them. Small trials, each with exit code 0, showed the cost: HDF5's `scale_factor` and
`_FillValue` left residuals of 191 and 325 ms for 0; a DataFrame's headings 1.7 ms; a mask's label for fibrosis conducted (188 ms for 261); a column
`times` was read as seconds; ITK's fibres were mirrored. A 62 MiB table of empty cells took 7 GB.

## The design
A reader records what the file says: a conversion of stored numbers, a unit, axes, and gaps that it can't settle. The shelf knows the key, so it alone
applies that or raises a doubt. Python fills in the same description, and its tables are read from their cells on by the code that reads files.

| question | chosen | not chosen, and why |
|---|---|---|
| where a user says what a file does not | options after the file's name | keys in the job: they outlive the array when `continue_from` or a Python function replaces it |
| units | 110 lines for metric multiples | UDUNITS, not tried: it needs its XML tables at run time, also in the wheel |
| fractions in a mask | a doubt, with `above=` | a threshold of 0.5: a field of 1 in muscle and 0.3 in scar, given as the mask, would lose its scar |
| ITK's fibres | by the walls, or else a doubt | always LPS: the RAS fibres of the real ventricles, read and written by SimpleITK, stay RAS under ITK's header |
| a plain array beside a flipped image | by its shape or its empty cells, or else a doubt | always the voxels' order: adhex's own results are in the grid's |
| a point beyond a periodic seam | a doubt | wrapping it, which was written first. The model moves an outside point to the nearest tissue, and a test of that, with a periodic axis, failed. Stimuli don't wrap either |
| fitted fields outside the tissue | NaN, with a mask for ITK | the nearest value: it would look like a fit. SimpleITK 2.6 reads NaN and both infinities as 0, so no mark survives it |

## Figures
- The real ventricles' fibres cross the walls at 11 degrees (root mean square of the sine) along the right axes, and at 35 with x mirrored. Written as LPS by
  SimpleITK, they give the digest of the original.
- The ventricles, the optical map and the atrial points have the digests that they had before.
- xarray's netCDF files (transposed, in seconds, packed as int16) and netCDF4's default fill give the digest of the plain array.
- A table now keeps its text once, with 4 bytes a cell and 8 a row. The table of empty cells is refused in 0.7 s and 140 MB. The worst of five other tables
  of 62 MiB took 1.1 GB.

## Wrong guesses
- Reserving rows times width for a matrix: one row of 100,000 cells above 20 million remarks asked for 16 TB.
- That only ITK sets the header's byte `regular`. libnifti2 sets it for adhex's results too; those count time in ms, which ITK does not.

## Left open
A cut in a table's last number shows only if the numbers above it are all longer. Fibres along the voxels' axes go unseen in an image with no walls.
