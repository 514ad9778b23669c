"""S2 starts from `s1.final_state(0)`, which is NaN outside an L-shaped sheet, as outputs.md says.

Its recording is a flipped NIfTI. Mirrored, the states would be NaN in the tissue, so their empty
cells show their order. The control saves the recording upright.
"""

import sys

import adhex
import nibabel
import numpy as np
from cases.bindings.kit import CONTROL, folder, sphere

shape = (40, 36, 1)
x, y, _ = np.indices(shape)
paced = {"stimulus": [sphere(3, 3)]}
with folder(), adhex.Cluster(threads=1) as cluster:
    job = adhex.Job(
        {
            "kind": "forward",
            "grid": {"shape": shape, "spacing": 0.25, "mask": (x < 28) | (y < 24)},
            "time": {"dt": 0.05, "steps": 9000},
            "tissue": {"sigma_l": 0.25, "sigma_t": 0.12},
            "beat": [paced | {"final_state": True}],
        }
    )
    beat = paced | {"initial": cluster.run(job).final_state(0)}
    s2 = job.replace(time={"steps": 1400}, beat=[beat])
    times, affine = cluster.run(s2).activation(0), np.diag([0.25, 0.25, 0.25, 1])
    if not CONTROL:
        times, affine[0, 0], affine[0, 3] = times[::-1], -0.25, 39 * 0.25
    nibabel.save(nibabel.Nifti1Image(times, affine), "map.nii")
    try:
        loss = cluster.run(s2.replace(kind="gradient", beat=[beat | {"observed": "map.nii"}])).loss
    except adhex.BadInputError as error:
        loss = f"refused: {error}"
print(f"mirrors-7 {'holds' if loss == 0 else 'FAILS'}: the loss, which is 0, is {loss}")
sys.exit(loss != 0)
