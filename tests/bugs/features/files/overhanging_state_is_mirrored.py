"""A beat starts from a depolarised box, a plain array in the grid's order, beside a flipped mask.

The box overhangs the tissue's edge. The job accepts `orientation`, which asks for the grid's order.
The control cuts the box to the tissue.
"""

import sys

import adhex
import nibabel
import numpy as np
from cases.bindings.kit import CONTROL, folder

shape = (40, 36, 1)
x, y, _ = np.indices(shape)
mask = 1.0 * ((x < 28) | (y < 24))
box = ((x >= 24) & (y >= 20)) * (mask if CONTROL else 1.0)
affine = np.diag([-0.25, 0.25, 0.25, 1])
affine[0, 3] = 39 * 0.25
with folder(), adhex.Cluster(threads=1) as cluster:
    nibabel.save(nibabel.Nifti1Image(mask[::-1], affine), "mask.nii")
    job = adhex.Job(
        {
            "kind": "forward",
            "accept": ["orientation"],
            "grid": {"shape": shape, "spacing": 0.25, "mask": mask},
            "time": {"dt": 0.04, "steps": 1400},
            "tissue": {"sigma_l": 0.25, "sigma_t": 0.12},
            "beat": [{"initial": {"v": box}}],
        }
    )
    wanted, got = cluster.run(job), cluster.run(job.replace(grid={"mask": "mask.nii"}))
off = np.nanmax(np.abs(got.activation(0) - wanted.activation(0)))
print(
    f"mirrors-6 {'FAILS' if off else 'holds'}: times are up to {off:.3g} ms off; "
    f"notes: {got.info['notes']}"
)
sys.exit(bool(off))
