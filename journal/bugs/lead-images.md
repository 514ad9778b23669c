# A lead field with coarse voxels

Torso programs compute lead fields on voxels of several mm. Like any image, such a field gave each cell the value of the voxel that held it.
But the signal is the product of its slope and the voltage's, so a staircase turns a smooth wave into a spike at each face. Nothing was said.

The largest error over the largest signal, on a 6 mm sheet at 0.25 mm, with an electrode 5 mm from its corner:

| voxels, mm | 0.1 | 0.4 | 1 | 2 | 4 |
|---|---|---|---|---|---|
| the voxel that holds the cell | 0.7% | 1.1% | 5.2% | 13% | 54% |
| trilinear | 0.0007% | 0.016% | 0.09% | 0.9% | 5.8% |

Plain blending would let the 0 that is written outside an organ leak into its wall, and a field's constant part, which means nothing, would then make a signal.
So blank voxels continue their neighbours' slope. A true 0, as on a plane of symmetry, gets about its own value by the same rule, so the two need not be told apart.
