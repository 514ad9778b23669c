# Images are sampled by the nearest voxel

## The problem
The ventricles come as a mask at 0.5 mm and fibres at 1 mm, and are run at 0.25 mm. Fibres are zero outside the coarse wall, and `f`
equals `-f`.

## The options
| question | chosen | the other way, which we did not build |
|---|---|---|
| between voxels | the voxel that holds the point | Trilinear blending mixes the zeros outside into the wall, cancels `f` against `-f`, and makes new labels |
| where the fine grid lies | cells split the voxels: 2n cells | With cells on the voxels' centres (2n - 1), every other cell is on a face, and ties shift the wall one way |
| a tissue cell in an empty voxel | the nearest usable voxel within 2 mm | Refusing would refuse the ventricles |

At 0.25 mm, 531,554 of 9,264,496 simulated cells (5.7%) lie in a voxel with no fibre, and the farthest looks 1.24 mm. At 0.5 mm it is
63,368 cells and 0.87 mm. So 1 mm would have been too short, and 2 mm has room. The search starts at 1.5 voxels and doubles; the whole
job prepares in 1.1 to 1.9 s.

## Where borrowing would hide a mistake
- On an image whose voxels are the grid's cells there is no wall to mend, so a zero fibre or a NaN in tissue is refused.
- A conductivity of 0 is never taken as "empty". A scar of zeros would have been filled in from its healthy neighbours.
- An array saved with an identity affine on a 0.125 mm grid would be sampled in one corner, with no error. An image that has the
  grid's shape must therefore have its place too.

NIfTI-1 stores 0.3 mm as a float, which is not the job's 0.3. We read each entry of the affine as the shortest decimal that gives that
float. An image and a `.npy` of the same field then give one digest, origin included.
